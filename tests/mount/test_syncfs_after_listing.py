"""A listing of the mount point must not consume the writeback error for `sync -f`."""

import subprocess

import pytest

from tests.mount.disk_faults import (
    evict_cached_pages,
    fill_file_system,
    mount_thin_disk,
    sync_file_system,
)
from tests.mount.test_mount import mount, needs_loop_devices, source
from tests.support.cluster import wait_until

__all__ = ["mount", "source"]
CONTENT = b"n" * (8 << 20)


@needs_loop_devices
@pytest.mark.expects_events("overlay_sync_failed")
@pytest.mark.parametrize("lists_root", [False, True])
def test_sync_reports_a_failed_writeback(mount, scratch_directory, lists_root):
    pool_directory, disk_directory = scratch_directory / "pool", scratch_directory / "disk"
    mount.overlay_directory = disk_directory / "overlay"
    local_directory = mount.overlay_directory / "data/pg_wal"
    directory = mount.mount_point
    with mount_thin_disk(pool_directory, disk_directory), mount:
        mount.start()
        assert sync_file_system(disk_directory)

        def is_content_lost():
            evict_cached_pages(local_directory / "new")  # Starts the writeback.
            return (local_directory / "new").read_bytes() != CONTENT

        with fill_file_system(pool_directory):
            # Only writes to this bind mount return before they are durable.
            (directory / "pg_wal/new").write_bytes(CONTENT)
            wait_until(is_content_lost, "the writeback has failed")
        if lists_root:
            subprocess.call(["ls", directory], stdout=subprocess.DEVNULL)
        assert not sync_file_system(directory), "sync -f has confirmed lost writes"


@needs_loop_devices
def test_write_reports_its_failed_writeback(mount, scratch_directory):
    pool_directory, disk_directory = scratch_directory / "pool", scratch_directory / "disk"
    mount.overlay_directory = disk_directory / "overlay"
    with mount_thin_disk(pool_directory, disk_directory), mount:
        mount.start()
        (mount.mount_point / "new").touch()
        assert sync_file_system(disk_directory)
        with fill_file_system(pool_directory), pytest.raises(OSError):
            (mount.mount_point / "new").write_bytes(CONTENT)
