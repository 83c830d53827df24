"""A disk that was marked as lost stays lost after `metadata recover`."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.faults.test_node_replacement import get_servers
from tests.support.cluster import wait_until


def is_server_up(cluster, name):
    return get_servers(cluster)[name]["is_up"]


@pytest.mark.parametrize("is_replaced_before_recovery", [False, True])
def test_lost_disk_does_not_displace_its_replacement(start_cluster, is_replaced_before_recovery):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    cluster.kill_node("log-3")
    former_directory = cluster.directory / "former-disk"
    shutil.move(cluster.get_node("log-3").data_directory, former_directory)
    wait_until(lambda: not is_server_up(cluster, "log-3"), "log-3 is down")
    cluster.run("node", "mark-lost", "log-3")
    if is_replaced_before_recovery:
        cluster.start_node("log-3")
        cluster.run("node", "wait", "log-3")
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    wait_until(lambda: is_server_up(cluster, "log-3"), "the replacement is up")
    former = cluster.start_extra_node(
        cluster.get_node("log-3"), "log-3", f"--data-directory={former_directory}"
    )
    assert former.wait(60) == 1
    assert "was marked as lost" in (cluster.directory / "logs/log-3.extra").read_text()
