"""`database delete` without --force, for a compute that the log's leader has never heard from."""

import signal

import pytest

from tests.admin.test_delete_guard import assert_deletion_is_refused
from tests.support.cluster import wait_until
from tests.support.log_servers import wait_for_log_servers


def restart_log_servers(cluster, signal_number):
    for node in cluster.list_nodes("log-server"):
        cluster.signal_nodes(signal_number, node.name)
        wait_until(lambda name=node.name: not cluster.get_node(name).pid, "the server has exited")
        cluster.start_node(node.name)
        wait_for_log_servers(cluster)


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_paused_compute_is_found_after_a_rolling_restart(
    cluster, create_database, start_compute, signal_number
):
    create_database()
    compute = start_compute()
    compute.run_sql("alter system set work_mem = '9MB'")
    compute.send_signal(signal.SIGSTOP)
    try:
        restart_log_servers(cluster, signal_number)
        assert_deletion_is_refused(cluster)
    finally:
        compute.send_signal(signal.SIGCONT)
    compute = start_compute()
    assert compute.run_sql("show work_mem") == [("9MB",)]
    compute.stop()


@pytest.mark.parametrize("is_killed", [False, True])
def test_exited_compute_does_not_prevent_a_deletion_after_a_restart(
    cluster, create_database, start_compute, is_killed
):
    create_database()
    compute = start_compute()
    if is_killed:
        compute.kill()
    else:
        compute.stop()
    cluster.show_database("db")  # The leader answers after it has seen the connection close.
    restart_log_servers(cluster, signal.SIGKILL)
    cluster.run("database", "delete", "db")
