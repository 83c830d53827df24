"""Clients that start in a WAL segment whose beginning the log has released."""

from contextlib import closing

import psycopg2.extras
import pytest

from tests.compute.test_saved_files import CREATE_SLOT, decode_rows
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn

__all__ = ["password_path", "start_wal_server"]

SEGMENT_MIB = 256


@pytest.fixture
def cluster(start_cluster):
    options = ["--shard-servers=2", "--workers=1", "--memory-mib=1024"]
    return start_cluster(*options, "--controller-options=collection-interval=1")


def emit_messages(compute, message_count):
    """Each has 96,000 bytes."""
    content = "select string_agg(md5(random()::text), '') from generate_series(1, 3000)"
    compute.run_sql(
        f"select pg_logical_emit_message(true, '', ({content})) "
        f"from generate_series(1, {message_count})"
    )


@pytest.fixture
def compute(cluster, create_database, start_compute):
    create_database(f"--wal-segsize={SEGMENT_MIB}")
    compute = start_compute(wal_level="logical")
    emit_messages(compute, 900)

    def list_archive_objects():
        return sorted(cluster.directory.glob("objects/databases/*/log/*/*"))

    wait_until(lambda: len(list_archive_objects()) >= 3, "the segment's start is archived")
    archive_object = list_archive_objects()[1]
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(lambda: not archive_object.exists(), "the segment's start is released", 180)
    return compute


def test_new_slot_decodes_before_and_after_a_replacement(compute, start_compute):
    compute.run_sql(CREATE_SLOT.format("s", False), "create table t as select 1 id")
    emit_messages(compute, 60)  # Evicts the page of restart_lsn from the compute's memory.
    assert decode_rows(compute, "peek") == ["id[integer]:1"]
    assert decode_rows(start_compute()) == ["id[integer]:1"]


@open_bug("bug-wal-serve-lacks-segment-start")
def test_wal_server_sends_the_current_segment(compute, start_wal_server):
    lsn = parse_lsn(compute.run_sql("select pg_current_wal_flush_lsn()")[0][0])
    connection = psycopg2.connect(
        format_conninfo(start_wal_server()),
        connection_factory=psycopg2.extras.PhysicalReplicationConnection,
    )
    with closing(connection):
        cursor = connection.cursor()
        cursor.start_replication(start_lsn=lsn - lsn % (SEGMENT_MIB << 20))
        try:
            wait_until(cursor.read_message, "the first WAL arrives")
        except psycopg2.Error as error:
            check_promise("lsn=" not in str(error), str(error))
            raise
