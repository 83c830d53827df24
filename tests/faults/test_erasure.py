"""The pages of a deleted database leave the disks of all nodes."""

import contextlib
import time
from pathlib import Path

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import format_lsn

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


@open_bug("bug-shared-layer-keeps-deleted-pages")
def test_pages_after_a_branch_point_leave_the_store_with_their_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=1")
    wal = create_loaded_database(cluster, "db")
    branch_lsn, shared_pages = wal.end_lsn, set(wal.pages.values())
    append_pages(cluster, "db", wal)
    patterns = [page[100:132] for page in set(wal.pages.values()) - shared_pages]
    flush_shard(cluster, wal.end_lsn)
    cluster.run("database", "branch", "child", "--from=db", f"--lsn={format_lsn(branch_lsn)}")
    directory = cluster.directory / f"objects/databases/{cluster.show_database('db')['id']}"
    cluster.run("database", "delete", "db", "--force")

    def list_objects():
        return [path for path in directory.rglob("*") if path.is_file()]

    wait_until(
        lambda: all("layer" in str(path.relative_to(directory)) for path in list_objects()),
        "only layers of the deleted database remain",
        ERASURE_SECONDS,
    )
    paths = [path for path in list_objects() if any(map(path.read_bytes().__contains__, patterns))]
    check_promise(not paths, f"these layers have pages that no database can read: {paths}")
