"""The leases with which `wal serve` retains the WAL that its clients need, and no more."""

import contextlib

import psycopg2.extras
import pytest

from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

__all__ = ["password_path", "start_wal_server"]

SEGMENT_SIZE = 16 << 20
RENEWAL_TIMEOUT_SECONDS = 20  # A lease is renewed every 15 s.


@pytest.fixture
def cluster(start_cluster):
    options = ["--controllers=1", "--shard-servers=1", "--workers=1"]
    return start_cluster(*options, "--controller-options=collection-interval=0.5")


def list_leased_lsns(cluster, holder, database_name="db"):
    leases = cluster.run_json("database", "retention", database_name)["leases"]
    return [parse_lsn(lease["lsn"]) for lease in leases if lease["holder"] == holder]


@contextlib.contextmanager
def receive_wal(port, directory):
    """Runs pg_receivewal without --synchronous or a slot, as the manual does."""
    directory.mkdir()
    postgres.grant_to_server_user(directory)
    options = ["-d", format_conninfo(port), "-D", directory, "--no-loop", "--status-interval=1"]
    with postgres.start_program("pg_receivewal", *options) as receiver:
        try:
            wait_until(lambda: list(directory.iterdir()), "the stream starts")
            yield
            assert receiver.poll() is None
        finally:
            receiver.kill()


def test_client_in_the_segment_of_the_retention_lsn_gets_a_lease(
    cluster, start_server, start_wal_server, scratch_directory
):
    source = start_server()
    options = ["--shards=1", "--retention=0", f"--source={source.conninfo}"]
    cluster.run("database", "create", "db", *options)
    source.run_sql("create table item as select generate_series(1, 1000)")
    cluster.run("wal", "append", "db", *source.get_wal_options())
    commit_lsn = parse_lsn(cluster.show_database("db")["commit_lsn"])
    segment_lsn = commit_lsn - commit_lsn % SEGMENT_SIZE
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) > segment_lsn,
        "the retention LSN is within the last segment",
        120,
    )
    with receive_wal(start_wal_server(), scratch_directory / "archive"):
        wait_until(lambda: list_leased_lsns(cluster, "wal-serve"), "a lease exists", 10)


def test_lease_follows_a_client_that_reports_no_flushed_lsn(
    cluster, create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    compute = start_compute()
    switch_segment = ["select pg_switch_wal()", "select pg_logical_emit_message(true, '', '')"]
    compute.run_sql(*switch_segment)
    archive = scratch_directory / "archive"
    with receive_wal(start_wal_server(), archive):
        [first_lsn] = wait_until(lambda: list_leased_lsns(cluster, "wal-serve"), "a lease exists")
        compute.run_sql(*switch_segment * 3)
        wait_until(lambda: len(list(archive.glob("?" * 24))) >= 3, "3 segments are complete")
        wait_until(
            lambda: max(list_leased_lsns(cluster, "wal-serve")) > first_lsn,
            "the lease has left the first segment",
            RENEWAL_TIMEOUT_SECONDS,
        )


def test_client_of_a_branch_gets_a_lease_of_the_inherited_wal(
    cluster, start_server, start_wal_server
):
    source = start_server()
    cluster.run("database", "create", "parent", "--shards=1", f"--source={source.conninfo}")
    source.run_sql("create table item as select generate_series(1, 1000)")
    cluster.run("wal", "append", "parent", *source.get_wal_options())
    branch_lsn = parse_lsn(cluster.show_database("parent")["commit_lsn"])
    cluster.run("database", "branch", "db", "--from=parent")
    segment_lsn = branch_lsn - branch_lsn % SEGMENT_SIZE
    connection = psycopg2.connect(
        format_conninfo(start_wal_server()),
        connection_factory=psycopg2.extras.PhysicalReplicationConnection,
    )
    with contextlib.closing(connection):
        connection.cursor().start_replication(start_lsn=segment_lsn)
        wait_until(
            lambda: list_leased_lsns(cluster, "wal-serve", "parent") == [segment_lsn],
            "the parent has a lease",
        )
