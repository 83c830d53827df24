"""A controller that is decommissioned leaves the status page."""

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


def test_stopped_controller_can_be_removed(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    api = HttpClient.connect(cluster)
    process = cluster.start_extra_node(cluster.get_node("controller-1"), "c2")

    def list_states():
        return [node["is_up"] for node in api.call("GET", "/v1/cluster")["controllers"]]

    wait_until(lambda: list_states() == [True, True], "both controllers are up")
    assert b"c2 is up" in cluster.run("node", "remove", "c2", check=False).stderr
    process.terminate()
    process.wait()
    cluster.run("node", "remove", "c2")
    wait_until(lambda: list_states() == [True], "only the running controller is listed")


def test_controller_that_was_paused_during_its_removal_is_listed_again(start_cluster):
    cluster = start_cluster(
        "--controllers=2", "--shard-servers=1", "--workers=1", "--memory-mib=256"
    )
    cluster.restart_node("controller-2")
    api = HttpClient.connect(cluster, "controller-1")
    cluster.pause_node("controller-2")
    cluster.run("node", "remove", "controller-2")

    def is_listed():
        return "controller-2" in api.send("GET", "/v1/cluster").text

    wait_until(lambda: not is_listed(), "controller-2 is not listed")
    cluster.resume_node("controller-2")
    wait_until(is_listed, "controller-2 is listed")
    cluster.kill_node("controller-1")
    cluster.run("database", "create", "db", "--shards=1")
