"""A mount behaves as an ordinary directory for programs other than PostgreSQL's backends."""

import os
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.mount.disk_faults import evict_cached_pages
from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, get_major_version

__all__ = ["mount", "source"]


def test_sparse_archive_has_every_row(source, mount, scratch_directory):
    archive_path, copy_directory = scratch_directory / "clone.tar", scratch_directory / "copy"
    mount.start()
    subprocess.run(
        ["tar", "--sparse", "-cf", archive_path, "-C", mount.mount_point, "."], check=True
    )
    copy_directory.mkdir()
    subprocess.run(["tar", "-xf", archive_path, "-C", copy_directory], check=True)
    with PostgresServer(copy_directory) as copy:
        copy.start()
        assert copy.run_sql("SELECT count(text) FROM untouched") == "20000"


def test_server_has_its_socket_in_the_data_directory(mount):
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        clone.start("--unix_socket_directories=.")
        clone.conninfo = f"host={mount.mount_point} user=postgres"
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"


def test_dead_mount_behind_symbolic_link_is_removed(mount, scratch_directory):
    target_directory = mount.mount_point
    target_directory.mkdir()
    mount.mount_point = scratch_directory / "link"
    mount.mount_point.symlink_to(target_directory.name)
    try:
        mount.start()
        mount.kill()
        mount.start()
        assert (target_directory / "PG_VERSION").read_text() == f"{get_major_version()}\n"
        mount.stop()
    finally:
        mount.mount_point = target_directory


def test_local_read_does_not_wait_behind_fetches(source, mount, cluster):
    mount.start()
    local_path = mount.mount_point / source.get_table_path("untouched")
    content = local_path.read_bytes()
    evict_cached_pages(local_path)
    remote_paths = [
        path
        for path in sorted(mount.mount_point.glob("base/*/[0-9]*"))
        if path != local_path and path.stat().st_size
    ][:300]
    assert len(remote_paths) == 300
    thread_ids = []

    def read_first_page(path):
        with path.open("rb", buffering=0) as file:
            thread_ids.append(threading.get_native_id())
            return os.pread(file.fileno(), 8192, 0)

    def count_waiting_reads():
        channels = [Path(f"/proc/self/task/{tid}/wchan").read_text() for tid in list(thread_ids)]
        return sum("futex" not in channel for channel in channels)

    names = [node.name for node in cluster.list_nodes("shard-server")]
    cluster.pause_node(*names)
    with ThreadPoolExecutor(len(remote_paths)) as executor:
        reads = [executor.submit(read_first_page, path) for path in remote_paths]
        wait_until(lambda: count_waiting_reads() == len(reads), "all reads are in the kernel")
        local_content = local_path.read_bytes()
        finished_read_count = sum(read.done() for read in reads)
        has_failed_fetch = "fetch_failed" in mount.log_path.read_text()
        mount.kill()
    cluster.resume_node(*names)
    assert local_content == content
    assert (finished_read_count, has_failed_fetch) == (0, False)
