"""Statements that fail and leave local files or buffers that no WAL record describes."""

from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from tests.compute.test_page_repairs import check_each_successor, run_script, start_standby
from tests.compute.test_replica import wait_for_replay
from tests.compute.test_wal_serve import password_path, start_wal_server
from tests.oracle.sources import wait_for_result
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["password_path", "start_standby", "start_wal_server"]

CREATE_TABLESPACE = ["set allow_in_place_tablespaces = on", "create tablespace space location ''"]


def check_statement_succeeds(server, statement, known_error):
    """Only a failure whose message contains known_error counts as the broken promise."""
    try:
        server.run_sql(statement)
    except psycopg2.Error as error:
        check_promise(known_error not in str(error), f"{statement}: {error}")
        raise


def cancel_database_move(compute):
    """Returns the cancelled statement."""
    compute.run_sql(*CREATE_TABLESPACE, "create database shop")
    statement = "alter database shop set tablespace space"
    with (
        ThreadPoolExecutor() as executor,
        compute.open_session() as mover,
        compute.open_session() as blocker,
    ):
        # The move updates this row after it has logged the copy.
        blocker.run_sql("begin", "update pg_database set datconnlimit = 9 where datname = 'shop'")
        move = executor.submit(mover.run_sql, statement)
        wait_until(
            lambda: compute.run_sql("select from pg_locks where not granted"), "the move waits", 120
        )
        mover.connection.cancel()
        assert isinstance(move.exception(), psycopg2.errors.QueryCanceled)
    return statement


def test_cancelled_database_move_can_be_repeated_after_a_restart(create_database, start_compute):
    create_database()
    compute = start_compute(autovacuum="off")
    statement = cancel_database_move(compute)
    compute.stop()
    check_statement_succeeds(start_compute(), statement, "are already in tablespace")


def test_start_after_a_cancelled_move_keeps_the_rows_of_standbys(
    cluster, create_database, start_compute, start_standby
):
    create_database()
    compute = start_compute(autovacuum="off")
    replica = start_compute("--read-only", allow_in_place_tablespaces="on")
    options = ["--allow_in_place_tablespaces=on", "--shared_buffers=32MB"]
    query = "select count(*) from item"
    with start_standby(compute, *options) as standby:
        move = cancel_database_move(compute)
        compute.run_sql("create table item as select generate_series(1, 1000)", database="shop")
        # The second start follows a move into the directory that the first has omitted.
        for marker in ("before_move", "after_move"):
            compute.stop()
            compute = start_compute(autovacuum="off")
            compute.run_sql(f"create table {marker} ()")
            wait_for_result(standby, f"select to_regclass('{marker}')", marker)
            wait_for_replay(compute, replica)
            assert run_script(standby, query, "shop") == "1000"
            for server in (compute, replica):
                assert server.run_sql(query, database="shop") == [(1000,)]
            compute.run_sql(move)
    compute.stop()
    cluster.run("verify", "db")


@open_bug("bug-cancelled-database-move-reappears")
def test_copy_of_a_cancelled_move_leaves_the_store(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    compute = start_compute(autovacuum="off")
    cancel_database_move(compute)
    compute.stop()
    start_compute().stop()
    directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--output-directory={directory}")
    copies = list(directory.glob("pg_tblspc/*/*/*"))
    check_promise(not copies, f"the restore has {copies=}")


def test_table_in_the_destination_of_a_cancelled_move_is_kept(create_database, start_compute):
    create_database()
    compute = start_compute(autovacuum="off")
    cancel_database_move(compute)
    compute.run_sql("create table item tablespace space as select 7", database="shop")
    compute.stop()
    compute = start_compute(autovacuum="off")
    assert compute.run_sql("table item", database="shop") == [(7,)]
    compute.run_sql("drop table item", "vacuum pg_class", database="shop")
    compute.stop()
    start_compute().run_sql("drop tablespace space")


def test_unlogged_table_with_a_cancelled_reindex_moves_after_a_restart(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        *CREATE_TABLESPACE, "create unlogged table item (id int primary key, body text)"
    )
    with compute.open_session() as writer:
        writer.run_sql("begin", "insert into item values (0, '')")
        with pytest.raises(psycopg2.errors.LockNotAvailable):
            compute.run_sql("set lock_timeout = '1s'", "reindex table concurrently item")
    assert compute.run_sql("select count(*) from pg_index where not indisvalid") == [(2,)]
    compute.stop()
    statement = "alter table item set tablespace space"

    def check_server(server):
        run_script(server, "create database copy template postgres", "template1")
        run_script(server, statement, "postgres")

    check_each_successor(cluster, start_compute, scratch_directory, check_server)


def test_reads_succeed_after_a_concurrent_index_build_beyond_the_quota(
    create_database, start_compute
):
    create_database()
    settings = {"autovacuum": "off", "bgwriter_lru_maxpages": 0, "shared_buffers": "1MB"}
    compute = start_compute("--local-data-mib=2", cache_mib=1, **settings)
    compute.run_sql(
        "create table item as select generate_series(1, 40000) id",
        "create unlogged table filler (id int)",
        "create function make_key(id int) returns text immutable language plpgsql as $$ begin "
        "perform pg_advisory_lock(1) where id = 1; "
        "perform pg_sleep(0.01) where id > 15000; "
        "return repeat(sha512(id::text::bytea)::text, 3); end $$",
        "checkpoint",
    )

    def has_build_ended():
        compute.drop_kernel_cache()
        return build.done()

    with ThreadPoolExecutor() as executor, compute.open_session() as session:
        session.run_sql("select pg_advisory_lock(1)")
        statement = "create index concurrently item_key on item using spgist (make_key(id))"
        build = executor.submit(compute.run_sql, statement)
        is_waiting = "select from pg_locks where locktype = 'advisory' and not granted"
        wait_until(lambda: session.run_sql(is_waiting), "the build has reached its first row")
        [(index_path,)] = session.run_sql("select pg_relation_filepath('item_key')")
        # Any process that has written one of the index's buffers keeps such a descriptor.
        with (compute.mount_point / index_path).open("rb"):
            # The quota stays full when the residuals of other relations are dropped.
            with pytest.raises(psycopg2.errors.DiskFull):
                session.run_sql("insert into filler select generate_series(1, 10000000)")
            session.run_sql("select pg_advisory_unlock(1)")
            wait_until(has_build_ended, "the build has ended", 120)
            assert isinstance(build.exception(), psycopg2.errors.DiskFull)
            # Each read evicts a buffer. The compute does not refuse a write just after an open, so
            # the reads are slow, and in one transaction, which keeps its files open.
            session.run_sql("begin")
            for block in range(170):
                query = f"select pg_sleep(0.05) from item where ctid = '({block},1)'"
                check_statement_succeeds(session, query, "No space left on device")
