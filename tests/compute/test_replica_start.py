"""States of the log in which a read replica must start."""

import contextlib
import json
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import postgres
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.compute import Compute

MAX_LEASED_LSN_COUNT = 256
BACKUP_GUARD_NAME = "BACKUP_NEEDS_LATER_CHECKPOINT"
# A later checkpoint would let the replica start after the records under test.
SETTINGS = {"autovacuum": "off", "checkpoint_timeout": "1d"}


@pytest.fixture
def replica(cluster, scratch_directory):
    """Has not been started."""
    with Compute(cluster, "db", scratch_directory / "replica") as compute:
        yield compute


@pytest.fixture
def source(cluster, start_server):
    """A stock server that has been imported as "db"."""
    server = start_server(SETTINGS)
    cluster.run("database", "create", "db", "--shards=2", f"--source={server.conninfo}")
    return server


def append_wal(cluster, source):
    cluster.run("wal", "append", "db", *source.get_wal_options())


def test_replica_starts_with_a_full_quota_of_leases(cluster, source, replica):
    source.run_sql("create table item (id int)")
    script = "insert into item values (1); select pg_current_wal_flush_lsn();\n"
    lsns = source.run_sql(script * MAX_LEASED_LSN_COUNT).split()
    source.run_sql("insert into item values (1); checkpoint")
    append_wal(cluster, source)
    api = HttpClient.connect(cluster)
    for lsn in lsns:
        body = json.dumps({"lsn": lsn, "duration_seconds": 3600})
        assert api.send("POST", "/v1/databases/db/leases", body).status == 200
    replica.start("--read-only")
    assert replica.run_sql("select count(*) from item") == [(len(lsns) + 1,)]


def test_replica_replays_an_in_place_tablespace(create_database, start_compute, replica):
    create_database()
    start_compute(**SETTINGS).run_sql(
        "set allow_in_place_tablespaces = on",
        "create tablespace space location ''",
        "create table item tablespace space as select 1",
    )
    replica.start("--read-only")
    assert replica.run_sql("table item") == [(1,)]


@pytest.mark.parametrize("is_running", [False, True])
def test_replica_replays_a_linked_tablespace(
    cluster, source, replica, scratch_directory, is_running
):
    location = scratch_directory / "space"
    location.mkdir()
    postgres.grant_to_server_user(location)
    source.run_sql("checkpoint")
    if is_running:
        append_wal(cluster, source)
        replica.start("--read-only")
    source.run_sql(
        f"create tablespace space location '{location}';"
        "create table item tablespace space as select 1"
    )
    append_wal(cluster, source)
    if is_running:
        replica.wait_for_server(2)
    else:
        replica.start("--read-only")
    assert replica.run_sql("table item") == [(1,)]


def test_backup_of_a_replica_after_a_linked_tablespace_is_refused_or_starts(
    cluster, start_server, replica, scratch_directory
):
    source = start_server(SETTINGS | {"allow_in_place_tablespaces": "off"})
    cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")
    location = scratch_directory / "space"
    location.mkdir()
    postgres.grant_to_server_user(location)
    source.run_sql(
        f"checkpoint; create tablespace space location '{location}';"
        "create table item tablespace space as select 1"
    )
    append_wal(cluster, source)
    replica.start("--read-only")
    backup_directory = scratch_directory / "backup"
    with pytest.raises(RuntimeError, match=BACKUP_GUARD_NAME):
        replica.run_client("pg_basebackup", "-cfast", "-D", scratch_directory / "refused")
    source.run_sql("checkpoint; insert into item values (2)")
    append_wal(cluster, source)
    wait_until(lambda: len(replica.run_sql("table item")) == 2, "the checkpoint is replayed")
    replica.run_sql("checkpoint")
    wait_until(
        lambda: BACKUP_GUARD_NAME not in os.listdir(replica.mount_point), "backups are permitted"
    )
    replica.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", backup_directory)
    with postgres.PostgresServer(backup_directory) as standby:
        standby.start("--listen_addresses=", ready_message="read-only connections")
        assert standby.run_sql("table item limit 1") == "1"


def test_replica_replays_more_origins_than_the_default_limit(
    create_database, start_compute, replica
):
    create_database()
    has_own_limit = postgres.get_major_version() >= 18
    limit_name = "max_active_replication_origins" if has_own_limit else "max_replication_slots"
    start_compute(**SETTINGS, **{limit_name: 20}).run_sql(
        "select pg_replication_origin_create('source_' || id), "
        "pg_replication_origin_advance('source_' || id, '0/1') from generate_series(1, 11) id"
    )
    replica.start("--read-only")
    assert replica.run_sql("select count(*) from pg_replication_origin") == [(11,)]


def kill_after_overflowed_checkpoint(primary):
    primary.run_sql("create table item (id int)")
    with primary.open_session() as session:
        session.run_sql("begin", *["savepoint s; insert into item values (1)"] * 100)
        primary.run_sql("insert into item values (0)", "checkpoint")
        primary.kill()


def test_replica_starts_before_an_overflowed_snapshot(create_database, start_compute, replica):
    create_database()
    kill_after_overflowed_checkpoint(start_compute(**SETTINGS))
    replica.start("--read-only")
    assert replica.run_sql("table item") == [(0,)]


def test_replica_names_an_overflowed_snapshot_without_an_earlier_checkpoint(
    cluster, start_server, replica
):
    source = start_server(SETTINGS | {"max_prepared_transactions": 1})
    source.run_sql("create table item (id int)")
    source.run_sql(
        "begin;" + "savepoint s; insert into item values (1);" * 100 + "prepare transaction 'p'"
    )
    cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")
    source.run_sql("insert into item values (0); checkpoint")
    append_wal(cluster, source)
    with pytest.raises(RuntimeError, match="over 64 subtransactions"):
        replica.start("--read-only")


def test_replica_has_whole_segments_of_multixacts(create_database, start_compute, replica):
    """A checkpoint can begin between the creation of a page and the record that first uses it."""
    create_database()
    start_compute(**SETTINGS)
    replica.start("--read-only")
    for name in ("offsets", "members"):
        assert len((replica.mount_point / f"pg_multixact/{name}/0000").read_bytes()) == 256 << 10


def test_replica_starts_at_a_checkpoint_within_create_database(cluster, source, replica):
    """A FIFO as the template's relation map blocks the statement after its first record."""
    map_path = source.data_directory / "base/1/pg_filenode.map"
    saved_path = map_path.rename(map_path.with_suffix(".saved"))
    os.mkfifo(map_path)
    postgres.grant_to_server_user(map_path)

    def open_fifo():
        with contextlib.suppress(OSError):  # ENXIO, until the reader has opened it.
            return os.fdopen(os.open(map_path, os.O_WRONLY | os.O_NONBLOCK), "wb")

    with ThreadPoolExecutor() as executor:
        creation = executor.submit(source.run_sql, "create database tenant strategy wal_log")
        with wait_until(open_fifo, "the statement reads the relation map") as fifo:
            source.run_sql("checkpoint")
            fifo.write(saved_path.replace(map_path).read_bytes())
    creation.result()
    append_wal(cluster, source)
    replica.start("--read-only")
    assert replica.run_sql("select 1", database="tenant") == [(1,)]
