"""A compute whose database passes its size limit."""

import contextlib

import psycopg2.errors
import pytest

from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer, grant_to_server_user


def wait_for_read_only(session, expected_value):
    wait_until(
        lambda: session.run_sql("SHOW default_transaction_read_only") == [(expected_value,)],
        f"default_transaction_read_only is {expected_value}",
    )


def test_writes_are_refused_until_the_database_has_shrunk(cluster, create_database, start_compute):
    create_database()
    size_mib = cluster.run_json("database", "usage", "db")["logical_bytes"] >> 20
    cluster.run("database", "set-limits", "db", f"--size-mib={size_mib + 3}")
    compute = start_compute()
    compute.run_sql("CREATE TABLE kept AS SELECT 1 AS id")
    with compute.open_session() as session:
        session.run_sql("CREATE TABLE large AS SELECT generate_series(1, 100000) AS id")
        wait_for_read_only(session, "on")
        with pytest.raises(psycopg2.errors.ReadOnlySqlTransaction):
            session.run_sql("INSERT INTO kept VALUES (2)")
    assert "size_limit_exceeded" in compute.read_log()

    compute.kill()
    compute = start_compute()
    with compute.open_session() as session:
        assert session.run_sql("SHOW default_transaction_read_only") == [("on",)]
        assert session.run_sql("SELECT count(*) FROM large") == [(100000,)]
        session.run_sql("BEGIN READ WRITE", "DROP TABLE large", "COMMIT")
        wait_for_read_only(session, "off")
        assert session.run_sql("INSERT INTO kept VALUES (3)", "TABLE kept") == [(1,), (3,)]


def test_copies_of_a_database_above_its_size_limit_are_writable(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    cluster.run("database", "set-limits", "db", "--size-mib=1")
    compute = start_compute()
    with compute.open_session() as session:
        wait_for_read_only(session, "on")
        session.run_sql("BEGIN READ WRITE", "CREATE TABLE kept AS SELECT 1 AS id", "COMMIT")
    backup_directory, restore_directory = scratch_directory / "backup", scratch_directory / "copy"
    compute.run_client("pg_basebackup", "--checkpoint=fast", "--no-sync", "-D", backup_directory)
    lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("restore", "db", f"--lsn={lsn}", f"--output-directory={restore_directory}")
    grant_to_server_user(restore_directory)
    for directory in (restore_directory, backup_directory):
        with PostgresServer(directory) as server:
            server.start()
            assert server.run_sql("SHOW default_transaction_read_only") == "off"
            assert server.run_sql("TABLE kept") == "1"


def test_branch_has_a_size_limit_of_its_own(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    cluster.run("database", "set-limits", "db", "--size-mib=1")
    cluster.run("database", "branch", "child", "--from=db")
    with Compute(cluster, "child", scratch_directory / "child") as child:
        child.start()
        with child.open_session() as session:
            wait_for_read_only(session, "on")
            cluster.run("database", "set-limits", "child", "--size-mib=0")
            wait_for_read_only(session, "off")
    assert start_compute().run_sql("SHOW default_transaction_read_only") == [("on",)]


@open_bug("bug-size-limit-can-be-overridden")
def test_session_cannot_grow_a_database_above_its_size_limit(
    cluster, create_database, start_compute
):
    create_database()
    cluster.run("database", "set-limits", "db", "--size-mib=1")
    compute = start_compute()
    with compute.open_session() as session, contextlib.suppress(psycopg2.Error):
        wait_for_read_only(session, "on")
        session.run_sql("SET default_transaction_read_only = off")
        session.run_sql("CREATE TABLE large AS SELECT generate_series(1, 10000) AS id")
    tables = compute.run_sql("SELECT FROM pg_tables WHERE tablename = 'large'")
    check_promise(not tables, "the database has grown above its size limit")
