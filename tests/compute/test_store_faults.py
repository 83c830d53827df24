"""A compute while the cluster changes or fails."""

import contextlib
import time
import urllib.error
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg2
import pytest

from tests.support import postgres
from tests.support.cluster import fetch_url, wait_until


def is_paused(pid):
    return all(") T " in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/stat"))


@contextlib.contextmanager
def pause_role(cluster, role):
    nodes = cluster.list_nodes(role)
    names = [node.name for node in nodes]
    cluster.pause_node(*names)
    try:
        wait_until(lambda: all(is_paused(node.pid) for node in nodes), "every thread has stopped")
        yield
    finally:
        cluster.resume_node(*names)


def is_healthy(compute):
    try:
        return bool(fetch_url(f"{compute.http_url}/health"))
    except urllib.error.HTTPError:
        return False


def test_split_and_server_failures_fail_no_transaction(cluster, create_database, start_compute):
    create_database()
    compute = start_compute(cache_mib=1, shared_buffers="1MB")
    compute.run_client("pgbench", "--initialize", "--scale=1")
    compute.run_sql("create table bulk(id int)")

    def inject_faults():
        shard = cluster.show_database("db")["shards"][0]
        cluster.run("shard", "split", "db", f"--shard={shard['id']}")
        cluster.kill_node(shard["server"], cluster.show_database("db")["log"]["leader"])
        compute.run_sql("create table after_faults()")

    round_count = 0
    with ThreadPoolExecutor() as executor:
        faults = executor.submit(inject_faults)
        has_finished = False
        while not has_finished:
            has_finished = faults.done()
            round_count += 1
            load = executor.submit(compute.run_client, "pgbench", "-n", "-c4", "-t50")
            compute.run_sql("insert into bulk select generate_series(1, 20000)")
            compute.drop_kernel_cache()
            load.result()
        faults.result()
    assert compute.read_metric("replacements_total") == 0
    compute.kill()
    assert start_compute().run_sql(
        "select count(*), sum(delta) - (select sum(abalance) from pgbench_accounts), "
        "(select count(*) from bulk) from pgbench_history"
    ) == [(200 * round_count, 0, 20000 * round_count)]
    cluster.verify_database("db")


def test_cancelled_commit_waits_for_the_log_and_stays_invisible(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute("--store-timeout=30")
    with (
        compute.open_session() as writer,
        compute.open_session() as reader,
        ThreadPoolExecutor() as executor,
    ):
        writer.run_sql("create table t(id int)", "insert into t values (0)")
        find_wait = (
            "select from pg_stat_activity "
            "where wait_event in ('WALSync', 'WALWrite') and query like 'insert%'"
        )
        reader.run_sql(find_wait, "table t")
        with pause_role(cluster, "log-server"):
            commit = executor.submit(writer.run_sql, "insert into t values (1)")
            wait_until(lambda: reader.run_sql(find_wait), "the commit waits")
            writer.connection.cancel()
            wait_until(lambda: not is_healthy(compute), "the health check fails")
            assert reader.run_sql("table t") == [(0,)]
            assert not commit.done()
        commit.result()
        assert reader.run_sql("table t") == [(0,), (1,)]


def test_read_without_shards_waits_and_then_fails(cluster, create_database, start_compute):
    create_database()
    start_compute().run_sql("create table t as select generate_series(1, 100000) id")
    compute = start_compute("--store-timeout=5", autovacuum="off")
    with compute.open_session() as session:
        session.run_sql("select count(*) from (table t limit 1) first_row")
        with pause_role(cluster, "shard-server"):
            start_time = time.monotonic()
            with pytest.raises(psycopg2.errors.IoError):
                session.run_sql("select count(*) from t")
            assert time.monotonic() - start_time > 4

        def count_rows():
            with contextlib.suppress(psycopg2.errors.IoError):
                return session.run_sql("select count(*) from t")

        assert wait_until(count_rows, "the table is readable") == [(100000,)]


def test_commit_without_the_log_fails_and_the_server_returns(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute("--store-timeout=5")
    with compute.open_session() as session:
        session.run_sql("create table t as select 1 id")
        with pause_role(cluster, "log-server"), pytest.raises(psycopg2.DatabaseError):
            session.run_sql("insert into t values (2)")
    compute.wait_for_server(2)
    assert compute.run_sql("select min(id) from t") == [(1,)]
    wait_until(lambda: is_healthy(compute), "the health check passes")


def test_health_check_fails_during_a_smart_shutdown(create_database, start_compute):
    create_database()
    compute = start_compute()
    with compute.open_session() as session:
        assert is_healthy(compute)
        postgres.run_program(
            "pg_ctl", "stop", "--mode=smart", "--no-wait", "-D", compute.mount_point
        )
        wait_until(lambda: not is_healthy(compute), "the health check fails", 20)
        assert session.run_sql("select 1") == [(1,)]
    assert compute.wait_for_exit() == 0
