"""The active controller reaches etcd, but no server of one role."""

import pytest

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until


@pytest.mark.parametrize("role", ["log-server", "shard-server"])
def test_standby_replaces_controller_without_a_role(network, start_cluster, create_client, role):
    cluster = start_cluster("--controllers=2", "--shard-servers=2", "--workers=1")
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "controller"))
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 60), retention_seconds=3600)
    database.append_pages()
    route = cluster.show_database("db")
    controller_name = cluster.find_active_controller()
    for name in actions.list_node_names(cluster, role):
        network.block_connections(cluster, controller_name, name)
    if role == "log-server":
        cluster.kill_node(route["log"]["leader"])
        database.append_pages()
    else:
        cluster.kill_node(route["shards"][0]["server"])
    database.check_pages()
    wait_until(lambda: cluster.find_active_controller() != controller_name, "the takeover")
