"""All shard servers lose the packets of the log servers, and the shard has a warm replica."""

import time

import pytest

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.test_shard_server_without_large_packets import drop_replies
from tests.support.cluster import wait_until
from tests.support.network import get_port_range
from tests.support.read_leases import check_reads_until_lease_ends
from tests.support.wal_generator import make_key


@pytest.mark.parametrize("replica_count", [1, 2])
def test_replayed_lsn_stays_readable_for_one_lease(
    network, start_cluster, create_client, replica_count
):
    sizes = ["--controllers=1", "--shard-servers=3", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(*sizes, f"--controller-options=warm-replica-reads={replica_count - 1}")
    server_names = actions.list_node_names(cluster, "shard-server")
    network.tag_nodes(cluster, *server_names)
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.append_pages()
    reader = create_client(cluster, 10).open_database("db")
    lsn = reader.get_commit_lsn()
    expected_page = reader.get_page(make_key(0), lsn)

    def has_all_replicas():
        database.check_pages()
        return len(database.list_shards()[0]["replicas"]) == replica_count

    wait_until(has_all_replicas, f"the shard has {replica_count=}")
    time.sleep(1)
    fault_time = time.monotonic()
    for ports in map(get_port_range, cluster.list_nodes("log-server")):
        for name in server_names:
            drop_replies(network, cluster.group_ids[name], ports, 0)
    database.append_pages()

    def check_page():
        assert reader.get_page(make_key(0), lsn) == expected_page

    check_reads_until_lease_ends(check_page, fault_time)
    network.remove_rules()
    check_page()
