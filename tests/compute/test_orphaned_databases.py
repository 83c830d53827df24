"""A start drops the directories of databases without a row in pg_database, and no others."""

import shutil

import psycopg2
import pytest

from tests.compute.test_cancelled_statements import CREATE_TABLESPACE
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.support.cluster import wait_until
from tests.support.compute import Compute

__all__ = ["sources"]

DELETION = "delete from pg_database where datname = '{}'"


def test_start_drops_only_the_database_without_a_row(cluster, create_database, start_compute):
    create_database()
    settings = {"autovacuum": "off", "max_prepared_transactions": 1}
    compute = start_compute(**settings)
    compute.run_sql(*CREATE_TABLESPACE)
    compute.run_sql("create table item tablespace space as select 1", database="template1")
    kept_names = ["renamed", "locked", "prepared", "uncommitted"]
    compute.run_sql(*(f"create database {name}" for name in kept_names))
    compute.run_sql("create database orphan oid 30000", "checkpoint")
    replica = start_compute("--read-only")
    with compute.open_session() as session, compute.open_session() as locker:
        session.run_sql("begin", "alter database renamed rename to other", "rollback")
        # This row gets a multixact with an aborted update.
        locker.run_sql("begin", "select from pg_database where datname = 'locked' for key share")
        session.run_sql("begin", "alter database locked connection limit 9", "rollback")
        session.run_sql("begin", DELETION.format("prepared"), "prepare transaction 'first'")
        session.run_sql("begin", DELETION.format("uncommitted"))
        # Has the effect of a DROP DATABASE that has logged no removal.
        compute.run_sql(DELETION.format("orphan"))
        compute.kill()

    def list_directories(server):
        patterns = ["base/30000", "pg_tblspc/*/*/30000"]
        return [path for pattern in patterns for path in server.mount_point.glob(pattern)]

    assert len(list_directories(replica)) == 2
    compute.start(settings=settings)
    assert list_directories(compute) == []
    wait_until(lambda: not list_directories(replica), "the replica has replayed the drop")
    for name in kept_names:
        assert compute.run_sql("table item", database=name) == [(1,)]
    compute.run_sql("rollback prepared 'first'", "create database again oid 30000")
    compute.stop()
    cluster.verify_database("db")


@pytest.mark.parametrize("last_page", [bytes(8192), b""], ids=["zeroed", "truncated"])
def test_start_keeps_a_database_whose_row_is_lost(sources, scratch_directory, last_page):
    primary = sources.start_primary({"autovacuum": "off"})
    primary.run_sql("create database tenant oid 30000")
    primary.run_sql("begin;" + "alter database tenant connection limit 9;" * 100 + "commit")
    assert primary.run_sql("select count(*) from pg_database where ctid >= '(1,1)'") == "1"
    primary.stop()
    path = primary.data_directory / "global/1262"
    path.write_bytes(path.read_bytes()[:-8192] + last_page)
    primary.start()
    assert primary.run_sql("select count(*) from pg_database") == "3"
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'last')}")
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        compute.start("--replace-writer")
        assert (compute.mount_point / "base/30000/1259").exists()
        assert "databases_not_checked" in compute.read_log()


def test_oid_is_refused_only_until_a_failed_creation_has_logged_the_removal(
    create_database, start_compute
):
    create_database()
    # The second creation starts before the first one's records are flushed.
    compute = start_compute(autovacuum="off", wal_writer_delay="10s", wal_writer_flush_after="1GB")
    creation = "create database shop oid 30000"
    compute.run_sql(creation)
    compute.run_sql("create table item ()", database="shop")
    compute.run_sql("checkpoint", DELETION.format("shop"))
    shutil.rmtree(compute.mount_point / "base/30000")
    with compute.open_session() as session:
        with pytest.raises(psycopg2.Error, match="Operation not supported"):
            session.run_sql(creation)
        session.run_sql(creation)
    compute.kill()
    query = "select from pg_class where relname = 'item'"
    assert start_compute().run_sql(query, database="shop") == []


@pytest.mark.parametrize("tablespace", ["pg_default", "other"])
def test_reused_oid_gets_no_former_rows_of_any_tablespace(
    cluster, create_database, start_compute, tablespace
):
    create_database()
    # The background writer would keep its descriptors of the removed files.
    settings = {"autovacuum": "off", "bgwriter_lru_maxpages": 0}
    compute = start_compute(**settings)
    compute.run_sql(*CREATE_TABLESPACE, "create tablespace other location ''")
    # The copy follows the physical order of pg_class, so the table is not its first relation.
    compute.run_sql(
        "create table item tablespace space as select 0",
        "cluster pg_class using pg_class_oid_index",
        database="template1",
    )
    compute.run_sql("create database shop oid 30000")
    compute.run_sql("insert into item select generate_series(1, 1000)", database="shop")
    compute.run_sql("checkpoint", DELETION.format("shop"))
    for pattern in ("base/30000", "pg_tblspc/*/*/30000"):
        shutil.rmtree(next(compute.mount_point.glob(pattern)))
    creation = f"create database shop oid 30000 tablespace {tablespace}"
    with pytest.raises(psycopg2.Error, match="Operation not supported"):
        compute.run_sql(creation)
    compute.run_sql(creation)
    compute.stop()
    compute.start(settings=settings)
    assert compute.run_sql("table item", database="shop") == [(0,)]
    assert (compute.mount_point / "base/30000").exists() == (tablespace == "pg_default")
    compute.stop()
    cluster.verify_database("db")


def test_replica_has_no_former_rows_in_a_file_copy_with_a_reused_oid(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    compute = start_compute(autovacuum="off", bgwriter_lru_maxpages=0)
    compute.run_sql(*CREATE_TABLESPACE)
    compute.run_sql("create table item as select 0 as id", database="template1")
    compute.run_sql("create database shop oid 30000")
    compute.run_sql("update item set id = 7", database="shop")
    with Compute(cluster, "db", scratch_directory / "replica") as replica:

        def read_replica_rows():
            [(lsn,)] = compute.run_sql("checkpoint", "select pg_current_wal_flush_lsn()")
            query = f"select from pg_last_wal_replay_lsn() as lsn where lsn >= '{lsn}'"
            wait_until(lambda: replica.run_sql(query), "the replica has replayed the checkpoint")
            return replica.run_sql("table item", database="shop")

        replica.start("--read-only", settings={"allow_in_place_tablespaces": "on"})
        assert read_replica_rows() == [(7,)]
        compute.run_sql("checkpoint", DELETION.format("shop"))
        shutil.rmtree(compute.mount_point / "base/30000")
        creation = "create database shop oid 30000 strategy file_copy"
        with pytest.raises(psycopg2.Error, match="Operation not supported"):
            compute.run_sql(creation)
        compute.run_sql(creation)
        assert read_replica_rows() == [(0,)]
    # Neither a move back to a removed directory nor a reuse after a complete drop is refused.
    for tablespace in ("space", "pg_default"):
        compute.run_sql(f"alter database shop set tablespace {tablespace}")
    compute.run_sql("drop database shop", creation)
