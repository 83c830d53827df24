"""Disk faults from which a log server does not recover without an operator."""

from tests.faults.test_log_elections import fill_file_system
from tests.support.log_servers import (
    SIZE_OPTIONS,
    block_archive_uploads,
    move_data_directory,
    wait_for_log_servers,
)
from tests.support.open_bugs import open_bug, wait_for_promise
from tests.support.wal_generator import WalGenerator


@open_bug("bug-unreadable-journal-sector")
def test_segment_without_a_readable_block_is_replaced(disks, start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    file_system = disks.mount_faulty_file_system("log-1")
    move_data_directory(cluster, "log-1", file_system.mount_point)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    writer = create_client(cluster, 60).open_database("db").open_writer()
    chunk = WalGenerator().make_chunk()
    wait_for_log_servers(cluster)
    cluster.pause_node("log-3")  # So log-1 must store the append.
    writer.append(chunk)
    cluster.resume_node("log-3")
    cluster.kill_node("log-1")
    paths = file_system.backing_directory.rglob("segment-*")
    path = next(path for path in paths if chunk.content[-64:-16] in path.read_bytes())
    file_system.add_fault(f"unreadable-{path.stat().st_ino}")
    cluster.start_command("cluster", "start-node", "log-1")
    wait_for_promise(lambda: not path.exists(), "the segment's file is removed", 12)


@open_bug("bug-election-fills-journal-disk", is_race=True)
def test_journal_is_recycled_on_a_disk_that_other_data_has_filled(
    disks, start_cluster, create_client
):
    cluster = start_cluster(*SIZE_OPTIONS)
    mount_point = disks.mount_ext4("log-2", 128)
    move_data_directory(cluster, "log-2", mount_point)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    archive_path = block_archive_uploads(cluster)
    cluster.run("node", "drain", "log-2")  # It stays a member, and is appointed last.
    writer, wal = create_client(cluster, 60).open_database("db").open_writer(), WalGenerator()
    for index in range(20):  # 4 MiB each.
        if index == 14:
            fill_file_system(mount_point / "other-data")
        writer.append(wal.make_chunk(512))
    paths = list(mount_point.rglob("segment-*"))
    archive_path.unlink()
    wait_for_promise(
        lambda: not all(path.exists() for path in paths), "an archived segment is released", 12
    )
