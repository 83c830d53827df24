"""Hand-overs between computes, and from a follower."""

import os
import signal
import socket

import psycopg2
import pytest

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.network import FIRST_GROUP_ID


def has_stopped_serving(session):
    try:
        session.run_sql("select 1")
    except psycopg2.DatabaseError as error:
        assert "closed the connection" in str(error)
        return True
    return False


def test_reachable_compute_stops_before_its_successor_serves(create_database, start_compute):
    create_database()
    old_compute = start_compute()
    with old_compute.open_session() as session:
        session.run_sql("create table t as select 1 id", "table t")
        new_compute = start_compute()
        assert has_stopped_serving(session)
    assert old_compute.wait_for_exit() == 1
    assert "has been replaced" in old_compute.read_log()
    assert list(old_compute.mount_point.iterdir()) == []
    assert new_compute.run_sql("update t set id = id + 1 returning id") == [(2,)]


def test_paused_compute_stops_serving_and_does_not_fence_its_successor(
    create_database, start_compute
):
    create_database()
    old_compute = start_compute("--store-timeout=5")
    with old_compute.open_session() as session:
        session.run_sql("create table t as select 1 id", "select 1")
        old_compute.send_signal(signal.SIGSTOP)
        new_compute = start_compute()
        wait_until(lambda: has_stopped_serving(session), "the watchdog ends the server")
    old_compute.send_signal(signal.SIGCONT)
    assert old_compute.wait_for_exit() == 1
    assert new_compute.run_sql("update t set id = id + 1 returning id") == [(2,)]


def test_partitioned_compute_commits_nothing_and_stops_serving(
    network, create_database, start_compute
):
    create_database()
    old_compute = start_compute("--store-timeout=5", group_id=FIRST_GROUP_ID)
    with old_compute.open_session() as writer, old_compute.open_session() as reader:
        writer.run_sql("create table t(id int)", "insert into t values (1)")
        network.drop_packets(f"meta skgid {FIRST_GROUP_ID}")
        new_compute = start_compute()
        with pytest.raises(psycopg2.DatabaseError):
            writer.run_sql("insert into t values (2)")
        wait_until(lambda: has_stopped_serving(reader), "the old server has stopped")
    network.remove_rules()
    assert old_compute.wait_for_exit() == 1
    assert new_compute.run_sql("insert into t values (3)", "table t") == [(1,), (3,)]


def test_replacement_of_a_crashed_server_does_not_fence_a_successor(
    start_cluster, scratch_directory
):
    cluster = start_cluster("--shard-servers=1", "--workers=1", has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    with (
        Compute(cluster, "db", scratch_directory / "old") as old_compute,
        Compute(cluster, "db", scratch_directory / "new") as new_compute,
    ):
        old_compute.start()
        with cluster.hold_at_hook("hold.compute.before_reopen"):
            os.kill(old_compute.get_postmaster_pid(), signal.SIGKILL)
            cluster.wait_for_hook("hold.compute.before_reopen")
            old_compute.send_signal(signal.SIGSTOP)
            os.waitpid(old_compute.process.pid, os.WUNTRACED)
        new_compute.start()
        old_compute.send_signal(signal.SIGCONT)
        wait_until(lambda: old_compute.is_running() != new_compute.is_running(), "one is fenced")
        assert new_compute.run_sql("create table t as select 1", "table t") == [(1,)]
        assert old_compute.wait_for_exit() == 1


def test_compute_that_cannot_mount_fences_nobody(cluster, create_database, start_compute):
    create_database()
    compute = start_compute()
    options = ["--cache-mib=1", f"--owner={postgres.SERVER_USER or os.geteuid()}"]
    for cache_directory, mount_point, message in [
        (compute.cache_directory, compute.directory / "other", "is in use"),
        (compute.directory / "other", compute.mount_point, "is not empty"),
    ]:
        paths = [f"--cache-directory={cache_directory}", f"--mount-point={mount_point}"]
        result = cluster.run("compute", "db", *options, *paths, check=False)
        assert result.returncode == 1 and message in result.stderr.decode()
    assert compute.run_sql("create table t as select 1", "table t") == [(1,)]


def test_compute_with_an_invalid_setting_fences_nobody(create_database, start_compute):
    create_database()
    compute = start_compute()
    with pytest.raises(RuntimeError, match='invalid value for parameter "shared_buffers"'):
        start_compute(shared_buffers="1G")
    assert compute.run_sql("create table t as select 1", "table t") == [(1,)]


@pytest.mark.parametrize("replaces_writer", [False, True])
def test_followed_database_switches_to_a_compute_and_back(
    cluster, start_server, start_compute, scratch_directory, replaces_writer
):
    source = start_server()
    cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")
    follower = cluster.start_command("wal", "follow", "db", f"--source={source.conninfo}")
    source.run_sql("create table t as select 1 id")
    lsn = source.mark_lsn()
    wait_until(
        lambda: postgres.parse_lsn(cluster.show_database("db")["commit_lsn"]) > lsn,
        "the WAL is appended",
    )
    with pytest.raises(RuntimeError, match="--replace-writer"):
        start_compute()
    source.run_sql("insert into t values (2)")
    source.stop()  # Waits until the follower has appended all WAL.
    assert follower.poll() is None
    if not replaces_writer:
        follower.terminate()
        follower.wait()
    compute = start_compute("--replace-writer" if replaces_writer else source.get_move_in_option())
    compute.run_sql("insert into t values (3)")
    compute.stop()

    directory = scratch_directory / "restored"
    commit_lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("restore", "db", f"--lsn={commit_lsn}", f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with postgres.PostgresServer(directory) as restored:
        restored.start()
        assert restored.run_sql("select array_agg(id) from t") == "{1,2,3}"

        # The restored server is on timeline 2.
        follower.kill()
        follower.wait()
        cluster.run("database", "delete", "db")
        backup = restored.take_base_backup(scratch_directory / "backup", "--wal-method=stream")
    cluster.run("database", "create", "db", "--shards=2", f"--from-base-backup={backup}")
    cluster.run("wal", "append", "db", f"--wal-directory={backup / 'pg_wal'}")
    compute = start_compute("--replace-writer")
    assert compute.run_sql("insert into t values (4)", "select sum(id) from t") == [(10,)]


def test_unusable_configuration_does_not_fence(cluster, create_database, scratch_directory):
    create_database()
    with (
        socket.create_server(("127.0.0.1", 0)) as listener,
        Compute(cluster, "db", scratch_directory / "first") as first,
        Compute(cluster, "db", scratch_directory / "second") as second,
    ):
        tcp_settings = {"listen_addresses": "127.0.0.1", "port": listener.getsockname()[1]}
        first.start()
        for settings, message in [
            (tcp_settings, "Address already in use"),
            ({"unix_socket_directories": scratch_directory / "missing"}, "missing directory"),
            ({"superuser_reserved_connections": 200}, "must be less than"),
            ({"shared_preload_libraries": "missing"}, "could not access file"),
        ]:
            with pytest.raises(RuntimeError, match=message):
                second.start(settings=settings)
            first.run_sql("create table t()", "drop table t")
        listener.close()
        second.start(settings=tcp_settings)
        assert first.wait_for_exit() == 1
        first.start(settings=tcp_settings)  # The port is that of its predecessor.
        assert second.wait_for_exit() == 1
