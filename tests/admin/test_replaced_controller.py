"""A removed controller that resumes leaves the registration of its replacement."""

import time

import pytest

from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS


@pytest.mark.parametrize("restart_count", [0, 1])
def test_replacement_stays_registered(start_cluster, restart_count):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    cluster.start("--controllers=2")  # controller-1 is already active.
    for _ in range(restart_count):
        cluster.restart_node("controller-2")
    api = HttpClient.connect(cluster, "controller-1")

    def list_states():
        return [node["is_up"] for node in api.call("GET", "/v1/cluster")["controllers"]]

    template = cluster.get_node("controller-2")
    cluster.pause_node("controller-2")
    cluster.run("node", "remove", "controller-2")
    wait_until(lambda: list_states() == [True], "controller-2 is not listed")
    replacement = cluster.start_extra_node(template, "replacement", "--name=controller-2")
    wait_until(lambda: list_states() == [True, True], "the replacement is listed")

    cluster.resume_node("controller-2")
    time.sleep(2)  # A controller polls its registration every 0.5 s.
    cluster.kill_node("controller-2")
    time.sleep(3)
    assert replacement.poll() is None
    states = list_states()
    assert states == [True, True], f"the running replacement is not listed: {states=}"
