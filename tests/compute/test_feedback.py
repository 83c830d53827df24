"""hot_standby_feedback of replicas and stock standbys, through the log."""

import psycopg2
import pytest

from tests.compute.test_standby import LONG_LEASE, wait_for_event
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]

# A conflict cancels a query at once.
STANDBY_SETTINGS = {
    "hot_standby_feedback": "on",
    "max_standby_streaming_delay": "0",
    "wal_receiver_status_interval": "1s",
}
CREATE_TABLE = """
    create table t with (vacuum_truncate = off) as select generate_series(1, 1000) id, 1 amount
"""
START_SNAPSHOT = "begin isolation level repeatable read"
TOTAL = "select sum(amount) from t"
HELD_SLOTS = "select restart_lsn from pg_replication_slots where xmin is not null"


def wait_for_horizon(primary):
    wait_until(lambda: primary.run_sql(HELD_SLOTS) == [(None,)], "a slot has the horizon", 120)


def replace_rows(primary, replica):
    [(total,)] = primary.run_sql("update t set amount = amount + 1", "vacuum t", TOTAL)
    [(lsn,)] = primary.run_sql("select txid_current()", "select pg_current_wal_flush_lsn()")
    statement = f"select pg_last_wal_replay_lsn() >= '{lsn}'"
    wait_until(lambda: replica.run_sql(statement) == [(True,)], "the replica has the WAL", 120)
    assert replica.run_sql(TOTAL) == [(total,)]


def test_snapshot_of_a_replica_outlasts_vacuum_and_failovers(
    cluster, create_database, start_compute
):
    create_database()
    primary = start_compute(*LONG_LEASE)
    primary.run_sql(CREATE_TABLE)
    replica = start_compute("--read-only", **STANDBY_SETTINGS)
    wait_for_horizon(primary)
    with replica.open_session() as session:
        assert session.run_sql(START_SNAPSHOT, TOTAL) == [(1000,)]
        replace_rows(primary, replica)
        cluster.restart_node(cluster.show_database("db")["log"]["leader"])
        replace_rows(primary, replica)
        standby = start_compute("--standby", *LONG_LEASE)
        primary.stop()
        standby.wait_for_server(1)
        # The first session of the successor already finds the slot.
        assert standby.run_sql("vacuum t", HELD_SLOTS)[0] == (None,)
        replace_rows(standby, replica)
        assert session.run_sql(TOTAL) == [(1000,)]
    # The slot's connection is no stock client.
    assert standby.run_sql("show full_page_writes") == [("off",)]
    dead_rows = ["vacuum t", "select n_dead_tup from pg_stat_user_tables"]
    wait_until(lambda: standby.run_sql(*dead_rows) == [(0,)], "the horizon advances", 120)
    replica.kill()
    wait_until(lambda: standby.run_sql(HELD_SLOTS) == [], "the horizon expires", 120)


def test_stock_standby_of_wal_serve_sets_the_horizon(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    primary = start_compute()
    primary.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", scratch_directory / "standby")
    options = [f"--{name}={value}" for name, value in STANDBY_SETTINGS.items()]
    options += [f"--primary_conninfo={format_conninfo(start_wal_server())}", "--listen_addresses="]
    (scratch_directory / "standby/standby.signal").touch()
    with PostgresServer(scratch_directory / "standby") as standby:
        standby.start(*options, "--fsync=off", ready_message="started streaming WAL")
        wait_for_horizon(primary)


def test_replica_without_feedback_holds_nothing_back(create_database, start_compute):
    create_database()
    primary = start_compute()
    primary.run_sql(CREATE_TABLE)
    replica = start_compute("--read-only", max_standby_streaming_delay="0")
    with replica.open_session() as session:
        session.run_sql(START_SNAPSHOT, TOTAL)
        replace_rows(primary, replica)
        with pytest.raises(psycopg2.OperationalError):
            session.run_sql(TOTAL)


def test_feedback_needs_a_role_that_the_owner_may_use(
    create_database, start_compute, scratch_directory
):
    create_database()
    hba_path = scratch_directory / "hba.conf"
    hba_path.write_text("local all all trust\nlocal replication all peer\n")
    primary = start_compute("--feedback-user=missing role", hba_file=hba_path)
    start_compute("--read-only", **STANDBY_SETTINGS)
    wait_for_event(primary, "feedback_not_applied")
    wait_until(lambda: primary.read_metric("feedback_failing") == 1, "the metric is set")
    assert primary.run_sql(HELD_SLOTS) == []
    primary.stop()
    hba_path.write_text("local all all trust\nlocal replication all peer map=owner\n")
    ident_path = scratch_directory / "ident.conf"
    ident_path.write_text("owner /^(?!root$) postgres\n")
    wait_for_horizon(start_compute(hba_file=hba_path, ident_file=ident_path))
