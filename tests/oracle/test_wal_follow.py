"""wal follow against a live server."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.admin_api import create_token
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService
from tests.support.postgres import PostgresServer, get_major_version

SYNCHRONOUS = "ALTER SYSTEM SET synchronous_standby_names = 'pagestore'; SELECT pg_reload_conf()"
INSERTION = "INSERT INTO items SELECT generate_series(1, 20000);"


@pytest.fixture
def server(start_server):
    server = start_server({}, ["--wal-segsize=1"])
    server.run_sql("CREATE TABLE items (id int)")
    return server


@pytest.fixture
def database(server, create_database):
    return create_database(Recording.start(server), 4, 7)


@pytest.fixture
def start_follower(database):
    def start(conninfo, *options):
        arguments = [database.name, f"--source={conninfo}", *options]
        return database.cluster.start_command("wal", "follow", *arguments)

    return start


def wait_for_lsn(database, follower, lsn):
    def has_arrived():
        assert follower.poll() is None, follower.stderr.read()
        return database.get_commit_lsn() > lsn

    wait_until(has_arrived, f"the log contains lsn={postgres.format_lsn(lsn)}")


def read_failure(follower):
    errors = follower.communicate(timeout=postgres.TIMEOUT_SECONDS)[1]
    assert follower.returncode == 1
    return errors


def make_synchronous(server):
    server.run_sql(SYNCHRONOUS)
    query = "SELECT sync_state FROM pg_stat_replication"
    wait_until(lambda: server.run_sql(query) == "sync", "the standby is synchronous")


def commit_and_check(server, database):
    """A commit that has returned must be in the log."""
    script = f"BEGIN; {INSERTION} SELECT pg_current_wal_insert_lsn(); COMMIT"
    lsn = postgres.parse_lsn(server.run_sql(script))
    assert database.get_commit_lsn() > lsn


def start_blocked_commit(server, database, executor):
    commit = executor.submit(commit_and_check, server, database)
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    wait_until(lambda: commit.done() or server.run_sql(query) == "1", "a commit waits")
    assert not commit.done()
    return commit


def test_synchronous_standby_survives_restarts_of_both_sides(server, database, start_follower):
    follower = start_follower(server.conninfo)
    make_synchronous(server)
    commit_and_check(server, database)

    for stop_server in (server.stop, server.crash):
        stop_server()
        server.start()
        commit_and_check(server, database)

    with ThreadPoolExecutor() as executor:
        follower.kill()
        commit = start_blocked_commit(server, database, executor)
        follower = start_follower(server.conninfo)
        commit.result()

        database.cluster.kill_all_nodes()
        commit = start_blocked_commit(server, database, executor)
        database.cluster.start()
        commit.result()

    database.split_shard()
    commit_and_check(server, database)
    lsn = server.mark_lsn()
    wait_for_lsn(database, follower, lsn)
    follower.send_signal(signal.SIGTERM)
    assert follower.wait(postgres.TIMEOUT_SECONDS) == 0
    database.compare_with_recovery(lsn)


def test_follower_with_the_database_id_starts_without_etcd(server, database, start_follower):
    cluster = database.cluster
    id_option = f"--database-id={cluster.show_database(database.name)['id']}"
    cluster.kill_node("etcd-1")
    try:
        start_follower(server.conninfo, id_option)
        make_synchronous(server)
        script = f"BEGIN; {INSERTION} SELECT pg_current_wal_insert_lsn(); COMMIT"
        lsn = postgres.parse_lsn(server.run_sql(script))
        commit_lsn = cluster.show_database(database.name, id_option)["commit_lsn"]
        assert postgres.parse_lsn(commit_lsn) > lsn
    finally:
        cluster.start_node("etcd-1")


def test_slot_keeps_wal_while_the_follower_is_stopped(server, database, start_follower):
    def write_and_remove_segments():
        server.run_sql(f"{INSERTION} SELECT pg_switch_wal(); CHECKPOINT;" * 3)
        return server.mark_lsn()

    follower = start_follower(server.conninfo)
    wait_for_lsn(database, follower, server.mark_lsn())
    follower.kill()
    server.run_sql("ALTER SYSTEM SET wal_keep_size = 0; SELECT pg_reload_conf()")
    lsn = write_and_remove_segments()
    follower = start_follower(server.conninfo)
    wait_for_lsn(database, follower, lsn)
    database.verify(lsn)

    follower.kill()
    wait_until(
        lambda: server.run_sql("SELECT active FROM pg_replication_slots") == "f", "the slot is free"
    )
    server.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
    write_and_remove_segments()
    assert "has already been removed" in read_failure(start_follower(server.conninfo))


def test_follows_a_standby_through_its_promotion(
    server, database, start_follower, scratch_directory
):
    backup_directory = database.recording.backup_directory
    with PostgresServer.copy_from(backup_directory, scratch_directory / "standby") as standby:
        standby.add_settings({"primary_conninfo": server.conninfo})
        (standby.data_directory / "standby.signal").touch()
        standby.start(ready_message="ready to accept read-only connections")
        follower = start_follower(standby.conninfo)
        server.run_sql(INSERTION)
        wait_for_lsn(database, follower, server.mark_lsn())
        standby.run_sql(
            f"SELECT pg_promote(); {INSERTION} DELETE FROM items WHERE id > 100; VACUUM"
        )
        lsn = standby.mark_lsn()
        wait_for_lsn(database, follower, lsn)
    follower.kill()
    database.recording = Recording(backup_directory, standby.wal_directory)
    database.compare_with_recovery(lsn)
    assert "diverged history" in read_failure(start_follower(server.conninfo))


def test_copy_of_the_server_with_other_records_is_refused(
    server, database, start_follower, scratch_directory
):
    server.stop()
    with PostgresServer.copy_from(server.data_directory, scratch_directory / "copy") as copy:
        server.start()
        server.run_sql("INSERT INTO items VALUES (1)")
        database.append()
        copy.start()
        copy.run_sql(INSERTION)
        assert "diverged history" in read_failure(start_follower(copy.conninfo))


def test_another_writer_stops_the_follower(server, database, start_follower):
    follower = start_follower(server.conninfo)
    wait_for_lsn(database, follower, server.mark_lsn())
    follower.send_signal(signal.SIGSTOP)
    server.run_sql(INSERTION)
    assert database.append(server.mark_lsn())["record_count"] > 0
    follower.send_signal(signal.SIGCONT)
    assert "fenced" in read_failure(follower)


def test_wrong_sources_do_not_fence_the_follower(
    server, database, start_follower, start_server, scratch_directory
):
    def expect_running_follower():
        server.run_sql("INSERT INTO items VALUES (1)")
        wait_for_lsn(database, follower, server.mark_lsn())

    def expect_refusal(cause, conninfo, *options):
        assert cause in read_failure(start_follower(conninfo, "--startup-timeout=0", *options))
        expect_running_follower()

    server.run_sql("CREATE ROLE application LOGIN")
    server.stop()
    with PostgresServer.copy_from(server.data_directory, scratch_directory / "copy") as copy:
        server.start()
        follower = start_follower(server.conninfo)
        expect_running_follower()
        expect_refusal("No such file or directory", f"host={scratch_directory}")
        expect_refusal("another cluster", start_server().conninfo)
        role_cause = "replication role" if get_major_version() == 15 else "REPLICATION attribute"
        expect_refusal(role_cause, f"{server.conninfo} user=application")
        expect_refusal("is active for PID", server.conninfo)

        copy.start()
        expect_refusal("diverged history", copy.conninfo)  # It ends before the log.
        copy.run_sql(INSERTION * 2)
        expect_refusal("diverged history", copy.conninfo)  # It has other records.
        with pytest.raises(RuntimeError, match="diverged history"):
            database.append(wal_directory=copy.wal_directory)
        copy.run_sql("ALTER SYSTEM SET wal_keep_size = 0; SELECT pg_reload_conf()")
        copy.run_sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots")
        copy.run_sql(f"{INSERTION} SELECT pg_switch_wal(); CHECKPOINT;" * 3)
        expect_refusal("has already been removed", copy.conninfo, "--no-slot")

    # These files end before the log.
    old_directory = scratch_directory / "old_wal"
    old_lsn = server.mark_lsn()
    shutil.copytree(server.wal_directory, old_directory)
    expect_running_follower()
    assert database.append(old_lsn, old_directory)["record_count"] == 0
    with pytest.raises(RuntimeError, match="is not proven"):
        database.append(wal_directory=old_directory)
    expect_running_follower()


def test_database_without_a_base_backup_starts_at_the_current_segment(server, cluster):
    cluster.run("database", "create", "empty", "--shards=2")
    cluster.start_command("wal", "follow", "empty", f"--source={server.conninfo}", "--no-slot")
    make_synchronous(server)
    path = server.run_sql(f"{INSERTION} SELECT pg_relation_filepath('items')")
    lsn = cluster.show_database("empty")["commit_lsn"]
    key = [f"--relation={path.replace('base', '1663')}", "--fork=main", "--block=0"]
    page = cluster.run("page", "get", "empty", *key, f"--lsn={lsn}").stdout
    assert int.from_bytes(page[-8:-4], "little") == 1
    assert server.run_sql("SELECT count(*) FROM pg_replication_slots") == "0"


def test_slot_of_the_backup_leaves_no_gap(start_server, create_database):
    server = start_server({"wal_keep_size": 0}, ["--wal-segsize=1"])
    slot_options = ["--wal-method=stream", "--create-slot", "--slot=pagestore_shop"]
    recording = Recording.start(server, *slot_options)
    server.run_sql("CREATE TABLE items (id int);" + f"{INSERTION} CHECKPOINT;" * 3)
    database = create_database(recording, 4, 7, name="shop")
    database.append(wal_directory=recording.backup_directory / "pg_wal")
    follower = database.cluster.start_command("wal", "follow", "shop", "--source", server.conninfo)
    lsn = server.mark_lsn()
    wait_for_lsn(database, follower, lsn)
    database.verify(lsn)


def test_bad_sources_are_refused(start_server, start_follower, scratch_directory):
    assert "another cluster" in read_failure(start_follower(start_server().conninfo))
    assert "invalid connection string" in read_failure(start_follower("nonsense"))
    follower = start_follower(f"host={scratch_directory}", "--startup-timeout=0")
    assert "No such file or directory" in read_failure(follower)


def test_deletion_is_refused_until_an_idle_follower_has_exited(server, database, start_follower):
    follower = start_follower(server.conninfo)
    make_synchronous(server)
    commit_and_check(server, database)
    follower.send_signal(signal.SIGSTOP)
    result = database.cluster.run("database", "delete", database.name, check=False)
    follower.kill()
    follower.wait()
    assert result.returncode == 1 and b"has a live writer" in result.stderr
    database.cluster.run("database", "delete", database.name)


def test_service_isolates_restarts_and_reports_its_followers(
    server, database, create_database, start_server, tmp_path
):
    cluster = database.cluster
    other_server = start_server({}, ["--wal-segsize=1"])
    other = create_database(Recording.start(other_server), 1, 8)
    token_paths = {
        item.name: tmp_path / f"{index}.token" for index, item in enumerate([database, other])
    }

    def write_token(name):
        token_paths[name].write_text(create_token(cluster, "write", f"--database={name}"))

    def wait_for_streaming(name, expected):
        wait_until(
            lambda: service.read_metric("streaming", name) == expected,
            f"{name} has streaming={expected}",
        )

    write_token(database.name)
    sources = {database.name: server.conninfo, other.name: other_server.conninfo}
    service = FollowerService(
        cluster,
        [
            {"name": name, "source": source, "token-file": str(token_paths[name])}
            for name, source in sources.items()
        ],
    )
    service.wait_for_failure(other.name)
    make_synchronous(server)
    commit_and_check(server, database)
    assert service.read_metric("appended_bytes_total", database.name) > 1_000_000
    assert [service.read_metric("streaming", name) for name in sources] == [1, 0]

    write_token(other.name)
    lsn = postgres.parse_lsn(other_server.run_sql("SELECT pg_current_wal_insert_lsn()"))
    other_server.run_sql("CREATE TABLE items (id int)")
    wait_for_lsn(other, service.process, lsn)
    wait_for_streaming(other.name, 1)
    other_server.stop()
    wait_for_streaming(other.name, 0)
    commit_and_check(server, database)
    cluster.verify_database(database.name)
    service.process.terminate()
    assert service.process.wait(timeout=postgres.TIMEOUT_SECONDS) == 0


def test_service_reports_its_lag_and_stays_stopped_when_fenced(server, start_cluster):
    cluster = start_cluster(
        "--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"
    )
    cluster.run("database", "create", "db", "--shards=1", f"--source={server.conninfo}")
    service = FollowerService(cluster, [{"name": "db", "source": server.conninfo}])
    wait_until(lambda: service.read_metric("appended_bytes_total", "db"), "the writer is open")
    cluster.pause_node("log-1", "log-2", "log-3")
    server.run_sql(2 * INSERTION)
    wait_until(lambda: service.read_metric("lag_bytes", "db") > 2_000_000, "the lag is reported")
    cluster.resume_node("log-1", "log-2", "log-3")
    wait_until(lambda: service.read_metric("lag_bytes", "db") < 8192, "the lag has ended")

    service.process.send_signal(signal.SIGSTOP)
    server.run_sql(INSERTION)
    cluster.run("wal", "append", "db", *server.get_wal_options())
    service.process.send_signal(signal.SIGCONT)
    service.wait_for_failure("db")
    time.sleep(3)  # Above the restart delay.
    assert service.read_metric("streaming", "db") == 0
