"""Errors of the overlay's disk, and what a sync call keeps."""

import ctypes
import errno
import mmap
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import pytest

from tests.compute.test_paused_predecessors import pause_processes
from tests.mount.disk_faults import (
    BLOCK_SIZE,
    evict_cached_pages,
    fail_reads_from,
    fill_file_system,
    mount_thin_disk,
    sync_file_system,
)
from tests.mount.mounting import Mount, copy_disk_image, create_disk_image, mount_disk_image
from tests.mount.test_mount import mount, needs_loop_devices, source
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer, format_lsn

__all__ = ["mount", "source"]

COUNT_ROWS = "SELECT count(text) FROM untouched WHERE text <> 'new'"
NEW_PAGE = b"n" * 8192


@contextmanager
def use_disk_image(mount, image_path):
    with mount_disk_image(image_path, image_path.with_suffix("")), mount:
        mount.overlay_directory = image_path.with_suffix("") / "overlay"
        mount.start()
        yield


@needs_loop_devices
def test_read_error_is_not_the_end_of_the_file(source, mount, scratch_directory):
    create_disk_image(scratch_directory / "disk.img")
    with use_disk_image(mount, scratch_directory / "disk.img"):
        path = mount.mount_point / source.get_table_path("untouched")
        local_path = mount.overlay_directory / "data" / source.get_table_path("untouched")
        content = path.read_bytes()
        assert sync_file_system(local_path)
        evict_cached_pages(path, local_path)
        with path.open("rb", buffering=0) as file:
            with (
                fail_reads_from(local_path, len(content) // BLOCK_SIZE // 128 * 64 + 10),
                pytest.raises(OSError, match=os.strerror(errno.EIO)),
            ):
                b"".join(iter(lambda: file.read(8192), b""))
            assert file.seek(0, os.SEEK_END) == len(content)
        assert path.read_bytes() == content
        with PostgresServer(mount.mount_point) as clone:
            clone.start()
            clone.run_sql("INSERT INTO untouched SELECT generate_series(30000, 32000), 'new'")
            clone.stop()
            mount.kill()
            mount.start()
            clone.start()
            assert clone.run_sql(COUNT_ROWS) == "20000"


@needs_loop_devices
def test_fetched_pages_whose_writeback_failed_are_fetched_again(source, mount, scratch_directory):
    pool_directory, disk_directory = scratch_directory / "pool", scratch_directory / "disk"
    mount.overlay_directory = disk_directory / "overlay"
    path = mount.mount_point / source.get_table_path("untouched")
    local_path = mount.overlay_directory / "data" / source.get_table_path("untouched")
    with mount_thin_disk(pool_directory, disk_directory), mount:
        mount.start()
        assert sync_file_system(disk_directory)
        with fill_file_system(pool_directory):
            content = path.read_bytes()
            assert not sync_file_system(disk_directory)
        evict_cached_pages(path, local_path)
        assert path.read_bytes() == content
        with path.open("rb") as file, suppress(OSError):  # Can report the failed writeback.
            os.fsync(file.fileno())
        mount.kill()
        mount.start()
        with PostgresServer(mount.mount_point) as clone:
            clone.start()
            assert clone.run_sql(COUNT_ROWS) == "20000"


@needs_loop_devices
def test_full_disk_leaves_local_pages_usable(disks, source, mount):
    disk_directory = disks.mount_ext4("overlay_disk", 64)
    mount.overlay_directory = disk_directory / "overlay"
    path = mount.mount_point / source.get_table_path("untouched")
    with mount, PostgresServer(mount.mount_point) as clone:
        mount.start()
        content = path.read_bytes()
        with fill_file_system(disk_directory), path.open("r+b", buffering=0) as file:
            file.write(content[:8192])
            os.fsync(file.fileno())
            evict_cached_pages(path)
            assert path.read_bytes() == content
        clone.start("-c", "fsync=on")
        assert clone.run_sql(f"{COUNT_ROWS}; CHECKPOINT") == "20000"


@pytest.mark.parametrize("full_page_writes", ["on", "off"])
def test_recovery_with_syncfs_survives_kill_of_mount(source, scratch_directory, full_page_writes):
    source.server.run_sql("VACUUM ANALYZE updated")
    target_option = f"--lsn={format_lsn(source.server.mark_lsn())}"
    source.database.append()
    options = [
        "--fsync=on",
        "--recovery_init_sync_method=syncfs",
        f"--full_page_writes={full_page_writes}",
    ]
    with (
        Mount(source.database, target_option, scratch_directory) as mount,
        PostgresServer(mount.mount_point) as clone,
    ):
        mount.start()
        clone.start(*options)
        clone.run_sql("DELETE FROM updated WHERE id % 2 = 0")
        # Evicts the dirty pages of the table from shared_buffers.
        clone.run_sql("CREATE TABLE events (text text)")
        clone.run_sql("INSERT INTO events SELECT repeat('x', 1000) FROM generate_series(1, 10000)")
        clone.crash()
        clone.start(*options)
        clone.stop()
        assert sync_file_system(mount.mount_point)
        mount.kill()
        mount.start()
        clone.start()
        index_only_scan = """SET enable_seqscan = off; SET enable_bitmapscan = off;
            SELECT count(*) FROM updated WHERE id > 0"""
        assert clone.run_sql(index_only_scan) == "10000"
        assert clone.run_sql("SELECT count(text) FROM updated") == "10000"


@needs_loop_devices
@pytest.mark.parametrize(
    "synced_path",
    [
        "clone",
        "disk",  # What sync(2) does.
        "clone/PG_VERSION",
    ],
)
def test_syncfs_survives_power_loss(source, mount, scratch_directory, synced_path):
    image_path, copy_path = scratch_directory / "disk.img", scratch_directory / "copy.img"
    paths = [mount.mount_point / name for name in (source.get_table_path("untouched"), "new_file")]
    create_disk_image(image_path)
    with use_disk_image(mount, image_path):
        for path in paths:
            path.touch()
            with path.open("r+b") as file:
                file.write(NEW_PAGE)
        assert sync_file_system(scratch_directory / synced_path)
        mount.kill()
        copy_disk_image(image_path, copy_path)
    with use_disk_image(mount, copy_path):
        for path in paths:
            assert path.read_bytes()[:8192] == NEW_PAGE


@open_bug("bug-syncfs-on-mount")
def test_syncfs_waits_for_a_store_to_a_shared_mapping(mount):
    with mount, ThreadPoolExecutor() as executor:
        mount.start()
        path = mount.mount_point / "mapped_file"
        path.write_bytes(bytes(len(NEW_PAGE)))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), len(NEW_PAGE)) as mapping:
            assert not any(mapping[:])  # Reads the pages, so that the store sends no request.
            with pause_processes(mount.get_pid()):
                mapping[:] = NEW_PAGE
                sync = executor.submit(ctypes.CDLL(None).syncfs, file.fileno())
                with suppress(TimeoutError):
                    assert sync.result(timeout=30) == 0
                    content = (mount.overlay_directory / "data/mapped_file").read_bytes()
                    check_promise(content == NEW_PAGE, "syncfs has returned before the write")


@needs_loop_devices
def test_each_change_survives_power_loss_after_syncfs(mount, scratch_directory):
    image_path, copy_path = scratch_directory / "disk.img", scratch_directory / "copy.img"
    directory = mount.mount_point / "pg_notify"
    changes = [
        (directory / "a").touch,
        lambda: os.truncate(directory / "a", 100),
        lambda: (directory / "a").chmod(0o640),
        lambda: (directory / "a").rename(directory / "b"),
        lambda: (directory / "c").symlink_to("b"),
        (directory / "d").mkdir,
        (directory / "d").rmdir,
        (directory / "b").unlink,
    ]

    def describe_entries(parent):
        return {p.name: (p.lstat().st_mode, p.lstat().st_size) for p in parent.iterdir()}

    subprocess.run(["/sbin/mkfs.ext4", "-q", "-b4096", image_path, "64M"], check=True)
    with use_disk_image(mount, image_path):
        for apply_change in changes:
            apply_change()
            assert sync_file_system(mount.mount_point / "PG_VERSION")
            copy_disk_image(image_path, copy_path)
            with mount_disk_image(copy_path, scratch_directory / "copy"):
                recovered_directory = scratch_directory / "copy/overlay/data/pg_notify"
                assert describe_entries(recovered_directory) == describe_entries(directory)
            copy_path.unlink()
