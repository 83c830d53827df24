"""`database delete` without --force, for paused commands that a new leader cannot see."""

import os
import signal

from tests.admin.test_delete_guard import assert_deletion_is_refused
from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until
from tests.support.log_servers import wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug

OPEN_WRITER_HOOK = "hold.log.open_writer"


def pause_command(command):
    command.send_signal(signal.SIGSTOP)
    os.waitpid(command.pid, os.WUNTRACED)


def check_guard_after_rolling_restart(cluster):
    assert_deletion_is_refused(cluster)
    for node in cluster.list_nodes("log-server"):
        cluster.restart_node(node.name)
        wait_for_log_servers(cluster)
    result = cluster.run("database", "delete", "db", check=False)
    check_promise(b"has a live writer" in result.stderr, "the deletion misses the paused writer")


@open_bug("bug-delete-guard-misses-idle-writer")
def test_paused_wal_append_is_found(start_cluster, create_client, wal_directory):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster).open_database("db")
    with cluster.hold_at_hook(OPEN_WRITER_HOOK):
        command = cluster.start_command("wal", "append", "db", f"--wal-directory={wal_directory}")
        cluster.wait_for_hook(OPEN_WRITER_HOOK)
        pause_command(command)
        index = database.get_log_status().commit_position.index
    wait_until(
        lambda: database.get_log_status().commit_position.index > index, "the writer is open"
    )
    check_guard_after_rolling_restart(cluster)


@open_bug("bug-delete-guard-misses-idle-writer")
def test_paused_follower_that_has_received_no_record_is_found(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    follower = cluster.start_command(
        "wal", "follow", "db", "--startup-timeout=300", f"--source=host={tmp_path}"
    )
    assert any("streaming_retried" in line for line in follower.stderr)
    pause_command(follower)
    check_guard_after_rolling_restart(cluster)
