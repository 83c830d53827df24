"""One or two of three log servers are draining, and another answers pings but cannot lead."""

import pytest

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, wait_for_log_servers

TIMEOUT_SECONDS = 15


@pytest.mark.parametrize("draining_count", [1, 2])
def test_healthy_member_becomes_leader(network, start_cluster, create_client, draining_count):
    cluster = start_cluster(*SIZE_OPTIONS)
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "log-server"))
    wait_for_log_servers(cluster)
    client = create_client(cluster, TIMEOUT_SECONDS)
    # The healthy server needs at least as many leaderships as the isolated one.
    databases = [GeneratedDatabase(cluster, client, f"db{index}") for index in range(6)]
    log = cluster.show_database("db5")["log"]
    isolated_name, *healthy_names = log["members"]
    draining_names = healthy_names[:draining_count]
    for name in draining_names:
        cluster.start_command("node", "drain", name)
    wait_until(
        lambda: all(
            cluster.show_database(database.name)["log"]["leader"] not in draining_names
            for database in databases
        ),
        "the leaderships have moved",
    )

    for name in healthy_names:
        network.block_connections(cluster, name, isolated_name)
        network.block_connections(cluster, isolated_name, name)

    for database in databases:
        database.append_pages(1)
