"""Targets just before the base backup, during an advance of retention, and without the log."""

import signal
import subprocess
import time
from pathlib import Path

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.oracle.test_verify_resources import count_sockets
from tests.restore.restoring import restore
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn

READ_CLOCK = "SELECT clock_timestamp()"


def test_time_in_the_second_before_the_backup_is_refused(
    start_server, create_database, scratch_directory
):
    server = start_server()
    server.run_sql("CREATE TABLE orders (); CHECKPOINT")
    time.sleep(1 - time.time() % 1)  # The backup then usually starts in the second of the target.
    early_time = server.run_sql(f"{READ_CLOCK}; DROP TABLE orders")
    database = create_database(Recording.start(server), shard_count=1, stripe_size=2048)
    late_time = server.run_sql(READ_CLOCK)
    server.mark_lsn()
    database.append()
    with pytest.raises(RuntimeError, match="precedes the base backup"):
        restore(database, f"--time={early_time}", scratch_directory / "early")
    restore(database, f"--time={late_time}", scratch_directory / "late")


def test_time_in_a_stall_of_the_checkpointer_at_the_start_of_the_backup_is_refused(
    start_server, create_database, scratch_directory, monkeypatch
):
    library_path = scratch_directory / "stalling_clock.so"
    options = ["-shared", "-fPIC", f'-DPID_PATH="{scratch_directory}/stall"', "-o", library_path]
    subprocess.run(["gcc", Path(__file__).with_name("stalling_clock.c"), *options], check=True)
    server = start_server({"autovacuum": "off"})
    server.stop()
    start_process = subprocess.Popen

    def start_with_library(*arguments, env, **options):
        return start_process(*arguments, env=env | {"LD_PRELOAD": str(library_path)}, **options)

    with monkeypatch.context() as context:
        context.setattr(subprocess, "Popen", start_with_library)
        server.start()
    pid = server.run_sql("SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'")
    stall_path = scratch_directory / f"stall.{pid}"
    stall_path.touch()
    recording = Recording.start(server)
    stall_path.unlink()
    # The backup has the commits of the 2 s after the checkpoint's time.
    target_time = server.run_sql("SELECT checkpoint_time + '1.5 s' FROM pg_control_checkpoint()")
    server.run_sql("CREATE TABLE orders ()")
    server.mark_lsn()
    database = create_database(recording, shard_count=1, stripe_size=2048)
    database.append()
    with pytest.raises(RuntimeError, match="precedes the base backup"):
        restore(database, f"--time={target_time}", scratch_directory / "early")


def test_time_after_first_commit_of_the_log_is_accepted(
    start_server, create_database, scratch_directory
):
    server = start_server()
    time.sleep(1 - time.time() % 1)
    recording = Recording.start(server)
    target_time = server.run_sql(
        f"CREATE TABLE orders AS SELECT 1; {READ_CLOCK}; DROP TABLE orders"
    )
    server.mark_lsn()
    database = create_database(recording, shard_count=1, stripe_size=2048)
    database.append()
    restore(database, f"--time={target_time}", scratch_directory / "restored")
    with PostgresServer(scratch_directory / "restored") as restored:
        restored.start()
        assert restored.run_sql("TABLE orders") == "1"


def test_time_is_found_although_retention_advances(start_server, start_cluster, scratch_directory):
    server = start_server()
    cluster = start_cluster("--controllers=1", "--workers=1", "--memory-mib=1024")
    recording = Recording.start(server)
    database, unleased = (OracleDatabase(cluster, name, recording) for name in ("db", "unleased"))
    database.create(1, 2048, keeps_history=False)
    # The first lease holds the retention LSN, and the second limits its advance.
    lsns = []
    for _ in range(2):
        server.mark_lsn()
        database.append()
        lsns.append(database.get_commit_lsn())
        if len(lsns) == 1:
            database.wait_for_retention()
        database.run_command(
            "database", "lease", f"--lsn={format_lsn(lsns[-1])}", "--duration=3600"
        )
    # The controller samples the commit LSN while the retention LSN of another database advances.
    unleased.create(1, 2048, keeps_history=False)
    for lsn in lsns:
        unleased.append(lsn)
        unleased.wait_for_retention()
    target_time = server.run_sql(
        f"CREATE TABLE orders AS SELECT 1; {READ_CLOCK}; DROP TABLE orders"
    )
    server.mark_lsn()
    database.append()

    cluster.pause_node("controller-1")
    output_option = f"--output-directory={scratch_directory}/restored"
    process = cluster.start_command(
        "restore", database.name, f"--time={target_time}", output_option
    )
    # It gets the route from a shard server, asks the log, and then waits 1 s for its first lease.
    wait_until(lambda: count_sockets(process) >= 3 or process.poll() is not None, "it has a route")
    time.sleep(0.5)
    process.send_signal(signal.SIGSTOP)
    cluster.resume_node("controller-1")
    database.run_command("database", "release-lease", f"--lsn={format_lsn(lsns[0])}")
    old_read = [
        "page",
        "size",
        database.name,
        "--relation=1663/5/1259",
        f"--lsn={format_lsn(lsns[0])}",
    ]
    wait_until(
        lambda: b"too old" in cluster.run(*old_read, check=False).stderr, "retention advances"
    )
    process.send_signal(signal.SIGCONT)
    errors = process.communicate()[1]
    assert process.returncode == 0, errors


def test_restore_and_export_need_no_log_leader(
    start_server, create_database, cluster, scratch_directory
):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=2, stripe_size=8)
    target_time = server.run_sql(f"CREATE TABLE orders AS SELECT 1; {READ_CLOCK}")
    lsn = server.mark_lsn()
    server.run_sql("DROP TABLE orders")
    server.mark_lsn()
    database.append()
    database.export(database.get_commit_lsn(), scratch_directory / "replayed")
    leader_name = cluster.show_database(database.name)["log"]["leader"]
    cluster.kill_node(*(node.name for node in cluster.list_nodes("controller")), leader_name)

    database.export(lsn, scratch_directory / "exported")
    for name, target in (("lsn", format_lsn(lsn)), ("time", target_time)):
        assert restore(database, f"--{name}={target}", scratch_directory / name)["timeline"] == 2
        with PostgresServer(scratch_directory / name) as restored:
            restored.start()
            assert restored.run_sql("TABLE orders") == "1"
