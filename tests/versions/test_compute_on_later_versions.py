"""States of a compute that only later versions of PostgreSQL reach."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from tests.mount.conftest import require_fuse
from tests.support import postgres
from tests.support.cluster import wait_until

__all__ = ["require_fuse"]

RENEWAL_INTERVAL_SECONDS = 15


@pytest.fixture(autouse=True)
def create_version_18_database(cluster, select_version):
    select_version(18)
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    cluster.run("database", "create", "db", *options, "--", "--auth=trust")


def cancel_drop_during_file_removal(compute):
    """Returns the removed directory, or None if the cancellation has missed the removal."""
    [(oid,)] = compute.run_sql(
        "drop database if exists shop",
        "create database shop",
        "checkpoint",
        "select oid from pg_database where datname = 'shop'",
    )
    directory = compute.mount_point / f"base/{oid}"
    first_path = next(path for path in directory.iterdir() if path.name.isdigit())
    with compute.open_session() as session, ThreadPoolExecutor() as executor:
        pid = session.connection.get_backend_pid()
        drop = executor.submit(session.run_sql, "drop database shop")
        while first_path.exists() and not drop.done():
            pass
        os.kill(pid, signal.SIGINT)
        is_cancelled = isinstance(drop.exception(), psycopg2.errors.QueryCanceled)
    return directory if is_cancelled and not directory.exists() else None


def test_repeated_drop_of_a_database_removes_it_from_the_store(start_compute):
    compute = start_compute(autovacuum="off")
    directory = wait_until(
        lambda: cancel_drop_during_file_removal(compute), "a cancellation hits the removal", 300
    )
    compute.run_sql("drop database shop")
    # The store still has the former catalogs, which can be longer than the template's.
    creation = f"create database again oid {directory.name}"
    with pytest.raises(psycopg2.Error, match="Operation not supported"):
        compute.run_sql(creation)
    compute.stop()
    compute.start()
    assert not directory.exists()
    compute.run_sql(creation)


def test_slot_that_is_invalidated_as_idle_gets_no_lease(cluster, start_compute):
    compute = start_compute(wal_level="logical", idle_replication_slot_timeout=1)
    [(slot_lsn,)] = compute.run_sql(
        "select lsn from pg_create_logical_replication_slot('changes', 'pgoutput')"
    )
    query = "select from pg_replication_slots where invalidation_reason = 'idle_timeout'"
    wait_until(lambda: compute.run_sql("checkpoint", query), "the slot is invalidated")
    compute.stop()

    def list_slot_leases():
        leases = cluster.run_json("database", "retention", "db")["leases"]
        return [x for x in leases if postgres.parse_lsn(x["lsn"]) <= postgres.parse_lsn(slot_lsn)]

    # The successor needs no history from before its start, so it must renew none of these.
    previous_leases = list_slot_leases()
    start_compute(wal_level="logical")
    deadline = time.monotonic() + 2 * RENEWAL_INTERVAL_SECONDS
    while time.monotonic() < deadline:
        renewed_leases = [lease for lease in list_slot_leases() if lease not in previous_leases]
        assert not renewed_leases, f"slot_lsn={slot_lsn}"
        time.sleep(0.5)


def test_successor_with_an_oauth_rule_needs_only_its_validator_setting(
    start_compute, scratch_directory
):
    path = scratch_directory / "rules"
    path.write_text("local all all trust\nhost all all all oauth issuer=https://issuer scope=all\n")
    path.chmod(0o644)
    compute = start_compute()
    with pytest.raises(RuntimeError, match="oauth_validator_libraries must be set"):
        start_compute(hba_file=path)
    compute.run_sql("create table item ()")
    # PostgreSQL loads the library only for a connection that matches the rule.
    start_compute(hba_file=path, oauth_validator_libraries="validator").run_sql("drop table item")


def test_default_ring_of_vacuum_yields_to_the_settings_of_the_user(start_compute):
    compute = start_compute()
    assert compute.run_sql("show vacuum_buffer_usage_limit") == [("32MB",)]
    compute.run_sql("alter system set vacuum_buffer_usage_limit = '1MB'")
    assert start_compute().run_sql("show vacuum_buffer_usage_limit") == [("1MB",)]


def test_slot_for_the_feedback_of_a_replica_needs_no_page_images(start_compute):
    primary = start_compute()
    start_compute("--read-only", hot_standby_feedback="on", wal_receiver_status_interval="1s")
    statement = "select from pg_replication_slots where xmin is not null"
    wait_until(lambda: primary.run_sql(statement), "a slot has the horizon", 120)
    primary.stop()
    primary = start_compute()
    assert primary.run_sql(statement)
    assert primary.run_sql("show full_page_writes") == [("off",)]


def test_idle_server_stops_and_keeps_its_statistics(start_compute):
    compute = start_compute("--idle-timeout=10")
    compute.run_sql("create table t as select generate_series(1, 10)")
    assert compute.wait_for_exit() == 0
    assert start_compute().run_sql("select n_tup_ins from pg_stat_user_tables") == [(10,)]
