"""A client of `wal serve` can tell the histories of related databases apart."""

import contextlib
import json
import shutil
import signal
from contextlib import ExitStack

import psycopg2
import pytest
from psycopg2.extras import PhysicalReplicationConnection

from tests.compute.test_recovery_from_archive import (
    erase_all_disks,
    recover_database,
    write_until_all_nodes_are_killed,
)
from tests.compute.test_wal_serve import format_conninfo, password_path, run_replication_command
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, insert_note, promote_server, wait_for_replay
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.compute import Compute, Session
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer
from tests.support.sdk_driver import SdkDriver

__all__ = ["password_path", "sources"]

SEGMENT_SIZE = 1 << 20


@pytest.fixture
def serve_wal(cluster, password_path):
    """Returns a function that serves a database, and returns the port."""
    with ExitStack() as stack:

        def start(name):
            options = ["--port=0", f"--password-file={password_path}"]
            process = stack.enter_context(cluster.start_command("wal", "serve", name, *options))
            stack.callback(process.terminate)
            return json.loads(process.stdout.buffer.read1())["port"]

        yield start


def read_timeline(compute):
    return compute.run_sql("SELECT timeline_id FROM pg_control_checkpoint()")[0][0]


def read_history(port, timeline):
    content = run_replication_command(port, f"TIMELINE_HISTORY {timeline}")[0][1]
    return [line.split()[:2] for line in content.splitlines() if not line.startswith("#")]


def test_each_branch_writes_on_its_own_timeline(
    cluster, create_database, start_compute, serve_wal, scratch_directory
):
    create_database()
    start_compute().run_sql("CREATE TABLE item AS SELECT 1 AS id")
    timelines = {"db": 1}
    for name, parent_name in [("first", "db"), ("second", "db"), ("nested", "first")]:
        cluster.run("database", "branch", name, f"--from={parent_name}")
        branch_lsn = cluster.show_database(name)["branch"]["lsn"]
        with Compute(cluster, name, scratch_directory / name) as compute:
            compute.start()
            timelines[name] = read_timeline(compute)
            compute.kill()
            compute.start()
            assert read_timeline(compute) == timelines[name]
        port = serve_wal(name)
        assert read_history(port, timelines[name]) == [[str(timelines[parent_name]), branch_lsn]]
        with pytest.raises(psycopg2.NotSupportedError, match="needs a new base backup"):
            command = f"START_REPLICATION {branch_lsn} TIMELINE {timelines[parent_name]}"
            run_replication_command(port, command)
    assert len(set(timelines.values())) == len(timelines)


def test_standby_replica_and_restore_work_on_the_timeline_of_a_branch(
    cluster, create_database, serve_wal, scratch_directory
):
    create_database()
    cluster.run("database", "branch", "test", "--from=db")
    query = "SELECT sum(id) FROM item"
    with (
        Compute(cluster, "test", scratch_directory / "primary") as primary,
        Compute(cluster, "test", scratch_directory / "replica") as replica,
    ):
        primary.start()
        primary.run_sql("CREATE TABLE item AS SELECT 1 AS id")
        replica.start("--read-only")
        directory = scratch_directory / "standby"
        primary.run_client("pg_basebackup", "-cfast", "--no-sync", "-Xnone", "-D", directory)
        (directory / "standby.signal").touch()
        with PostgresServer(directory) as standby:
            conninfo = format_conninfo(serve_wal("test"))
            options = [f"--primary_conninfo={conninfo}", "--listen_addresses=", "--fsync=off"]
            standby.start(*options, ready_message="ready to accept read-only")
            primary.kill()
            primary.start()
            primary.run_sql("INSERT INTO item VALUES (2)")
            wait_until(lambda: standby.run_sql(query) == "3", "the standby has id=2")
        wait_until(lambda: replica.run_sql(query) == [(3,)], "the replica has id=2")
    cluster.run("restore", "test", f"--output-directory={scratch_directory}/restored")
    postgres.grant_to_server_user(scratch_directory / "restored")
    with PostgresServer(scratch_directory / "restored") as restored:
        restored.start("--listen_addresses=")
        assert restored.run_sql(query) == "3"
    cluster.verify_database("test")


def test_database_recovered_from_its_archive_is_a_copy(cluster, create_database, start_compute):
    create_database()
    write_until_all_nodes_are_killed(cluster, start_compute(), 1)
    erase_all_disks(cluster)
    recover_database(cluster)
    compute = start_compute()
    assert read_timeline(compute) > 2
    assert compute.run_sql("SHOW max_logical_replication_workers") == [("0",)]


@open_bug("bug-root-database-shares-timeline")
def test_two_copies_of_a_cluster_give_a_branch_different_timelines(
    start_cluster, scratch_directory
):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512")
    cluster.run("database", "create", "db", "--shards=1", "--initdb", "--", "--auth=trust")
    cluster.run("database", "branch", "test", "--from=db")
    cluster.stop()
    for name in ("data", "objects"):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
    timelines = []
    for index in range(2):
        if index == 1:
            for name in ("data", "objects"):
                shutil.rmtree(cluster.directory / name)
                (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
        cluster.start()
        with Compute(cluster, "test", scratch_directory / f"compute_{index}") as compute:
            compute.start()
            timelines.append(read_timeline(compute))
            compute.stop()
        cluster.stop()
    check_promise(timelines[0] != timelines[1], f"two histories have timeline={timelines[0]}")


def test_failover_leaves_the_timeline_of_the_source(sources, serve_wal, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        follower.terminate()
    switch_lsn = sources.get_commit_lsn()
    source_lsn = insert_note(primary, "lost")
    primary.crash()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        compute.start("--replace-writer")
        timeline = read_timeline(compute)
        assert timeline > 2
        compute.kill()
        compute.start()
        assert read_timeline(compute) == timeline
    port = serve_wal(DATABASE_NAME)
    assert read_history(port, timeline) == [["1", switch_lsn]]
    with pytest.raises(psycopg2.NotSupportedError, match="needs a new base backup"):
        run_replication_command(port, f"START_REPLICATION {source_lsn} TIMELINE 1")


@pytest.mark.parametrize("writer", ["follower", "command", "library"])
def test_first_compute_of_an_import_leaves_the_timeline_of_the_source(
    sources, serve_wal, scratch_directory, writer
):
    primary = sources.start_primary()
    sources.import_server(primary)
    lsn = insert_note(primary, "appended")
    if writer == "follower":
        with sources.start_follower(primary) as follower:
            sources.wait_for_log(follower, lsn)
            primary.stop()
            follower.terminate()
        primary.start()
    elif writer == "command":
        sources.append_wal(primary.wal_directory, f"--until-lsn={lsn}")
    else:
        start_lsn = postgres.parse_lsn(sources.get_commit_lsn()) // SEGMENT_SIZE * SEGMENT_SIZE
        first_name = f"{1:08X}{start_lsn // SEGMENT_SIZE:016X}"
        paths = sorted(path for path in primary.wal_directory.glob("0*") if not path.suffix)
        content = b"".join(path.read_bytes() for path in paths if path.name >= first_name)
        with SdkDriver(sources.cluster, DATABASE_NAME) as driver:
            driver.run_command("open_writer")
            driver.append_bytes(content, postgres.parse_lsn(lsn))
    source_lsn = insert_note(primary, "only on the source")
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="follows a source"):
            compute.start()
        compute.start("--replace-writer")
        timeline = read_timeline(compute)
        assert timeline > 2
        compute.kill()
        compute.start()
        assert read_timeline(compute) == timeline
    port = serve_wal(DATABASE_NAME)
    with pytest.raises(psycopg2.NotSupportedError, match="needs a new base backup"):
        run_replication_command(port, f"START_REPLICATION {source_lsn} TIMELINE 1")


def test_wal_of_a_lost_parent_is_an_error(
    cluster, create_database, start_compute, serve_wal, scratch_directory
):
    create_database()
    compute = start_compute()
    compute.run_sql("CREATE TABLE event (note text)")
    cluster.run("database", "branch", "idle", "--from=db")  # Every shard publishes layers.
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Saves a backup.
    write_until_all_nodes_are_killed(cluster, compute, 1)
    erase_all_disks(cluster)
    recover_database(cluster)
    lsn = postgres.format_lsn(postgres.parse_lsn(cluster.show_database("db")["branch"]["lsn"]) - 8)
    conninfo = format_conninfo(serve_wal("db"))
    session = psycopg2.connect(conninfo, connection_factory=PhysicalReplicationConnection)
    with contextlib.closing(session), pytest.raises(psycopg2.Error, match="parent .* is lost"):
        cursor = session.cursor()
        cursor.start_replication_expert(f"START_REPLICATION {lsn}")
        wait_until(cursor.read_message, "the stream has WAL or an error")


def test_history_is_true_or_refused_to_a_standby(sources, serve_wal):
    server = sources.start_primary()
    backup_directory = sources.take_backup(server)
    expected_history = []
    for timeline in (2, 3, 4):
        standby = sources.start_standby(backup_directory, server)
        wait_for_replay(standby, insert_note(server, str(timeline)))
        server.stop()
        promote_server(standby)
        server = standby
        if timeline == 2:
            sources.import_server(server)
        else:
            history_file = server.wal_directory / f"{timeline:08X}.history"
            expected_history.append(history_file.read_text().splitlines()[-1].split()[:2])
        with sources.start_follower(server) as follower:
            sources.wait_for_log(follower, insert_note(server, "promoted"))
            follower.terminate()
    port = serve_wal(DATABASE_NAME)
    assert read_history(port, 4) == expected_history
    assert read_history(port, 3) == expected_history[:1]
    with pytest.raises(psycopg2.Error, match="has no switch to timeline=2"):
        read_history(port, 2)
    # pg_receivewal starts with these commands, and needs a file for the timeline that it streams.
    with contextlib.closing(
        Session(format_conninfo(port, "replication=true")).connection
    ) as client:
        client.cursor().execute("SHOW wal_segment_size")
        client.cursor().execute("TIMELINE_HISTORY 2")


def test_received_segment_of_a_branch_starts_with_the_wal_of_its_ancestors(sources, serve_wal):
    primary = sources.start_primary()
    sources.import_server(primary)
    source_options = [f"--source={primary.conninfo}", f"--slot=pagestore_{DATABASE_NAME}"]
    for name, next_name in [
        (DATABASE_NAME, "child"),
        ("child", "grandchild"),
        ("grandchild", "last"),
    ]:
        lsn = postgres.parse_lsn(insert_note(primary, name))
        options = [*source_options, f"--database-id={sources.cluster.show_database(name)['id']}"]
        with sources.cluster.start_command("wal", "follow", name, *options) as follower:
            wait_until(
                lambda name=name, lsn=lsn: (
                    postgres.parse_lsn(sources.cluster.show_database(name)["commit_lsn"]) >= lsn
                ),
                f"{name} reaches lsn={lsn}",
            )
            follower.terminate()
        sources.cluster.run("database", "branch", next_name, f"--from={name}")
    archive = sources.create_directory()
    options = [
        "-d",
        format_conninfo(serve_wal("last")),
        "-D",
        archive,
        "--no-loop",
        "--synchronous",
    ]
    receiver = sources.start_program("pg_receivewal", *options)
    segment_name = primary.run_sql(f"SELECT pg_walfile_name('{postgres.format_lsn(lsn)}')")
    expected_bytes = (primary.wal_directory / segment_name).read_bytes()[: lsn % (1 << 20)]
    path = archive / f"{segment_name}.partial"

    def has_segment():
        assert receiver.poll() is None
        return path.exists() and path.read_bytes().startswith(expected_bytes)

    wait_until(has_segment, f"{path} has the source's bytes")
    receiver.send_signal(signal.SIGINT)
