"""The procedures of docs/operations.md under load."""

import signal
from pathlib import Path

from tests.faults import actions
from tests.support.cluster import wait_until


def list_servers(cluster):
    return {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}


def stop_gracefully(cluster, name):
    cluster.signal_nodes(signal.SIGTERM, name)
    wait_until(lambda: not cluster.get_node(name).pid, f"{name} has exited")


def remove_server(cluster, name):
    wait_until(lambda: not list_servers(cluster)[name]["is_up"], f"{name} is seen as down")
    cluster.run("node", "remove", name)
    assert name not in list_servers(cluster)


def test_added_servers_replace_drained_and_removed_ones(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    cluster.start("--log-servers=4", "--shard-servers=3")
    names = [actions.get_log_roles(checker)[0], actions.list_shards(checker, "active")[0]["server"]]
    for name in names:
        assert b"has replica_count=" in cluster.run("node", "remove", name, check=False).stderr
        assert cluster.run_json("node", "drain", name)["replica_count"] == 0
        assert b"is up" in cluster.run("node", "remove", name, check=False).stderr
        stop_gracefully(cluster, name)
        remove_server(cluster, name)
        cluster.erase_disk(name)
        checker.wait_for_progress()
    assert "log-4" in checker.show_database()["log"]["members"]
    checker.verify_pages()

    cluster.start()
    assert not any(
        node["is_draining"] or node["is_lost"] for node in list_servers(cluster).values()
    )
    checker.assert_promises_kept()


def test_lost_disks_and_a_lost_server_are_replaced(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    for name in ("log-1", "shard-1", "log-2"):
        cluster.erase_disk(name)
        cluster.start_node(name)
        cluster.run("node", "wait", name)
        assert not checker.show_database()["log"]["leaving_members"]
        checker.wait_for_progress()

    cluster.start("--log-servers=4")
    cluster.erase_disk("log-3")
    wait_until(lambda: not list_servers(cluster)["log-3"]["is_up"], "log-3 is seen as down")
    cluster.run("node", "mark-lost", "log-3")
    wait_until(lambda: not list_servers(cluster)["log-3"]["replica_count"], "log-3 is replaced")
    remove_server(cluster, "log-3")
    checker.wait_for_progress()
    cluster.start()
    checker.assert_promises_kept()


def test_rolling_restart_hands_over_each_leadership(start_small_cluster, start_checker):
    cluster = start_small_cluster("--controller-options=warm-replica-reads=1")
    checker = start_checker(cluster)
    wait_until(
        lambda: list_servers(cluster)["shard-1"]["replica_count"] == 2, "the shards are replicated"
    )
    for name in [*actions.get_log_roles(checker), "shard-1", "shard-2"]:
        stop_gracefully(cluster, name)
        assert "leadership_handed_over" in Path(cluster.get_node(name).log_file).read_text()
        assert list_servers(cluster)[name]["leader_count"] == 0
        checker.wait_for_progress()
        cluster.start_node(name)
        cluster.run("node", "wait", name)
    for name in actions.list_node_names(cluster, "controller"):
        stop_gracefully(cluster, name)
        cluster.start_node(name)
    checker.assert_promises_kept()
