"""The writers that a wake must not fence, and the sessions that an idle stop must not end."""

import contextlib
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2

from tests.compute.test_idle import LISTEN, hba_settings, run_over_tcp, wait_until_idle
from tests.compute.test_standby import LONG_LEASE
from tests.support.cluster import wait_until
from tests.support.compute import Session

__all__ = ["hba_settings"]


def test_wake_fences_no_compute_that_a_new_leader_has_not_heard(
    network, cluster, create_database, start_compute, hba_settings
):
    create_database()
    compute = start_compute(LISTEN, "--idle-timeout=1", **hba_settings)
    port = compute.result["listen_port"]
    wait_until_idle(compute)
    other_compute = start_compute(*LONG_LEASE)
    with ThreadPoolExecutor() as executor:
        other_compute.send_signal(signal.SIGSTOP)
        try:
            cluster.restart_node(cluster.show_database("db")["log"]["leader"])
            query = executor.submit(run_over_tcp, port, "select 1")
            wait_until(lambda: "waiting_for_predecessor" in compute.read_log(), "the wake waits")
        finally:
            other_compute.send_signal(signal.SIGCONT)
        assert isinstance(query.exception(), psycopg2.OperationalError)
    assert "wake_refused" in compute.read_log()
    other_compute.run_sql("create table t as select 1 id")
    other_compute.kill()
    assert run_over_tcp(port, "table t") == [(1,)]


def test_session_of_the_role_startup_prevents_the_stop(create_database, start_compute):
    create_database()
    compute = start_compute()
    compute.run_sql("create role startup login")
    compute.stop()
    compute.start("--idle-timeout=10")
    session = Session(f"{compute.conninfo} user=startup dbname=postgres")
    with contextlib.closing(session.connection):
        time.sleep(12)
        assert session.run_sql("select current_user") == [("startup",)]
    assert compute.wait_for_exit() == 0
