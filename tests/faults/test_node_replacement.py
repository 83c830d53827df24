"""Nodes that take the name of a replaced or removed node."""

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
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


def test_disk_that_was_marked_lost_does_not_displace_its_replacement(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    cluster.kill_node("log-1")
    wait_until(lambda: not get_servers(cluster)["log-1"]["is_up"], "log-1 is down")
    cluster.run("node", "mark-lost", "log-1")
    (cluster.directory / "data/log-1").rename(cluster.directory / "data/former")
    cluster.start_node("log-1")
    cluster.run("node", "wait", "log-1")
    address = get_servers(cluster)["log-1"]["address"]
    cluster.kill_node(
        "log-3" if cluster.show_database("db")["log"]["leader"] == "log-2" else "log-2"
    )

    process = cluster.start_extra_node(cluster.get_node("log-1"), "former", "--name=log-1")
    wait_until(
        lambda: process.poll() or get_servers(cluster)["log-1"]["address"] != address,
        "the former machine has started",
    )
    assert get_servers(cluster)["log-1"]["address"] == address
    assert "was marked as lost" in (cluster.directory / "logs/former.extra").read_text()
    append_pages(cluster, "db", wal)
