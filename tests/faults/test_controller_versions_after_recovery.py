"""The controllers whose versions `node list` shows, and `version activate` checks."""

import os
import signal

from tests.faults.recovering import (
    create_loaded_database,
    read_command_lines,
    recover_without_controller,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise


def list_controller_names(cluster):
    return sorted(entry["name"] for entry in cluster.run_json("node", "list")["controllers"])


def test_stopped_controller_is_known_after_a_recovery(start_cluster):
    cluster = start_cluster("--controllers=2", "--shard-servers=1", "--workers=1", "--plaintext")
    expected_names = ["controller-1", "controller-2"]
    wait_until(lambda: list_controller_names(cluster) == expected_names, "both have registered")
    create_loaded_database(cluster, "db")
    command_lines = read_command_lines(cluster)
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    recover_without_controller(cluster, command_lines)
    cluster.start_node("controller-1")

    names = list_controller_names(cluster)
    check_promise(names == expected_names, f"an activation would check only {names}")
    cluster.run("node", "remove", "controller-2")
    assert list_controller_names(cluster) == ["controller-1"]
    cluster.start_node("controller-2")
    wait_until(lambda: list_controller_names(cluster) == expected_names, "it has registered again")


def test_recovery_keeps_the_removal_of_a_controller(start_cluster):
    cluster = start_cluster("--controllers=2", "--shard-servers=1", "--workers=1", "--plaintext")
    wait_until(lambda: len(list_controller_names(cluster)) == 2, "both have registered")
    cluster.kill_node("controller-2")
    create_loaded_database(cluster, "db")
    cluster.run("node", "drain", "log-1")  # Waits for a backup, which has both controllers.
    command_lines = read_command_lines(cluster)
    process_id = cluster.get_node("controller-1").pid
    cluster.run("node", "remove", "controller-2")
    os.kill(process_id, signal.SIGSTOP)  # Sooner than the next backup in the background.
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    recover_without_controller(cluster, command_lines)
    cluster.start_node("controller-1")
    assert list_controller_names(cluster) == ["controller-1"]
