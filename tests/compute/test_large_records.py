"""PostgreSQL's readers of WAL, at and beside records of many megabytes."""

import hashlib
import random
import signal
from contextlib import contextmanager

import psycopg2
import pytest

from tests.compute.test_replica import wait_for_replay
from tests.compute.test_saved_files import CREATE_SLOT, decode_rows
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]

EMIT_MESSAGE = "select pg_logical_emit_message(true, '', repeat('x', {} << 20))"
# The compute then has no earlier page in memory.
EMIT_SMALL_MESSAGES = f"{EMIT_MESSAGE.format(1)} from generate_series(1, 6)"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--shard-servers=2", "--workers=1", "--memory-mib=1024", has_hooks=True)


@contextmanager
def receive_wal(conninfo, directory):
    """Runs pg_receivewal, and enters the context when it has a file."""
    directory.mkdir(exist_ok=True)
    postgres.grant_to_server_user(directory)
    arguments = ["-d", conninfo, "-D", directory, "--no-loop", "--no-sync"]
    with postgres.start_program("pg_receivewal", *arguments) as receiver:
        try:
            wait_until(lambda: list(directory.iterdir()), "the stream starts")
            yield
        finally:
            receiver.send_signal(signal.SIGINT)


def switch_segment(compute):
    """Returns the end of the switch record, and the name of its segment."""
    return compute.run_sql("select lsn::text, pg_walfile_name(lsn) from pg_switch_wal() lsn")[0]


def test_every_reader_passes_an_incompressible_record_of_100_mb(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    content = random.Random(1).randbytes(100_000_000)
    content_path = scratch_directory / "content"
    content_path.write_bytes(content)
    compute = start_compute(wal_level="logical")
    compute.run_sql(CREATE_SLOT.format("s", False))
    standby_directory, archive = scratch_directory / "standby", scratch_directory / "archive"
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", standby_directory)
    conninfo = format_conninfo(start_wal_server())
    replica = start_compute("--read-only")
    with receive_wal(conninfo, archive):
        compute.run_sql(
            f"select pg_logical_emit_message(true, 'large', pg_read_binary_file('{content_path}'))",
            "create table t as select 7",
        )
        end_lsn, last_name = switch_segment(compute)
        wait_until((archive / last_name).exists, "the last segment is complete")
    first_name = min(path.name for path in archive.iterdir())
    arguments = ["-p", archive, "--stats", "-e", end_lsn, first_name, last_name]
    assert " 1000000" in postgres.run_program("pg_waldump", *arguments)[0]
    wait_for_replay(compute, replica)
    assert replica.run_sql("table t") == [(7,)]
    assert replica.read_metric("replacements_total") == 0
    replica.stop()
    assert start_compute("--read-only").run_sql("table t") == [(7,)]
    (standby_directory / "standby.signal").touch()
    with PostgresServer(standby_directory) as standby:
        options = [f"--primary_conninfo={conninfo}", "--listen_addresses=", "--fsync=off"]
        standby.start(*options, ready_message="ready to accept read-only")
        query = "select to_regclass('t') is not null"
        wait_until(lambda: standby.run_sql(query) == "t", "the standby has the table")
    assert start_compute().run_sql(
        f"select md5(substr(data, length(data) - {len(content) - 1})) "
        "from pg_logical_slot_get_binary_changes('s', null, null) where length(data) > 1000000"
    ) == [(hashlib.md5(content).hexdigest(),)]


def test_segment_with_a_record_of_3_mib_is_readable(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    compute.run_sql(CREATE_SLOT.format("s", False), EMIT_SMALL_MESSAGES, EMIT_MESSAGE.format(3))
    compute.run_sql("create table t as select 1 id")
    end_lsn, name = switch_segment(compute)
    assert decode_rows(compute) == ["id[integer]:1"]
    copy_path = compute.directory / name
    copy_path.write_bytes((compute.mount_point / "pg_wal" / name).read_bytes())
    assert "SWITCH" in postgres.run_program("pg_waldump", "-e", end_lsn, copy_path)[0]


@pytest.mark.parametrize("has_raw_wal", [True, False])
def test_slot_and_prepared_transactions_beside_a_large_record(
    cluster, create_database, start_compute, has_raw_wal
):
    if not has_raw_wal:
        cluster.activate_hook("defect.log.omit_raw_wal")  # As release 0.3.0 did.
    create_database()
    compute = start_compute(wal_level="logical", max_prepared_transactions=2)
    prepare = "begin; insert into t values ({0}); prepare transaction '{0}'"
    compute.run_sql("create table t(id int)")
    compute.run_sql(prepare.format(1), EMIT_MESSAGE.format(20), prepare.format(2))
    compute.run_sql(EMIT_SMALL_MESSAGES, "commit prepared '1'", "commit prepared '2'")
    compute.run_sql(CREATE_SLOT.format("s", False), "insert into t values (3)")
    compute.stop()
    compute = start_compute()
    assert decode_rows(compute) == ["id[integer]:3"]
    assert compute.run_sql("select sum(id) from t") == [(6,)]


def test_record_without_raw_wal_is_an_error(cluster, create_database, start_compute):
    cluster.activate_hook("defect.log.omit_raw_wal")  # As release 0.3.0 did.
    create_database()
    primary = start_compute(wal_level="logical")
    replica = start_compute("--read-only")
    primary.run_sql(CREATE_SLOT.format("s", False), EMIT_MESSAGE.format(20), EMIT_SMALL_MESSAGES)
    wait_until(lambda: "run CHECKPOINT" in replica.read_log(), "the replica needs a checkpoint")
    _, name = switch_segment(primary)
    with pytest.raises(OSError, match="Input/output error"):
        (primary.mount_point / "pg_wal" / name).read_bytes()
    with pytest.raises(psycopg2.Error, match=r"invalid record length|Input/output error"):
        decode_rows(primary)
    primary.run_sql("create table t as select 7", "checkpoint")
    replica.wait_for_server(2)
    assert replica.run_sql("table t") == [(7,)]
