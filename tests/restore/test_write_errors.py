"""`restore` and `export` fail if the writeback of one of their files has failed."""

import filecmp
import signal

import pytest

from tests.mount.disk_faults import (
    evict_cached_pages,
    fill_file_system,
    mount_thin_disk,
    sync_file_system,
)
from tests.mount.test_mount import needs_loop_devices
from tests.oracle.recording import Recording
from tests.support.postgres import format_lsn


@needs_loop_devices
@pytest.mark.parametrize("command", ["restore", "export"])
def test_write_error_that_another_process_has_seen_is_reported(
    start_server, create_database, cluster, scratch_directory, command
):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=1, stripe_size=2048)
    server.run_sql("CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    table_path = server.run_sql("SELECT pg_relation_filepath('large')")
    lsn = server.mark_lsn()
    database.append()
    database.export(lsn, scratch_directory / "expected")
    pool_directory, disk_directory = scratch_directory / "pool", scratch_directory / "disk"
    path = disk_directory / "output" / table_path
    with mount_thin_disk(pool_directory, disk_directory):
        options = [f"--lsn={format_lsn(lsn)}", f"--output-directory={disk_directory}/output"]
        process = cluster.start_command(command, database.name, *options)
        while not (path.exists() and path.stat().st_blocks) and process.poll() is None:
            pass
        process.send_signal(signal.SIGSTOP)
        with fill_file_system(pool_directory):
            sync_file_system(disk_directory)
        process.send_signal(signal.SIGCONT)
        errors = process.communicate()[1]
        if process.returncode != 0:
            assert "I/O error" in errors
        else:  # The command has synced before the fault.
            evict_cached_pages(path)
            assert filecmp.cmp(path, scratch_directory / "expected" / table_path, shallow=False)
