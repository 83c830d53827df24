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
