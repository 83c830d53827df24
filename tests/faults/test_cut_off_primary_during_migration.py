"""A primary is cut off from the log while another replica of its shard is leaving."""

import subprocess
import time

from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.network import get_port_range

BACKLOG_MIB = 160
TIMEOUT_SECONDS = 30
CLUSTER_SIZES = ["--controllers=1", "--shard-servers=3", "--workers=1", "--memory-mib=256"]


def reject_log_connections(cluster, server_name):
    ports = ",".join(map(get_port_range, cluster.list_nodes("log-server")))
    match = f"meta skgid {cluster.group_ids[server_name]} tcp dport {{ {ports} }}"
    rules = f"""
        add table inet faults
        add chain inet faults output {{ type filter hook output priority 0; }}
        add rule inet faults output {match} reject with tcp reset
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def get_replicas(database):
    return database.list_shards()[0]["replicas"]


def is_readable(database):
    try:
        database.check_pages()
    except PagestoreError as error:
        print(error, get_replicas(database))
        return False
    return True


def append_backlog(database):
    for _ in range(BACKLOG_MIB):
        database.append_pages(128)


def wait_until_readable(database):
    description = "all pages are readable at the commit LSN"
    wait_until(lambda: is_readable(database), description, TIMEOUT_SECONDS)


def test_failover_replaces_drain_of_warm_replica(network, start_cluster, create_client):
    cluster = start_cluster(*CLUSTER_SIZES, "--controller-options=warm-replica-reads=1")
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "shard-server"))
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 10), retention_seconds=3600)
    database.append_pages()

    def has_warm_replica():
        return is_readable(database) and len(get_replicas(database)) == 2

    wait_until(has_warm_replica, "the shard has a warm replica")
    time.sleep(3)
    primary_name, secondary_name = get_replicas(database)

    reject_log_connections(cluster, primary_name)
    cluster.start_command("node", "drain", secondary_name)  # Before the primary reports its fault.
    time.sleep(4)  # The log is idle, so no secondary reports that it ingests.
    append_backlog(database)

    wait_until_readable(database)


def test_stalled_successor_is_promoted_while_it_drains(network, start_cluster, create_client):
    cluster = start_cluster(*CLUSTER_SIZES, "--controller-options=warm-replica-reads=0")
    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 10), retention_seconds=3600)
    database.move_shard("shard-1")
    database.append_pages()
    database.check_pages()

    cluster.kill_node("shard-2")
    cluster.kill_node("shard-3")
    reject_log_connections(cluster, "shard-1")
    append_backlog(database)
    cluster.start_node("shard-2")
    wait_until(lambda: "shard-2" in get_replicas(database), "shard-2 is the successor")
    cluster.start_node("shard-3")
    actions.wait_until_servers_are_up(cluster)
    cluster.start_command("node", "drain", "shard-2")  # Within the 4 s before its promotion.

    wait_until_readable(database)
