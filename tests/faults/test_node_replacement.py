"""Nodes that take the name of a replaced or removed node."""

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.support.cluster import wait_until


def get_servers(cluster):
    return {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}


def remove_server(cluster, name):
    cluster.run("node", "drain", name)
    cluster.kill_node(name)
    wait_until(lambda: not get_servers(cluster)[name]["is_up"], f"{name} is down")
    cluster.run("node", "remove", name)


def test_replaced_controller_that_resumes_leaves_the_term_alone(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=2")
    controller = cluster.get_node("controller-1")
    cluster.pause_node(controller.name)
    cluster.start_extra_node(controller, "replacement", "--name=controller-1")
    log_path = cluster.directory / "logs/replacement.extra"
    wait_until(lambda: "controller_active" in log_path.read_text(), "the replacement is active")
    cluster.resume_node(controller.name)
    cluster.kill_node("shard-1")
    wait_until(
        lambda: {shard["server"] for shard in cluster.show_database("db")["shards"]} == {"shard-2"},
        "both shards have failed over",
    )
    assert log_path.read_text().count("term_acquired") <= 3


def test_cluster_up_restarts_a_controller_after_the_removal_of_a_log_server(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--log-servers=4")
    remove_server(cluster, "log-4")
    cluster.start()
    cluster.kill_node("controller-1")
    cluster.start()
    assert cluster.get_node("controller-1").pid


def test_removed_name_is_free_for_another_role(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    template = cluster.get_node("log-1")
    assert cluster.start_extra_node(template, "early", "--name=shard-2").wait(60) != 0
    remove_server(cluster, "shard-2")
    process = cluster.start_extra_node(template, "late", "--name=shard-2")
    wait_until(lambda: process.poll() or "shard-2" in get_servers(cluster), "it has registered")
    assert process.poll() is None
    cluster.run("node", "drain", "log-1")
    assert "shard-2" in cluster.show_database("db")["log"]["members"]
    assert_pages_match(cluster, "db", wal)
    created = cluster.run_json("database", "create", "other", "--shards=4")
    assert {shard["server"] for shard in created["shards"]} == {"shard-1"}
