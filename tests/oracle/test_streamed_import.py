"""Imports of tar backups and of live servers."""

import io
import os
import shutil
import tarfile
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.restore.restoring import (
    check_integrity,
    compare_with_recovery,
    dump_server,
    restore_to_lsn,
)
from tests.support import postgres
from tests.support.cluster import wait_until

CHANGE_TABLES = """DELETE FROM linked WHERE id > 1000; VACUUM linked; DROP TABLE marked;
    INSERT INTO linked SELECT generate_series(1, 3000); CREATE DATABASE copied STRATEGY file_copy"""


@pytest.fixture
def server(start_server, scratch_directory, cluster):
    """Has both kinds of tablespace. Fails a test whose imports leave temporary files."""
    server = start_server({}, ["--data-checksums", "--wal-segsize=1"])
    location, temporary_directory = scratch_directory / "location", scratch_directory / "temporary"
    for directory in (location, temporary_directory):
        directory.mkdir()
    postgres.grant_to_server_user(location)
    (server.data_directory / os.fsdecode(b"not_utf8_\xff")).write_text("content")
    for name, path in (("linked", location), ("in_place", "")):
        server.run_sql(
            f"""CREATE TABLESPACE {name} LOCATION '{path}';
            CREATE TABLE {name} TABLESPACE {name} AS SELECT generate_series(1, 50000) id"""
        )
    server.run_sql("CREATE TABLE marked AS SELECT 'unique' || ' marker' AS text")
    cluster.environment["TMPDIR"] = str(temporary_directory)
    yield server
    assert list(temporary_directory.iterdir()) == []


def test_tar_backups_equal_stock_recovery(server, create_database, scratch_directory):
    # PostgreSQL omits in-place tablespaces from tar backups.
    server.run_sql("DROP TABLE in_place; DROP TABLESPACE in_place")
    mapping = f"{scratch_directory}/location={scratch_directory}/backup_location"
    plain_recording = Recording.start(server, f"--tablespace-mapping={mapping}")
    databases = []
    for method in ("none", "gzip", "lz4", "zstd"):
        options = ["--format=tar", f"--compress={method}", "--wal-method=stream"]
        directory = server.take_base_backup(scratch_directory / method, *options)
        databases.append(create_database(Recording(directory, server.wal_directory), 2, 8))
    server.run_sql(CHANGE_TABLES)
    lsn = server.mark_lsn()
    for database in databases:
        database.append()
        database.recording = plain_recording
        with restore_to_lsn(database, lsn, scratch_directory / database.name) as restored:
            compare_with_recovery(database, lsn, restored)


def test_damaged_tar_backups_are_refused(server, create_database, scratch_directory):
    recording = Recording.start(server, "--format=tar", "--wal-method=stream")

    def add_entry(directory, name, entry_type=tarfile.REGTYPE):
        entry = tarfile.TarInfo(name)
        entry.type, entry.linkname = entry_type, "base" if entry_type == tarfile.SYMTYPE else ""
        with tarfile.open(directory / "base.tar", "a") as archive:
            archive.addfile(entry, io.BytesIO())

    def change_page(directory):
        path = directory / "base.tar"
        path.write_bytes(path.read_bytes().replace(b"unique marker", b"unique damage"))

    for cause, damage in {
        "has CRC32C=": change_page,
        "archive base.tar: .*[Tt]runcated": lambda copy: os.truncate(copy / "base.tar", 9_999_999),
        "tablespace_map lists": lambda copy: next(copy.glob("[0-9]*.tar")).unlink(),
        "outside the data directory": lambda copy: add_entry(copy, "../outside"),
        "neither a regular file": lambda copy: add_entry(copy, "link", tarfile.SYMTYPE),
        "1259: File exists": lambda copy: add_entry(copy, "base/5/1259"),
        "stray is present on disk": lambda copy: add_entry(copy, "stray"),
    }.items():
        copy = shutil.copytree(recording.backup_directory, scratch_directory / "copy")
        damage(copy)
        with pytest.raises(RuntimeError, match=cause):
            create_database(Recording(copy, server.wal_directory), 1, 64, name="refused")
        shutil.rmtree(copy)


def test_import_from_server_under_load_is_followed_and_restored(server, cluster, scratch_directory):
    server.run_pgbench("--initialize")
    server.run_sql("ALTER SYSTEM SET wal_keep_size = 0; SELECT pg_reload_conf()")
    database = OracleDatabase(cluster, "live", Recording(scratch_directory, server.wal_directory))
    with ThreadPoolExecutor() as executor:
        options = ["--shards=2", "--stripe-size=8", f"--source={server.conninfo}"]
        creation = executor.submit(database.run_command, "database", "create", *options)
        while not creation.done():
            server.run_pgbench("-n", "--transactions=200")
        creation.result()
    # Only the slot retains the backup's WAL across these checkpoints.
    server.run_sql(f"{CHANGE_TABLES}; SELECT pg_switch_wal(); CHECKPOINT; CHECKPOINT")
    lsn = server.mark_lsn()
    follower = cluster.start_command("wal", "follow", database.name, "--source", server.conninfo)
    wait_until(lambda: follower.poll() or database.get_commit_lsn() >= lsn, "WAL arrives")
    database.verify(lsn)
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        restored.start()
        expected_dump, dump = (
            [line for line in dump_server(each) if not line.startswith("CREATE TABLESPACE")]
            for each in (server, restored)
        )
        assert dump == expected_dump
        check_integrity(restored)


def test_failed_import_from_server_leaves_no_database_and_no_slot(server, cluster):
    def expect_refusal(conninfo, cause):
        with pytest.raises(RuntimeError, match=f"(?s){cause}.*has been deleted again"):
            cluster.run("database", "create", "live", "--shards=1", f"--source={conninfo}")
        assert server.run_sql("TABLE pg_replication_slots") == ""

    expect_refusal(f"{server.conninfo} user=absent", 'role "absent" does not exist')
    path = server.data_directory / server.run_sql(
        "CHECKPOINT; SELECT pg_relation_filepath('marked')"
    )
    path.write_bytes(path.read_bytes().replace(b"unique marker", b"unique damage"))
    expect_refusal(server.conninfo, "page checksum mismatch")
    # The server does not verify a page whose LSN is above the start of the backup.
    path.write_bytes(b"\x7f" + path.read_bytes()[1:])
    expect_refusal(server.conninfo, "invalid page in block 0")
