"""`database delete` without --force, for writers of the libraries that a new leader cannot see."""

import os
import signal

import pytest
from pagestore import PagestoreError

from tests.admin.test_delete_guard import assert_deletion_is_refused
from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until
from tests.support.log_servers import wait_for_log_servers
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    return cluster


def get_log(cluster):
    return cluster.show_database("db")["log"]


def restart_leader(cluster):
    cluster.restart_node(get_log(cluster)["leader"])
    wait_for_log_servers(cluster)


def pause_driver(driver):
    driver.process.send_signal(signal.SIGSTOP)
    os.waitpid(driver.process.pid, os.WUNTRACED)


def wait_for_deletion(cluster):
    wait_until(
        lambda: cluster.run("database", "delete", "db", check=False).returncode == 0,
        "the deletion finds no live writer",
        30,
    )


def test_paused_writer_is_found_after_a_restart_of_the_leader(cluster):
    with SdkDriver(cluster, "db") as driver:
        for _ in range(2):  # The second one closes the first.
            driver.run_command("open_writer")
        pause_driver(driver)
        assert_deletion_is_refused(cluster)
        restart_leader(cluster)
        assert_deletion_is_refused(cluster)


def test_writer_is_found_while_it_and_its_leader_are_silent(cluster):
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        pause_driver(driver)
        leader = get_log(cluster)["leader"]
        cluster.pause_node(leader)
        wait_until(lambda: get_log(cluster)["leader"] != leader, "the log has another leader")
        assert_deletion_is_refused(cluster)
        cluster.resume_node(leader)


def test_closed_cpp_writer_of_a_running_program_is_not_live(cluster):
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        driver.run_command("close_writer")
        restart_leader(cluster)
        cluster.run("database", "delete", "db")


def test_killed_writer_is_not_live(cluster):
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
    cluster.show_database("db")  # The leader answers after it has seen the connection close.
    restart_leader(cluster)
    cluster.run("database", "delete", "db")


@pytest.mark.parametrize("has_failed", [False, True])
def test_ended_python_writer_of_a_connected_client_is_not_live(cluster, create_client, has_failed):
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    writer.append(wal.make_chunk())
    if has_failed:
        wal.make_chunk()  # Leaves a gap.
        with pytest.raises(PagestoreError):
            writer.append(wal.make_chunk())
    else:
        del writer
    restart_leader(cluster)
    wait_for_deletion(cluster)


def test_writer_that_exits_after_an_append_to_a_new_leader_is_not_live(cluster, create_client):
    with create_client(cluster) as client:
        writer = client.open_database("db").open_writer()
        cluster.kill_node(get_log(cluster)["leader"])
        writer.append(WalGenerator().make_chunk())
    wait_for_deletion(cluster)


def test_later_writer_ends_the_mark_of_one_that_no_leader_saw_exit(cluster, create_client):
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        pause_driver(driver)
        restart_leader(cluster)
    assert_deletion_is_refused(cluster)
    with create_client(cluster) as client:
        client.open_database("db").open_writer()
    wait_for_deletion(cluster)
