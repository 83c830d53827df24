"""Stock PostgreSQL on `pagestore mount`."""

import errno
import os
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.mount.mounting import Mount, copy_disk_image, create_disk_image, mount_disk_image
from tests.oracle.recording import Recording
from tests.restore.restoring import check_integrity, compare_with_recovery, restore
from tests.restore.workload import AFTER_BACKUP, BEFORE_BACKUP
from tests.support.postgres import PostgresServer, format_lsn, grant_to_server_user, parse_lsn

CREATE_TABLES = "".join(
    f"""CREATE TABLE {name} AS SELECT id, repeat('x', 100) AS text
      FROM generate_series(1, 20000) id;
    ALTER TABLE {name} ADD PRIMARY KEY (id);"""
    for name in ("updated", "shortened", "moved", "untouched")
)
CHANGE_TABLES = """
    UPDATE updated SET text = md5(text) WHERE id % 7 = 0 AND id / 5000 = {round_index};
    DELETE FROM shortened WHERE id > 15000 - 5000 * {round_index};
    VACUUM shortened;
    INSERT INTO shortened SELECT id, 'new' FROM generate_series(30000, 33000) id;
"""
DIGEST_TABLES = """SELECT count(*), md5(string_agg(id || text, '' ORDER BY id, text)) FROM (
    TABLE updated UNION ALL TABLE shortened UNION ALL TABLE moved) AS all_rows"""

needs_loop_devices = pytest.mark.skipif(
    not os.access("/dev/loop-control", os.W_OK), reason="this machine lacks loop devices"
)


class Source:
    """A server with the tables of CREATE_TABLES, and a database that has its whole log."""

    def __init__(self, start_server, create_database, keeps_history=True):
        self.server = start_server({"shared_buffers": "1MB"}, ["--data-checksums"])
        self.database = create_database(Recording.start(self.server), 2, 8, keeps_history)
        self.server.run_sql(CREATE_TABLES)
        self.lsn = self.server.mark_lsn()
        self.database.append(self.lsn)
        self.target_option = f"--lsn={format_lsn(self.lsn)}"

    def get_table_path(self, name: str) -> str:
        return str(self.server.run_sql(f"SELECT pg_relation_filepath('{name}')"))


@pytest.fixture
def source(start_server, create_database):
    return Source(start_server, create_database)


@pytest.fixture
def mount(source, scratch_directory):
    with Mount(source.database, source.target_option, scratch_directory) as mount:
        yield mount


def check_equal_files(expected_directory: Path, directory: Path) -> None:
    """Omits the files that have the time of their creation."""
    command = ["diff", "-rq", "-x", "pg_control", "-x", "pg_wal"]
    subprocess.run([*command, expected_directory, directory], check=True)


def test_mount_before_dropped_table_equals_restore_and_recovery(
    start_server, create_database, scratch_directory
):
    server = start_server({"track_commit_timestamp": "on"}, ["--data-checksums"])
    server.run_sql(BEFORE_BACKUP)
    database = create_database(Recording.start(server), shard_count=4, stripe_size=4)
    server.run_sql(AFTER_BACKUP)
    target_option = "--time=" + server.run_sql("SELECT clock_timestamp()")
    server.run_sql("DROP TABLE important")
    server.mark_lsn()
    database.append()
    expected = restore(database, target_option, scratch_directory / "restored")

    with Mount(database, target_option, scratch_directory) as mount:
        result = mount.start()
        assert (result["lsn"], result["timeline"]) == (expected["lsn"], expected["timeline"])
        assert not any((mount.overlay_directory / "data/base/1/1259").read_bytes())
        database.split_shard()
        check_equal_files(scratch_directory / "restored", mount.mount_point)
        with PostgresServer(mount.mount_point) as clone:
            compare_with_recovery(database, parse_lsn(result["lsn"]), clone)
            assert clone.run_sql("SELECT count(*) FROM important") == "5000"
            clone.take_base_backup(scratch_directory / "clone_backup", "--wal-method=stream")
            clone.run_sql("CREATE TABLE unsynced AS SELECT 7")
            clone.stop()
            mount.stop()
            assert mount.start() == result
            clone.start()
            assert clone.run_sql("TABLE unsynced") == "7"


def test_file_operations_equal_those_on_restored_directory(source, mount, scratch_directory):
    restored_directory = scratch_directory / "restored"
    restore(source.database, source.target_option, restored_directory)
    paths = [source.get_table_path(name) for name in ("updated", "shortened", "moved", "untouched")]
    mount.start()
    for directory in (restored_directory, mount.mount_point):
        updated, recreated, renamed, replaced = (directory / path for path in paths)
        generator = random.Random(0)
        with updated.open("r+b", buffering=0) as file:
            for max_offset in range(3_000_000, 1_000_000, -100_000):
                file.seek(generator.randrange(max_offset))
                file.write(generator.randbytes(generator.randrange(30_000)))
                file.truncate(max_offset + generator.randrange(200_000))
        with recreated.open("rb") as removed_file:
            recreated.unlink()
            with recreated.open("wb") as file:
                file.truncate(1_000_000)
            (directory / "removed_content").write_bytes(os.pread(removed_file.fileno(), 99_999, 0))
        renamed.rename(replaced)
        shutil.rmtree(directory / "base/4")
        (directory / "base/1").rename(directory / "base/4")
        (directory / "link").symlink_to("PG_VERSION")
        with (directory / "postgresql.conf").open("a") as settings_file:
            settings_file.write("# Appended\n")
    mount.stop()
    subprocess.run(["chown", "-R", str(os.geteuid()), mount.overlay_directory], check=True)
    mount.start()
    check_equal_files(restored_directory, mount.mount_point)


def test_commits_survive_kill_of_mount(source, mount):
    with PostgresServer(mount.mount_point) as clone:
        for round_index in range(3):
            mount.start()
            clone.start("-c", "fsync=on")
            for server in (clone, source.server):
                server.run_sql(CHANGE_TABLES.format(round_index=round_index))
            if round_index == 1:
                clone.run_sql("CHECKPOINT")
            mount.kill()
            clone.crash()
        mount.start()
        clone.start()
        assert "redo starts" in clone.read_log()
        assert clone.run_sql(DIGEST_TABLES) == source.server.run_sql(DIGEST_TABLES)
        check_integrity(clone)


@needs_loop_devices
def test_commits_survive_power_loss(source, mount, scratch_directory):
    image_path, copy_path = scratch_directory / "disk.img", scratch_directory / "copy.img"
    disk_directory = scratch_directory / "disk"
    mount.overlay_directory = disk_directory / "overlay"
    unsynced_path = disk_directory / "unsynced"  # Every write through the mount is synced.
    create_disk_image(image_path)
    for round_index in range(3):
        with (
            mount_disk_image(image_path, disk_directory),
            mount,
            PostgresServer(mount.mount_point) as clone,
        ):
            mount.start()
            assert not unsynced_path.exists(), "the power loss has kept an unsynced write"
            clone.start("-c", "fsync=on")
            if round_index == 2:
                assert clone.run_sql(DIGEST_TABLES) == source.server.run_sql(DIGEST_TABLES)
                check_integrity(clone)
                break
            for server in (clone, source.server):
                server.run_sql(CHANGE_TABLES.format(round_index=2 * round_index) + "CHECKPOINT")
                server.run_sql(CHANGE_TABLES.format(round_index=2 * round_index + 1))
            clone.run_sql("SELECT count(text) FROM moved")  # Fetches pages, and syncs none.
            clone.crash()
            unsynced_path.touch()
            mount.kill()
            copy_disk_image(image_path, copy_path)
        copy_path.rename(image_path)


@needs_loop_devices
def test_full_disk_fails_reads_and_writes_until_space_returns(source, mount, scratch_directory):
    image_path, disk_directory = scratch_directory / "disk.img", scratch_directory / "disk"
    mount.overlay_directory = disk_directory / "overlay"
    restore(source.database, source.target_option, scratch_directory / "restored")
    create_disk_image(image_path)
    with mount_disk_image(image_path, disk_directory), mount:
        mount.start()
        filler_path = disk_directory / "filler"
        assert subprocess.run(["fallocate", "--length=1G", filler_path], check=False).returncode
        path = mount.mount_point / source.get_table_path("untouched")
        restored_path = scratch_directory / "restored" / source.get_table_path("untouched")
        new_page = b"n" * 8192
        with path.open("r+b", buffering=0) as file:
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                file.read(8192)
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                file.write(new_page)
            filler_path.unlink()
            # The kernel can cache the bytes of a failed write. PostgreSQL repeats the write.
            with restored_path.open("r+b") as restored_file:
                assert file.read(8192) in (restored_file.read(8192), new_page)
                for descriptor in (file.fileno(), restored_file.fileno()):
                    os.pwrite(descriptor, new_page, 0)
        check_equal_files(scratch_directory / "restored", mount.mount_point)


def test_first_query_on_large_database_fetches_few_pages(
    source, scratch_directory, record_property
):
    """The table has 20 GiB, nearly all of which are empty pages."""
    path = source.server.data_directory / source.get_table_path("untouched")
    source.server.stop()
    path.with_name(path.name + "_fsm").unlink(missing_ok=True)
    for segment_path in [path, *(path.with_suffix(f".{number}") for number in range(1, 20))]:
        segment_path.touch()
        os.truncate(segment_path, 2**30)
        grant_to_server_user(segment_path)
    source.server.start()
    source.server.run_sql("INSERT INTO untouched VALUES (0, 'last')")
    target_option = f"--lsn={format_lsn(source.server.mark_lsn())}"
    source.database.append()

    start_time = time.monotonic()
    with Mount(source.database, target_option, scratch_directory) as mount:
        mount.start()
        with PostgresServer(mount.mount_point) as clone:
            clone.start()
            row = clone.run_sql("SELECT ctid, text FROM untouched WHERE id = 0")
            record_property("summary", f"first query after {time.monotonic() - start_time:.2f} s")
        assert row == "(2621439,1)|last"
        paths = mount.overlay_directory.rglob("*")
        assert sum(path.stat().st_blocks * 512 for path in paths) < 10_000_000


def test_unreachable_cluster_gives_io_error_until_it_returns(source, mount, cluster):
    mount.start("--read-timeout=3")
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        query = "SELECT count(text) FROM untouched"
        clone.run_sql(f"EXPLAIN {query}")
        digest = clone.run_sql(DIGEST_TABLES)
        names = [node.name for node in cluster.list_nodes("shard-server")]
        cluster.kill_node(*names)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            (mount.mount_point / source.get_table_path("untouched")).read_bytes()
        with pytest.raises(RuntimeError, match="could not read block 0 .* Input/output error"):
            clone.run_sql(query)
        assert clone.run_sql(DIGEST_TABLES) == digest

        cluster.start()
        source.database.verify(source.lsn)
        assert clone.run_sql(query) == "20000"
    mount.stop()


def test_reads_continue_across_failover(source, mount, cluster):
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        cluster.kill_node(cluster.show_database(source.database.name)["shards"][0]["server"])
        assert clone.run_sql(DIGEST_TABLES) == source.server.run_sql(DIGEST_TABLES)


def test_unmount_fails_reads_that_wait_for_cluster(source, mount, cluster):
    mount.start()
    names = [node.name for node in cluster.list_nodes("shard-server")]
    cluster.pause_node(*names)
    with ThreadPoolExecutor() as executor:
        read = executor.submit((mount.mount_point / source.get_table_path("untouched")).read_bytes)
        with pytest.raises(TimeoutError):
            read.result(timeout=1)
        mount.stop()
        assert isinstance(read.exception(), OSError)
    assert "read cancelled" in mount.log_path.read_text()
    cluster.resume_node(*names)


def test_copied_overlay_starts_without_mount_and_cluster(source, mount, cluster):
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        with (
            PostgresServer(mount.overlay_directory / "data") as incomplete,
            pytest.raises(RuntimeError, match="could not find the database system"),
        ):
            incomplete.start()
        mount.stop()
        mount.start("--copy")
        clone.start()
        for round_index in range(2):
            for server in (clone, source.server):
                server.run_sql(CHANGE_TABLES.format(round_index=round_index))
            mount.wait_for_copy()
            cluster.kill_all_nodes()
        clone.stop()
    mount.stop()
    with PostgresServer(mount.overlay_directory / "data") as standalone:
        standalone.start()
        assert "redo starts" not in standalone.read_log()
        assert standalone.run_sql(DIGEST_TABLES) == source.server.run_sql(DIGEST_TABLES)
        check_integrity(standalone)


@pytest.mark.expects_events("lease_failed")
def test_lease_is_renewed_until_unmount(start_server, create_database, scratch_directory):
    source = Source(start_server, create_database, keeps_history=False)
    with Mount(source.database, source.target_option, scratch_directory) as mount:
        mount.start("--lease-duration=8")
        source.server.run_sql("DROP TABLE untouched")
        source.server.mark_lsn()
        source.database.append()
        time.sleep(16)
        with PostgresServer(mount.mount_point) as clone:
            clone.start()
            assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"
        mount.stop()
        source.database.wait_for_retention()
        with pytest.raises(RuntimeError, match="retention_lsn"):
            mount.start()


def test_refuses_unsuitable_directories(source, mount, create_database, scratch_directory):
    def expect_error(message, database=source.database, option=source.target_option, **paths):
        directory = scratch_directory / "other"
        directory.mkdir(exist_ok=True)
        with Mount(database, option, directory) as other:
            other.overlay_directory = paths.get("overlay_directory", mount.overlay_directory)
            other.mount_point = paths.get("mount_point", other.mount_point)
            with pytest.raises(RuntimeError, match=f"(?s)exit status 1.*{message}"):
                other.start()

    mount.start()
    expect_error("is mounted by another process")
    mount.stop()
    recording = source.database.recording
    expect_error("was created with --lsn", option=f"--lsn={format_lsn(source.lsn - 8)}")
    expect_error("must not contain each other", mount_point=mount.overlay_directory / "inner")
    expect_error("is not empty", mount_point=recording.backup_directory)
    expect_error("is not empty", overlay_directory=recording.backup_directory)
    other_database = create_database(recording, shard_count=1, stripe_size=8)
    other_database.append()
    expect_error("from another database", database=other_database)
    (mount.overlay_directory / "description").write_bytes(b"damaged")
    expect_error("corruption.*description")
