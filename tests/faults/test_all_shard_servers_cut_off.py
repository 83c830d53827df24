"""All shard servers lose the packets of the log servers, which the controller still reaches."""

import time

import pytest

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.test_shard_server_without_large_packets import drop_replies
from tests.support.network import get_port_range
from tests.support.read_leases import check_reads_until_lease_ends
from tests.support.wal_generator import make_key


@pytest.mark.parametrize("min_packet_bytes", [4000, 0], ids=["large_packets", "all_packets"])
def test_replayed_lsn_stays_readable_while_it_has_a_lease(
    network, start_cluster, create_client, min_packet_bytes
):
    sizes = ["--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(*sizes, "--controller-options=warm-replica-reads=0")
    server_names = actions.list_node_names(cluster, "shard-server")
    network.tag_nodes(cluster, *server_names)
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.append_pages()
    reader = create_client(cluster, 10).open_database("db")
    lsn = reader.get_commit_lsn()
    expected_page = reader.get_page(make_key(0), lsn)

    fault_time = time.monotonic()
    for ports in map(get_port_range, cluster.list_nodes("log-server")):
        for name in server_names:
            drop_replies(network, cluster.group_ids[name], ports, min_packet_bytes)
    database.append_pages()

    def check_page():
        assert reader.get_page(make_key(0), lsn) == expected_page

    if min_packet_bytes == 0:
        check_reads_until_lease_ends(check_page, fault_time)
        network.remove_rules()
        check_page()
        return
    end_time = time.monotonic() + 22
    while time.monotonic() < end_time:
        check_page()
        time.sleep(0.5)
