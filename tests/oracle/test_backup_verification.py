"""Damaged base backups, against pg_verifybackup and stock recovery."""

import hashlib
import os
import shutil
import struct

import pytest

from tests.oracle.comparison import PAGE_SIZE
from tests.oracle.recording import Recording
from tests.support import postgres

TABLE_SQL = "CREATE TABLE items AS SELECT id, md5(id::text) FROM generate_series(1, 1000) id"


def write_at(path, offset, content):
    with path.open("r+b") as file:
        file.seek(offset)
        file.write(content)


def replace_bytes(path, old, new):
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new, 1))


def replace_in_manifest(directory, old, new):
    """Also updates Manifest-Checksum."""
    path = directory / "backup_manifest"
    replace_bytes(path, old, new)
    body = path.read_bytes().partition(b'"Manifest-Checksum"')[0]
    digits = hashlib.sha256(body).hexdigest().encode()
    path.write_bytes(body + b'"Manifest-Checksum": "' + digits + b'"}\n')


def find_first_segment(directory):
    return min((directory / "pg_wal").glob("[0-9A-F]" * 24))


@pytest.fixture
def expect_refusals(create_database, scratch_directory):
    def expect(recording, damages, fails_pg_verifybackup):
        for cause, damage in damages.items():
            copy = shutil.copytree(recording.backup_directory, scratch_directory / "copy")
            damage(copy)
            if fails_pg_verifybackup:
                postgres.grant_to_server_user(copy)
                with pytest.raises(RuntimeError, match="pg_verifybackup: error"):
                    postgres.run_program("pg_verifybackup", copy)
            with pytest.raises(RuntimeError, match=cause):
                create_database(Recording(copy, recording.wal_directory), 1, 64, name="refused")
            shutil.rmtree(copy)

    return expect


def test_every_manifest_algorithm_is_verified_with_encoded_paths(
    start_server, create_database, expect_refusals, scratch_directory
):
    server = start_server()
    (server.data_directory / os.fsdecode(b"not_utf8_\xff")).write_text("content")
    for algorithm in ("CRC32C", "SHA224", "SHA256", "SHA384", "SHA512"):
        options = [f"--manifest-checksums={algorithm}", "--manifest-force-encode"]
        directory = server.take_base_backup(scratch_directory / algorithm, *options)
        recording = Recording(directory, server.wal_directory)
        create_database(recording, 1, 64)
        damages = {
            f"1259 has {algorithm}=": lambda copy: write_at(copy / "base/5/1259", 8000, b"?"),
            f"0000 has {algorithm}=": lambda copy: write_at(copy / "pg_xact/0000", 8000, b"?"),
        }
        expect_refusals(recording, damages, fails_pg_verifybackup=False)
        shutil.rmtree(directory)


def test_import_refuses_what_pg_verifybackup_refuses(
    start_server, create_database, expect_refusals
):
    server = start_server(initdb_options=["--wal-segsize=1"])
    recording = Recording.start(server, "--wal-method=stream", "--manifest-checksums=NONE")
    postgres.run_program("pg_verifybackup", recording.backup_directory)
    create_database(recording, 1, 64)
    damages = {
        "manifest checksum mismatch": lambda copy: replace_bytes(
            copy / "backup_manifest", b" GMT", b" UTC"
        ),
        "manifest version=3": lambda copy: replace_in_manifest(copy, b'n": 1', b'n": 3'),
        "duplicate path": lambda copy: replace_in_manifest(copy, b"base/5/1259", b"base/1/1259"),
        "99999 is present on disk": lambda copy: (copy / "base/5/99999").write_bytes(b""),
        "0001 is present on disk": lambda copy: (copy / "pg_xact/0001").write_bytes(b""),
        "stray is present on disk": lambda copy: (copy / "stray").write_bytes(b""),
        "5/PG_VERSION is in backup_manifest": lambda copy: (copy / "base/5/PG_VERSION").unlink(),
        "checkpoint is in backup_manifest": lambda copy: (
            copy / "pg_logical/replorigin_checkpoint"
        ).unlink(),
        "pg_control has size=512": lambda copy: os.truncate(copy / "global/pg_control", 512),
        "lacks valid WAL.*ends at": lambda copy: os.truncate(find_first_segment(copy), 100),
        "lacks valid WAL.*CRC": lambda copy: write_at(find_first_segment(copy), 70, b"????"),
    }
    expect_refusals(recording, damages, fails_pg_verifybackup=True)


def test_backup_without_manifest_gets_the_checks_of_recovery(
    start_server, create_database, expect_refusals
):
    server = start_server({"track_commit_timestamp": "on"}, ["--wal-segsize=1"])
    server.run_sql(f"{TABLE_SQL}; BEGIN; DELETE FROM items; PREPARE TRANSACTION 'open'")
    table = server.run_sql("SELECT pg_relation_filepath('items')")
    recording = Recording.start(server, "--wal-method=stream", "--no-manifest")
    create_database(recording, 1, 64)
    wal_level_offset, state_offset = 172, 16

    def edit_label(old, new):
        return lambda copy: replace_bytes(copy / "backup_label", old, new)

    def move_checkpoint_location(copy):
        lines = (copy / "backup_label").read_bytes().splitlines()
        edit_label(lines[1], b"CHECKPOINT LOCATION: " + lines[0].split()[3])(copy)

    damages = {
        "wal_level=minimal": lambda copy: postgres.set_control_field(copy, wal_level_offset, 0),
        "cluster state=0": lambda copy: postgres.set_control_field(copy, state_offset, 0),
        "START TIMELINE=2": edit_label(b"TIMELINE: 1", b"TIMELINE: 2"),
        "not that of a standby": edit_label(b"FROM: primary", b"FROM: standby"),
        "no valid START WAL LOCATION": edit_label(b"CHECKPOINT LOCATION", b"CHECKPOINT"),
        "does not match the WAL": move_checkpoint_location,
        "pg_twophase/.* is damaged": lambda copy: write_at(
            next((copy / "pg_twophase").iterdir()), 73, b"?"
        ),
        "pg_xact/0000 is missing": lambda copy: (copy / "pg_xact/0000").unlink(),
        "pg_commit_ts/0000 is missing or too short: size=100": lambda copy: os.truncate(
            copy / "pg_commit_ts/0000", 100
        ),
        f"block 1 of .*{table}: invalid page header": lambda copy: write_at(
            copy / table, PAGE_SIZE + 12, b"\xff\xff"
        ),
        f"{table} is missing or truncated": lambda copy: shutil.copy(
            copy / table, copy / f"{table}.1"
        ),
    }
    expect_refusals(recording, damages, fails_pg_verifybackup=False)


def test_page_with_wrong_checksum_needs_an_image_in_the_wal(
    start_server, create_database, expect_refusals, scratch_directory
):
    server = start_server({"shared_buffers": "16MB"}, ["--data-checksums", "--wal-segsize=1"])
    server.run_sql(f"{TABLE_SQL}; VACUUM FREEZE items")
    table = server.run_sql("SELECT pg_relation_filepath('items')")
    # Copies the files while block 0 of the table changes.
    directory = scratch_directory / "backup"
    directory.mkdir()
    postgres.grant_to_server_user(directory)
    label = server.run_sql(
        f"""SELECT pg_backup_start('copy', true) \\gset
        DELETE FROM items WHERE ctid = '(0,1)'; CHECKPOINT;
        \\! cp -R {server.data_directory}/. {directory}
        SELECT labelfile FROM pg_backup_stop(false)"""
    )
    (directory / "backup_label").write_text(label + "\n")
    (directory / "postmaster.pid").unlink()
    shutil.copytree(server.wal_directory, directory / "pg_wal", dirs_exist_ok=True)
    recording = Recording(directory, server.wal_directory)
    lsn = server.mark_lsn()
    new_page_lsn = (directory / table).read_bytes()[:8]
    old_page_lsn = struct.pack("<II", 0, 8)

    def damage_block_1(offset, content):
        return lambda copy: write_at(copy / table, PAGE_SIZE + offset, content)

    damages = {
        "block 1 of .*: page checksum mismatch": damage_block_1(8000, b"?"),
        "checksum mismatch.*no record": damage_block_1(0, new_page_lsn),
        "pd_upper=0": damage_block_1(0, bytes(4096)),
    }
    expect_refusals(recording, damages, fails_pg_verifybackup=False)

    # A torn page can have its old header. PostgreSQL reads an invalid map page as zeros.
    write_at(directory / table, 0, old_page_lsn)
    write_at(directory / f"{table}_vm", 8000, b"?")
    database = create_database(recording, 2, 4)
    database.append()
    database.verify(lsn)
    relation = "1663/" + table.removeprefix("base/")
    assert database.get_page(relation, "main", 0, lsn)[:8] == new_page_lsn
    assert database.get_page(relation, "vm", 0, lsn)[8000] == 0

    # Without the backup's WAL, a page that may be torn is refused when it is read.
    shutil.rmtree(directory / "pg_wal")
    expect_refusals(recording, {"block 0 of .*checksum mismatch": lambda copy: None}, False)
    write_at(directory / table, 0, new_page_lsn + b"??")
    write_at(directory / table, 8000, b"?")
    damage_block_1(0, new_page_lsn)(directory)
    database = create_database(recording, 2, 4)
    database.append()
    assert database.get_page(relation, "main", 0, lsn)[:8] == new_page_lsn
    with pytest.raises(RuntimeError, match="checksum or header in the base backup"):
        database.get_page(relation, "main", 1, lsn)


def test_torn_page_of_a_new_relation_can_be_logged_after_the_backup(
    start_server, create_database, scratch_directory
):
    server = start_server({}, ["--wal-segsize=1"])
    directory = scratch_directory / "backup"
    directory.mkdir()
    postgres.grant_to_server_user(directory)
    label = server.run_sql(
        f"""SELECT pg_backup_start('copy', true) \\gset
        CREATE TABLE late (id int);
        \\! cp -R {server.data_directory}/. {directory}
        SELECT labelfile FROM pg_backup_stop(false)"""
    )
    (directory / "backup_label").write_text(label + "\n")
    (directory / "postmaster.pid").unlink()
    shutil.copytree(server.wal_directory, directory / "pg_wal", dirs_exist_ok=True)
    table = server.run_sql("SELECT pg_relation_filepath('late')")
    (directory / table).write_bytes(bytes(4096) + b"?" * 4096)
    server.run_sql("INSERT INTO late VALUES (1)")
    lsn = server.mark_lsn()
    database = create_database(Recording(directory, server.wal_directory), 2, 4)
    database.append()
    database.verify(lsn)
    page = database.get_page("1663/" + table.removeprefix("base/"), "main", 0, lsn)
    assert page[-8:] == struct.pack("<Q", 1)


def test_page_that_is_read_during_its_first_write_is_accepted_without_wal(
    start_server, create_database
):
    server = start_server()
    server.run_sql("CREATE TABLE growing (id int)")
    table = server.run_sql("SELECT pg_relation_filepath('growing')")
    recording = Recording.start(server, "--no-manifest")
    (recording.backup_directory / table).write_bytes(bytes(4096) + b"?" * 4096)
    server.run_sql("INSERT INTO growing VALUES (1)")
    lsn = server.mark_lsn()
    database = create_database(recording, 2, 4)
    database.append()
    page = database.get_page("1663/" + table.removeprefix("base/"), "main", 0, lsn)
    assert page[-8:] == struct.pack("<Q", 1)
