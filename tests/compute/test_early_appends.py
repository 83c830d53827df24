"""Appends of the records that wait in PostgreSQL's WAL buffers for the next flush."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.compute.test_store_faults import pause_role
from tests.support.cluster import wait_until


def test_commit_behind_a_flush_is_sent_early_and_stays_invisible_without_the_log(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(autovacuum="off")
    with (
        compute.open_session() as observer,
        compute.open_session() as first,
        compute.open_session() as second,
        ThreadPoolExecutor() as executor,
    ):
        observer.run_sql("create table item (id int)", "insert into item values (0)")
        for session in (first, second, observer):
            session.run_sql("table item")
        flush_query = "select from pg_stat_activity where wait_event ilike 'WalSync'"
        observer.run_sql(flush_query, "update item set id = 0")
        with pause_role(cluster, "log-server"):
            commits = [executor.submit(first.run_sql, "insert into item values (1)")]
            wait_until(lambda: observer.run_sql(flush_query), "a flush waits for the log")
            early_count = compute.read_metric("early_appends_total")
            commits.append(executor.submit(second.run_sql, "insert into item values (2)"))
            wait_until(
                lambda: compute.read_metric("early_appends_total") > early_count,
                "the second commit is sent",
            )
            assert observer.run_sql("table item") == [(0,)]
            assert not any(commit.done() for commit in commits)
        for commit in commits:
            commit.result()
    compute.kill()
    assert start_compute().run_sql("select id from item order by id") == [(0,), (1,), (2,)]


@pytest.mark.parametrize("wal_buffers", ["72kB", "16MB"])
def test_concurrent_commits_survive_the_ends_of_segments_and_of_the_buffers(
    cluster, create_database, start_compute, wal_buffers
):
    create_database("--wal-segsize=1")
    compute = start_compute(autovacuum="off", wal_buffers=wal_buffers)
    compute.run_sql("create table item (id int primary key, filler text)")

    def insert_rows(first_id):
        with compute.open_session() as session:
            for row_id in range(first_id, first_id + 400):
                message = f"pg_logical_emit_message(true, '', repeat('x', {row_id**2 % 9000}))"
                session.run_sql(f"insert into item values ({row_id}, {message})")
                if row_id % 500 == 499:
                    session.run_sql("select pg_switch_wal()")

    with ThreadPoolExecutor(4) as executor:
        list(executor.map(insert_rows, range(0, 1600, 400)))
    assert compute.read_metric("replacements_total") == 0
    compute.kill()
    assert start_compute().run_sql("select count(*), max(id) from item") == [(1600, 1599)]
    cluster.verify_database("db")
