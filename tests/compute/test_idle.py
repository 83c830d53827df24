"""Scale to zero: statistics across a stop, --idle-timeout, and the wake by a connection.

Each test that listens has its own network namespace, in which the port 5432 is free.
"""

import contextlib
import os
import select
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from tests.compute.test_standby import wait_for_event
from tests.support.cluster import fetch_url, wait_until
from tests.support.compute import Compute, Session

LISTEN = "--listen=127.0.0.1:0"
DEAD_ROW_COUNT = "select n_dead_tup from pg_stat_user_tables where relname = 't'"


@pytest.fixture
def hba_settings(scratch_directory):
    """Settings that admit relayed connections."""
    path = scratch_directory / "hba.conf"
    path.write_text("local all all trust\nhost all all 127.0.0.2/32 trust\n")
    return {"hba_file": path}


def run_over_tcp(port, *statements):
    session = Session(f"host=127.0.0.1 port={port} user=postgres")
    with contextlib.closing(session.connection):
        return session.run_sql(*statements)


def wait_until_idle(compute):
    wait_until(lambda: compute.read_metric("idle") == 1, "the compute is idle", 120)


def test_statistics_survive_clean_stops_and_a_failed_start_but_no_crash(
    create_database, start_compute
):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql("create table t as select generate_series(1, 1000) id", "delete from t")
    compute.stop()
    with pytest.raises(RuntimeError, match="missing_library"):
        start_compute(shared_preload_libraries="missing_library")
    compute = start_compute(autovacuum="off")
    assert compute.run_sql(DEAD_ROW_COUNT) == [(1000,)]
    compute.stop()
    compute = start_compute(autovacuum_naptime="1s")
    wait_until(lambda: compute.run_sql("select pg_relation_size('t')") == [(0,)], "t is vacuumed")
    compute.stop()
    start_compute().kill()
    statement = "select n_tup_del from pg_stat_user_tables where relname = 't'"
    assert start_compute().run_sql(statement) == [(0,)]


def test_only_a_server_without_sessions_and_standbys_stops(create_database, start_compute):
    create_database()
    compute = start_compute("--idle-timeout=10", "--writer-lease=20", autovacuum_naptime="1s")
    with compute.open_session() as session:
        time.sleep(12)
        assert session.run_sql("select 1") == [(1,)]
        standby = start_compute("--standby")
    time.sleep(12)
    assert "server_idle" not in compute.read_log()
    standby.stop()
    assert compute.wait_for_exit() == 0
    assert "server_idle" in compute.read_log()


def test_connections_wake_the_compute_with_its_state(
    network, create_database, start_compute, hba_settings
):
    create_database()
    compute = start_compute(LISTEN, "--idle-timeout=1", autovacuum="off", **hba_settings)
    port = compute.result["listen_port"]
    run_over_tcp(port, "create unlogged table t as select 0 id")
    for index in range(1, 4):
        wait_until_idle(compute)
        assert fetch_url(f"{compute.http_url}/health") == "idle\n"
        assert list(compute.mount_point.iterdir()) == []
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: run_over_tcp(port, "update t set id = id + 1"), range(8)))
        assert run_over_tcp(port, "table t") == [(8 * index,)]
    wait_until_idle(compute)
    assert run_over_tcp(port, "select n_tup_upd from pg_stat_user_tables") == [(24,)]
    text = "x" * 20_000_000
    assert run_over_tcp(port, f"select '{text}'") == [(text,)]
    wait_until_idle(compute)
    compute.stop()


def test_connection_during_the_stop_succeeds(
    network, cluster, create_database, start_compute, hba_settings
):
    create_database()
    compute = start_compute(LISTEN, "--idle-timeout=1", **hba_settings)
    port = compute.result["listen_port"]
    session = Session(f"host=127.0.0.1 port={port} user=postgres")
    [(pid,)] = session.run_sql("select pid from pg_stat_activity where backend_type ~ 'checkpoint'")
    stop_count = compute.read_log().count("server_idle")
    with ThreadPoolExecutor() as executor:
        os.kill(pid, signal.SIGSTOP)  # The shutdown cannot end.
        try:
            session.connection.close()
            wait_for_event(compute, "server_idle", stop_count + 1)
            query = executor.submit(run_over_tcp, port, "select 1")
            with pytest.raises(TimeoutError):
                query.result(timeout=1)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert query.result() == [(1,)]


def test_rules_for_local_clients_admit_no_relayed_connection(
    network, create_database, start_compute
):
    create_database()
    compute = start_compute(LISTEN)
    assert run_over_tcp(5432, "select 1") == [(1,)]
    with pytest.raises(
        psycopg2.OperationalError, match=r'no pg_hba.conf entry for host "127.0.0.2'
    ):
        run_over_tcp(compute.result["listen_port"], "select 1")


def test_wake_fences_no_running_compute(network, create_database, start_compute, hba_settings):
    create_database()
    compute = start_compute(LISTEN, "--idle-timeout=1", **hba_settings)
    port = compute.result["listen_port"]
    wait_until_idle(compute)
    other_compute = start_compute()
    with pytest.raises(psycopg2.OperationalError):
        run_over_tcp(port, "select 1")
    assert "wake_refused" in compute.read_log()
    other_compute.run_sql("create table t as select 1 id")
    other_compute.stop()
    assert run_over_tcp(port, "table t") == [(1,)]


def test_inherited_socket_keeps_connections_between_processes(
    network, cluster, create_database, start_compute, scratch_directory, hba_settings
):
    """The test acts as systemd, which starts the service whenever the socket has a connection."""
    create_database()
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        Compute(cluster, "db", scratch_directory / "service") as compute,
        ThreadPoolExecutor() as executor,
    ):

        def connect(statement):
            query = executor.submit(run_over_tcp, listener.getsockname()[1], statement)
            assert select.select([listener], [], [], 60)[0]
            return query

        for statement, rows in [("create table t as select 1 id", []), ("table t", [(1,)])]:
            query = connect(statement)
            compute.start("--idle-timeout=1", settings=hba_settings, listener=listener)
            assert query.result() == rows
            assert compute.wait_for_exit() == 0
        other_compute = start_compute()
        query = connect("select 1")
        with pytest.raises(RuntimeError, match="a connection fences none"):
            compute.start(listener=listener)
        assert isinstance(query.exception(), psycopg2.OperationalError)
        assert other_compute.run_sql("table t") == [(1,)]
