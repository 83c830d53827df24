"""The successor of a primary that is cut off from the log has to replay more than its memory."""

import pytest
from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until

TIMEOUT_SECONDS = 30


@pytest.mark.parametrize(
    "backlog_mib",
    [8, 160],
)
def test_shard_leaves_cut_off_primary(network, start_cluster, create_client, backlog_mib):
    sizes = ["--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(*sizes, "--controller-options=warm-replica-reads=0")
    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 10), retention_seconds=3600)
    database.move_shard("shard-1")
    database.append_pages()
    database.check_pages()

    # The backlog accumulates while shard-2 restarts, so it does not depend on the append rate.
    cluster.kill_node("shard-2")
    for name in actions.list_node_names(cluster, "log-server"):
        network.block_connections(cluster, "shard-1", name)
    for _ in range(backlog_mib):
        database.append_pages(128)
    cluster.start_node("shard-2")

    def is_readable():
        try:
            database.check_pages()
        except PagestoreError:
            return False
        return True

    wait_until(is_readable, "all pages are readable at the commit LSN", TIMEOUT_SECONDS)
