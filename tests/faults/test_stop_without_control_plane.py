"""SIGTERM at a server while etcd hangs, or while the active controller changes."""

import signal
from pathlib import Path

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("node_name", ["shard-1", "log-1"])
def test_server_abandons_its_hand_over_without_etcd(start_small_cluster, node_name):
    cluster = start_small_cluster(shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=1")
    cluster.pause_node(*(node.name for node in cluster.list_nodes("etcd")))
    wait_until(
        lambda: not cluster.read_metrics(node_name)["pagestore_etcd_reachable"],
        f"{node_name} has noticed the outage",
    )
    cluster.signal_nodes(signal.SIGTERM, node_name)
    wait_until(lambda: not cluster.get_node(node_name).pid, f"{node_name} has exited", 15)
    assert "hand_over_failed" in Path(cluster.get_node(node_name).log_file).read_text()


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_log_server_waits_for_its_peer_across_a_takeover(start_small_cluster, fault):
    cluster = start_small_cluster(shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=1")
    log_path = Path(cluster.get_node("log-2").log_file)
    controller_name = cluster.find_active_controller()

    def count_pending_replies():
        return log_path.read_text().count("hand_over_pending")

    cluster.kill_node("log-1")
    cluster.signal_nodes(signal.SIGTERM, "log-2")
    wait_until(count_pending_replies, "log-2 waits")
    getattr(cluster, fault)(controller_name)
    # One reply of the previous controller may still be in transit.
    expected_count = count_pending_replies() + 2
    wait_until(
        lambda: count_pending_replies() >= expected_count or not cluster.get_node("log-2").pid,
        "log-2 has asked the standby or has exited",
    )
    assert count_pending_replies() >= expected_count
