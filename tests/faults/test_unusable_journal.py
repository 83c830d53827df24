"""A log server recovers from an unreadable segment."""

import pytest

from tests.support.cluster import wait_until
from tests.support.log_servers import (
    SIZE_OPTIONS,
    move_data_directory,
    wait_for_log_servers,
)
from tests.support.open_bugs import wait_for_promise
from tests.support.wal_generator import WalGenerator


@pytest.fixture
def stopped_server(disks, start_cluster, create_client):
    """Kills log-1, whose segment at path has an acknowledged append."""
    cluster = start_cluster(*SIZE_OPTIONS)
    file_system = disks.mount_faulty_file_system("log-1")
    move_data_directory(cluster, "log-1", file_system.mount_point)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    writer = create_client(cluster, 60).open_database("db").open_writer()
    wal = WalGenerator()
    chunk = wal.make_chunk()
    wait_for_log_servers(cluster)
    cluster.pause_node("log-3")  # So log-1 must store the append.
    writer.append(chunk)
    cluster.resume_node("log-3")
    wait_until(
        lambda: (
            sum(
                path.stat().st_size > 0 for path in file_system.backing_directory.rglob("segment-*")
            )
            > 1
        ),
        "log-1 has a spare segment",
    )
    cluster.kill_node("log-1")
    paths = file_system.backing_directory.rglob("segment-*")
    path = next(path for path in paths if chunk.content[-64:-16] in path.read_bytes())
    return cluster, file_system, path, writer, wal


def test_segment_without_a_readable_block_is_replaced(stopped_server):
    cluster, file_system, path, writer, wal = stopped_server
    cluster.kill_node("log-3")
    file_system.add_fault(f"unreadable-{path.stat().st_ino}")
    with path.open("rb"):  # No new file gets the inode number of the fault.
        cluster.start_command("cluster", "start-node", "log-1")
        wait_for_promise(lambda: not path.exists(), "the segment's file is removed", 12)
        cluster.start_node("log-3")
        wait_for_log_servers(cluster)
        cluster.kill_node("log-2")
        writer.append(wal.make_chunk())  # It is refused unless the log has the first append.


def test_several_unreadable_segments_are_kept(stopped_server):
    cluster, file_system, path, _, _ = stopped_server
    for other_path in file_system.backing_directory.rglob("segment-*"):
        file_system.add_fault(f"unreadable-{other_path.stat().st_ino}")
    cluster.start_command("cluster", "start-node", "log-1")
    log_path = cluster.directory / "logs/log-1.log"
    wait_until(lambda: "journal_recovery_failed" in log_path.read_text(), "the start fails")
    assert path.exists()


def test_end_file_that_stays_unreadable_is_replaced(stopped_server):
    cluster, file_system, segment_path, writer, wal = stopped_server
    path = segment_path.with_name("durable-end")
    file_system.add_fault(f"unreadable-{path.stat().st_ino}")
    with path.open("rb"):  # No new file gets the inode number of the fault.
        cluster.start_node("log-1")
        wait_for_log_servers(cluster)
        assert "journal_end_unreadable" in (cluster.directory / "logs/log-1.log").read_text()
        cluster.kill_node("log-2")
        writer.append(wal.make_chunk())
