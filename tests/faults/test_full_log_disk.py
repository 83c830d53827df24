"""Other data fills the disk of a log server, and stays there."""

import time

from tests.faults.test_log_elections import fill_file_system
from tests.faults.test_node_replacement import get_servers
from tests.support.cluster import wait_until
from tests.support.log_servers import (
    SIZE_OPTIONS,
    block_archive_uploads,
    move_data_directory,
    wait_for_log_servers,
)
from tests.support.open_bugs import wait_for_promise
from tests.support.wal_generator import WalGenerator, count_wrong_pages


class SmallDiskCluster:
    """The database "db" cannot be archived, and its follower log-2 has a disk of 128 MiB."""

    def __init__(self, disks, start_cluster, create_client):
        self.cluster = cluster = start_cluster(*SIZE_OPTIONS)
        self.mount_point = disks.mount_ext4("log-2", 128)
        move_data_directory(cluster, "log-2", self.mount_point)
        wait_for_log_servers(cluster)
        cluster.run("database", "create", "db", "--shards=1")
        self.archive_path = block_archive_uploads(cluster)
        cluster.run("node", "drain", "log-2")  # It stays a member, and is appointed last.
        self.database = create_client(cluster, 60).open_database("db")
        self.writer, self.wal = self.database.open_writer(), WalGenerator()
        for _ in range(8):
            self.append_paced(4)

    def is_follower_up(self):
        return get_servers(self.cluster)["log-2"]["is_up"]

    def has_follower_reported_full_disk(self):
        text = (self.cluster.directory / "logs/log-2.log").read_text()
        return "journal_segment_preparation_failed" in text and not self.is_follower_up()

    def count_spare_segments(self):
        zeros = bytes(8 << 20)
        return sum(path.read_bytes() == zeros for path in self.mount_point.rglob("segment-*"))

    def read_written_mib(self):
        metrics = self.cluster.read_metrics("log-2")
        return metrics["pagestore_log_journal_written_bytes_total"] / (1 << 20)

    def has_follower_caught_up(self):
        return self.read_written_mib() >= (self.wal.end_lsn - WalGenerator().end_lsn >> 20) - 1

    def append_paced(self, size_mib):
        """Returns when log-2 has written the entry too, or has no space for it."""
        self.writer.append(self.wal.make_chunk(128 * size_mib))
        wait_until(
            lambda: self.has_follower_caught_up() or self.has_follower_reported_full_disk(),
            "log-2 has stored the entry",
        )

    def fill_disk(self):
        wait_until(lambda: self.count_spare_segments() >= 2, "log-2 has its reserve")
        fill_file_system(self.mount_point / "other-data")

    def check_pages(self):
        assert count_wrong_pages(self.database, self.wal.pages, self.wal.end_lsn) == 0


def test_server_votes_after_a_restart_of_all(disks, start_cluster, create_client):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.archive_path.unlink()
    setup.cluster.kill_all_nodes()
    fill_file_system(setup.mount_point / "other-data")
    setup.cluster.start()
    setup.writer.append(setup.wal.make_chunk())
    setup.check_pages()


def test_journal_is_recycled_once_uploads_succeed(disks, start_cluster, create_client):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.fill_disk()
    for _ in range(64):
        setup.append_paced(1)
    assert not setup.has_follower_caught_up()
    setup.archive_path.unlink()
    setup.cluster.kill_node("log-3")  # So log-2 must store the appends.
    for _ in range(8):
        setup.writer.append(setup.wal.make_chunk(512))
    setup.check_pages()


def test_journal_is_recycled_after_an_entry_above_its_reserve(disks, start_cluster, create_client):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.cluster.run("node", "undrain", "log-2")
    setup.cluster.run("database", "create", "other", "--shards=1")
    setup.cluster.run("node", "drain", "log-2")
    other_writer = create_client(setup.cluster, 60).open_database("other").open_writer()
    setup.fill_disk()
    setup.writer.append(setup.wal.make_chunk(128 * 56))
    wait_until(setup.has_follower_reported_full_disk, "log-2 reports its disk")
    written_mib = setup.read_written_mib()
    other_writer.append(WalGenerator().make_chunk(128 * 2))
    setup.archive_path.unlink()
    # A full journal stores no entry of any log until it has released its archived segments.
    wait_for_promise(
        lambda: setup.read_written_mib() >= written_mib + 2, "log-2 recycles its segments", 12
    )
    assert setup.cluster.read_metrics("log-2")["pagestore_log_journal_failures_total"] == 0
    (setup.mount_point / "other-data").unlink()
    wait_until(lambda: setup.read_written_mib() >= written_mib + 58, "log-2 has stored the entry")
    wait_until(setup.is_follower_up, "log-2 is healthy")


def test_follower_stores_a_refused_entry_after_recycling(disks, start_cluster, create_client):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.fill_disk()
    setup.writer.append(setup.wal.make_chunk(128 * 40))
    wait_until(setup.has_follower_reported_full_disk, "log-2 reports its disk")
    setup.archive_path.unlink()
    setup.cluster.kill_node("log-3")  # So log-2 must store both appends.
    setup.writer.append(setup.wal.make_chunk())
    setup.check_pages()


def test_follower_without_space_for_an_entry_stays_unhealthy(disks, start_cluster, create_client):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.fill_disk()
    setup.writer.append(setup.wal.make_chunk(128 * 80))
    wait_until(setup.has_follower_reported_full_disk, "log-2 reports its disk")
    setup.archive_path.unlink()
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        assert not setup.is_follower_up(), "log-2 is up, but cannot store the entry"
        time.sleep(0.2)
