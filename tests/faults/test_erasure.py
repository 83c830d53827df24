"""The pages of a deleted database leave the disks of all nodes."""

import contextlib
import time
from pathlib import Path

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.cluster import wait_until

ERASURE_SECONDS = 300  # As in docs/operations.md.


def find_nodes_with_content(cluster, patterns):
    names = set()
    for node in cluster.list_nodes():
        for path in Path(node.data_directory).rglob("*") if node.role != "etcd" else []:
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                content = path.read_bytes()
                if any(pattern in content for pattern in patterns):
                    names.add(node.name)
    return names


def test_deleted_pages_leave_journals_and_caches_also_of_servers_that_were_down(
    start_cluster, create_client
):
    def is_erased():
        time.sleep(2)
        return not find_nodes_with_content(cluster, patterns)

    cluster = start_cluster(*SMALL_CLUSTER, actions.COPY_LAYERS_OPTION)
    other_database = GeneratedDatabase(cluster, create_client(cluster), "other", 86400)
    other_database.append_pages()
    wal = create_loaded_database(cluster, "db")  # Its ID is another seed, so its pages differ.
    for _ in range(2):  # Each call moves the shard to the other server.
        flush_shard(cluster, wal.end_lsn)
        assert_pages_match(cluster, "db", wal)
    patterns = [page[100:132] for page in list(wal.pages.values())[:4]]
    expected_names = {"log-1", "log-2", "log-3", "shard-1", "shard-2"}
    assert find_nodes_with_content(cluster, patterns) == expected_names

    with actions.inject_fault(cluster, "kill", "log-3", "shard-2"):
        cluster.run("database", "delete", "db", "--force")
    wait_until(is_erased, "no node has a page of the deleted database", ERASURE_SECONDS)

    cluster.kill_all_nodes()
    cluster.start()
    actions.erase_shard_caches(cluster)
    other_database.append_pages(1)
    other_database.check_pages()
