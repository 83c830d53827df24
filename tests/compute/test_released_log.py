"""Clients that start in a WAL segment whose beginning has left the retention window."""

from contextlib import closing
from itertools import pairwise

import psycopg2.extras
import pytest

from tests.compute.test_saved_files import CREATE_SLOT, decode_rows
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

__all__ = ["password_path", "start_wal_server"]

SEGMENT_MIB = 256


@pytest.fixture
def cluster(start_cluster):
    options = ["--shard-servers=2", "--workers=1", "--memory-mib=1024"]
    return start_cluster(*options, "--controller-options=collection-interval=1", has_hooks=True)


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
    return compute


def wait_for_archive(cluster, compute):
    """Returns the start of the current segment, the last object before it, and its first object."""
    lsn = parse_lsn(compute.run_sql("select pg_current_wal_flush_lsn()")[0][0])
    segment_lsn = lsn - lsn % (SEGMENT_MIB << 20)

    def find_objects():
        paths = sorted(cluster.directory.glob("objects/databases/*/log/*/0" + "?" * 49))
        for previous_path, path in pairwise(paths):
            if int(path.name[-16:], 16) > segment_lsn:
                return previous_path, path
        return None

    return segment_lsn, *wait_until(find_objects, "the segment's start is archived")


def test_new_slot_decodes_before_and_after_a_replacement(cluster, compute, start_compute):
    cluster.activate_hook("defect.retention.release_within_segment")  # As release 0.2.1 did.
    _, _, archive_object = wait_for_archive(cluster, compute)
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(lambda: not archive_object.exists(), "the segment's start is released", 180)
    compute.run_sql(CREATE_SLOT.format("s", False), "create table t as select 1 id")
    emit_messages(compute, 60)  # Evicts the page of restart_lsn from the compute's memory.
    assert decode_rows(compute, "peek") == ["id[integer]:1"]
    assert decode_rows(start_compute()) == ["id[integer]:1"]


def test_wal_server_sends_the_current_segment(cluster, compute, start_wal_server):
    lsn = parse_lsn(compute.run_sql("select pg_current_wal_flush_lsn()")[0][0])
    segment_lsn, earlier_object, segment_object = wait_for_archive(cluster, compute)
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(
        lambda: (
            parse_lsn(cluster.show_database("db")["retention_lsn"]) >= lsn
            and not earlier_object.exists()
        ),
        "the earlier segments are released",
        180,
    )
    connection = psycopg2.connect(
        format_conninfo(start_wal_server()),
        connection_factory=psycopg2.extras.PhysicalReplicationConnection,
    )
    with closing(connection):
        cursor = connection.cursor()
        cursor.start_replication(start_lsn=segment_lsn)
        assert wait_until(cursor.read_message, "the first WAL arrives").data_start == segment_lsn
    assert segment_object.exists()
