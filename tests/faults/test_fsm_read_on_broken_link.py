"""One shard server cannot reach another. Clients and all other nodes reach both."""

import pytest
from pagestore import Fork, PageKey

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import RELATION, WalGenerator

FSM_LEAF_KEY = PageKey(RELATION, Fork.FSM, 2)
TIMEOUT_SECONDS = 10


@pytest.mark.parametrize("operation", ["read", "retention"])
def test_fsm_is_resolved_without_direct_link(network, start_cluster, create_client, operation):
    cluster = start_cluster(
        "--controllers=1", "--shard-servers=3", "--workers=1", FAST_RETENTION_OPTION
    )
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "shard-server"))
    actions.wait_until_servers_are_up(cluster)
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1")
    database, wal = create_client(cluster, TIMEOUT_SECONDS).open_database("db"), WalGenerator()
    for block in range(16):
        wal.append_heap_insert(RELATION, block, 1, bytes(7000))
    lsn = database.open_writer().append(wal.take_chunk())
    first_name, second_name = (shard["server"] for shard in cluster.show_database("db")["shards"])
    assert first_name != second_name
    network.block_connections(cluster, first_name, second_name)
    network.block_connections(cluster, second_name, first_name)

    if operation == "retention":
        cluster.run("database", "set-retention", "db", "--retention=0")
        wait_until(
            lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == lsn,
            "retention reaches the commit LSN",
            TIMEOUT_SECONDS,
        )
        return
    assert database.get_page(FSM_LEAF_KEY, lsn).is_present
