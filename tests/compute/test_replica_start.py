"""States of the log in which a read replica must start."""

import contextlib
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from tests.support import postgres
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug

MAX_LEASED_LSN_COUNT = 256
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


def check_replica_starts(replica, known_error):
    """Only a failure whose log contains known_error counts as the broken promise."""
    try:
        replica.start("--read-only")
    except RuntimeError as error:
        check_promise(known_error not in str(error), f"the replica has not started: {known_error}")
        raise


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


@open_bug("bug-replica-cannot-replay-tablespace")
def test_replica_replays_an_in_place_tablespace(create_database, start_compute, replica):
    create_database()
    start_compute(**SETTINGS).run_sql(
        "set allow_in_place_tablespaces = on",
        "create tablespace space location ''",
        "create table item tablespace space as select 1",
    )
    check_replica_starts(replica, "unexpected directory entry")
    assert replica.run_sql("table item") == [(1,)]


@open_bug("bug-replica-cannot-replay-tablespace")
def test_replica_replays_a_linked_tablespace(cluster, source, replica, scratch_directory):
    location = scratch_directory / "space"
    location.mkdir()
    postgres.grant_to_server_user(location)
    source.run_sql(
        f"checkpoint; create tablespace space location '{location}';"
        "create table item tablespace space as select 1"
    )
    append_wal(cluster, source)
    check_replica_starts(replica, "could not create symbolic link")
    assert replica.run_sql("table item") == [(1,)]


@open_bug("bug-replica-lacks-origin-slots")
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
    check_replica_starts(replica, "could not find free replication state slot")
    assert replica.run_sql("select count(*) from pg_replication_origin") == [(11,)]


@open_bug("bug-replica-start-hangs-after-overflow")
def test_replica_starts_or_fails_after_an_overflowed_snapshot(
    create_database, start_compute, replica
):
    create_database()
    primary = start_compute(**SETTINGS)
    primary.run_sql("create table item (id int)")
    with primary.open_session() as session:
        session.run_sql("begin", *["savepoint s; insert into item values (1)"] * 100)
        primary.run_sql("insert into item values (0)", "checkpoint")
        primary.kill()
    with ThreadPoolExecutor() as executor:
        start = executor.submit(replica.start, "--read-only")
        if is_pending := bool(wait([start], timeout=15).not_done):
            replica.send_signal(signal.SIGKILL)
    check_promise(not is_pending, "the replica has neither started nor failed after 15 s")
    if start.exception():
        assert "subtransaction" in str(start.exception())
    else:
        assert replica.run_sql("table item") == [(0,)]


@open_bug("bug-replica-start-within-create-database")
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
    check_replica_starts(replica, "pg_filenode.map")
    assert replica.run_sql("select 1", database="tenant") == [(1,)]
