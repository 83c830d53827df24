"""A saved logical slot decodes only WAL that computes have written."""

import psycopg2
import pytest

from tests.compute.test_saved_files import CREATE_SLOT, decode_rows
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.faults.recovering import open_client
from tests.oracle.sources import promote_server, wait_for_replay
from tests.support.compute import Compute
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]


def test_slot_is_invalid_after_a_promoted_standby_has_written(
    cluster, create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    compute = start_compute(wal_level="logical")
    compute.run_sql("create table t(id int)", CREATE_SLOT.format("s", False))
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", scratch_directory / "standby")
    (scratch_directory / "standby/standby.signal").touch()
    options = [f"--primary_conninfo={format_conninfo(start_wal_server())}", "--listen_addresses="]
    with PostgresServer(scratch_directory / "standby") as standby:
        standby.start(
            *options, "--fsync=off", "--wal_keep_size=1GB", ready_message="read-only connections"
        )
        compute.stop()
        wait_for_replay(standby, cluster.show_database("db")["commit_lsn"])
        promote_server(standby)
        standby.run_sql("insert into t values (1)")
        standby.stop()
        cluster.run("wal", "append", "db", f"--wal-directory={standby.wal_directory}")
    with open_client(cluster) as client:
        client.open_database("db").open_writer()  # The last writer is one that appends nothing.
    for _ in range(2):
        compute = start_compute(standby.get_move_in_option(), wal_level="logical")
        assert compute.run_sql("select id from t") == [(1,)]
        assert compute.run_sql("select wal_status from pg_replication_slots") == [("lost",)]
        with pytest.raises(psycopg2.errors.ObjectNotInPrerequisiteState):
            decode_rows(compute)
    compute.run_sql("select pg_drop_replication_slot('s')", CREATE_SLOT.format("s", False))
    compute.run_sql("insert into t values (2)")
    assert decode_rows(start_compute()) == ["id[integer]:2"]


def test_slot_is_kept_after_a_writer_that_has_appended_nothing(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(wal_level="logical")
    compute.run_sql("create table t(id int)", CREATE_SLOT.format("s", False))
    compute.run_sql("insert into t values (1)")
    compute.stop()
    with open_client(cluster) as client:
        client.open_database("db").open_writer()
    assert decode_rows(start_compute()) == ["id[integer]:1"]


def test_slot_is_kept_after_computes_that_save_no_owner(start_cluster, scratch_directory):
    """A compute of release 0.3.0 has the slots, and leaves their saved files unchanged."""
    cluster = start_cluster("--shard-servers=1", "--workers=1", has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1", "--initdb", "--", "--auth=trust")
    with Compute(cluster, "db", scratch_directory / "compute") as compute:
        compute.start(settings={"wal_level": "logical"})
        compute.run_sql("create table t(id int)", CREATE_SLOT.format("s", False))
        compute.stop()
        cluster.activate_hook("defect.compute.keep_slot_owner")
        for row_id in (1, 2):
            compute.start()
            compute.run_sql(f"insert into t values ({row_id})")
            compute.stop()
        cluster.deactivate_hook("defect.compute.keep_slot_owner")
        compute.start()
        assert decode_rows(compute) == ["id[integer]:1", "id[integer]:2"]
