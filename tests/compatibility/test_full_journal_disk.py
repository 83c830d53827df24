"""A journal of 0.2.0 has no durable-end file, and must open on a full disk."""

import shutil

from tests.faults.recovering import SMALL_CLUSTER
from tests.mount.disk_faults import fill_file_system
from tests.support.cluster import Cluster


def test_log_server_without_end_file_starts_on_a_full_disk(disks, tmp_path, load_database):
    disk_directory = disks.mount_ext4("journal", 400)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start(*SMALL_CLUSTER)
        load_database(cluster)
        cluster.stop()
        shutil.move(cluster.directory / "data/log-1", disk_directory / "log-1")
        (cluster.directory / "data/log-1").symlink_to(disk_directory / "log-1")
        end_paths = list(disk_directory.rglob("durable-end"))
        assert end_paths
        for path in end_paths:
            path.unlink()
        with fill_file_system(disk_directory):
            cluster.start()
            assert (
                "journal_recovery_failed" not in (cluster.directory / "logs/log-1.log").read_text()
            )
        cluster.verify_database("db")
