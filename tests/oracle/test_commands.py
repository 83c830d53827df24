"""Inputs and refusals of database create, export and verify, and the comparer's sensitivity."""

import shutil
import time

import pytest

from tests.oracle.comparison import PAGE_SIZE, compare_forks, index_forks
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn

WORKLOAD = """
CREATE TABLE items AS SELECT id, md5(id::text) FROM generate_series(1, 20000) id;
CREATE INDEX ranges ON items USING brin (id);
VACUUM items;
DELETE FROM items WHERE id % 1000 = 0;
"""


def flip_byte(path, offset):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def test_comparer_reports_each_kind_of_difference(start_server, scratch_directory):
    server = start_server()
    server.run_sql(WORKLOAD)
    table, ranges = (
        server.run_sql(f"SELECT pg_relation_filepath('{n}')") for n in ("items", "ranges")
    )
    server.stop()
    expected = index_forks(server.data_directory)
    copy_directory = shutil.copytree(server.data_directory, scratch_directory / "copy")

    def compare_with_flipped_byte(name, offset):
        flip_byte(copy_directory / name, offset)
        differences = compare_forks(expected, index_forks(copy_directory))
        flip_byte(copy_directory / name, offset)
        return differences

    last_block_offset = (copy_directory / table).stat().st_size - PAGE_SIZE
    for name, offset in [
        (ranges, 4),  # pd_lsn
        (table, 10),  # pd_flags
        (table, 5 * PAGE_SIZE + 8000),
        (f"{table}_vm", 4000),
        (f"{table}_fsm", 2 * PAGE_SIZE + 4200),
        (ranges, PAGE_SIZE + 4000),
    ]:
        (difference,) = compare_with_flipped_byte(name, offset)
        assert difference.startswith(f"{name}: block={offset // PAGE_SIZE} differs in 1 bytes")
    for name, offset in [(table, 8), (table, last_block_offset + 1000), (f"{table}_fsm", 24)]:
        assert compare_with_flipped_byte(name, offset) == []

    (copy_directory / f"{table}_vm").rename(copy_directory / f"{table}_init")
    with (copy_directory / table).open("ab") as file:
        file.write(bytes(PAGE_SIZE))
    missing, unexpected, resized = compare_forks(expected, index_forks(copy_directory))
    assert (missing, unexpected) == (f"{table}_vm: missing", f"{table}_init: unexpected")
    assert "segment sizes" in resized


def test_backup_with_tablespaces_and_temporary_files(
    start_server, create_database, scratch_directory
):
    server = start_server()
    location = scratch_directory / "tablespace"
    location.mkdir()
    postgres.grant_to_server_user(location)
    server.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{location}';
        CREATE TABLESPACE in_place LOCATION '';
        CREATE UNLOGGED TABLE cache (id int PRIMARY KEY) TABLESPACE in_place;
        SET default_tablespace = linked; {WORKLOAD}"""
    )
    recording = Recording.start(server, f"--tablespace-mapping={location}={location}_copy")
    # pg_basebackup omits such files, but a backup made by copying has them.
    unlogged_path = server.run_sql("SELECT pg_relation_filepath('cache')")
    for name in (unlogged_path, f"{unlogged_path}_vm", "base/5/t3_99999"):
        (recording.backup_directory / name).write_bytes(b"x" * PAGE_SIZE)
    (recording.backup_directory / "backup_manifest").unlink()
    server.run_sql("UPDATE items SET id = -id WHERE id % 7 = 0")
    lsn = server.mark_lsn()
    database = create_database(recording, 4, 7)
    database.append()
    database.compare_with_recovery(lsn)


def test_unusable_backups_are_refused(start_server, create_database, scratch_directory):
    server = start_server()
    recording = Recording.start(server)

    def expect_refusal(directory, cause):
        with pytest.raises(RuntimeError, match=cause):
            create_database(Recording(directory, server.wal_directory), 1, 1, name="refused")

    expect_refusal(scratch_directory / "missing", "No such file")
    expect_refusal(server.data_directory, "running server")
    block_size_offset = 216
    for cause, damage in {
        "PostgreSQL 14; only": lambda copy: (copy / "PG_VERSION").write_text("14\n"),
        "PostgreSQL 19; only": lambda copy: (copy / "PG_VERSION").write_text("19\n"),
        "but PG_VERSION has 16": lambda copy: (copy / "PG_VERSION").write_text("16\n"),
        "block_size=4096": lambda copy: postgres.set_control_field(copy, block_size_offset, 4096),
        "pg_control has CRC": lambda copy: flip_byte(copy / "global/pg_control", 40),
        "no backup_label": lambda copy: (copy / "backup_label").unlink(),
        "cannot parse": lambda copy: (copy / "backup_manifest").write_text("{"),
        "1259 is in backup_manifest": lambda copy: (copy / "base/5/1259").unlink(),
        "1259 has size=0": lambda copy: (copy / "base/5/1259").write_bytes(b""),
        "1259 has CRC32C=": lambda copy: flip_byte(copy / "base/5/1259", 9000),
    }.items():
        copy_directory = shutil.copytree(recording.backup_directory, scratch_directory / "copy")
        damage(copy_directory)
        expect_refusal(copy_directory, cause)
        shutil.rmtree(copy_directory)
    create_database(recording, 1, 1, name="refused")


def test_export_and_verify_refuse_unusable_arguments(
    start_server, create_database, scratch_directory
):
    server = start_server()
    database = create_database(Recording.start(server), 4, 7)
    lsn = server.mark_lsn()
    database.append(lsn)
    output_directory = scratch_directory / "output"
    for cause, export_lsn, directory in [
        ("is not empty", lsn, scratch_directory),
        (
            f"beyond the end of the log, {format_lsn(database.get_commit_lsn())}",
            lsn + 1000,
            output_directory,
        ),
        ("below the base backup's consistency point", 8, output_directory),
    ]:
        with pytest.raises(RuntimeError, match=cause):
            database.export(export_lsn, directory)
    assert not output_directory.exists()
    with pytest.raises(RuntimeError, match="beyond the end of the log"):
        database.verify(lsn + 1000)


def test_verify_covers_a_database_larger_than_its_memory(start_server, create_database):
    server = start_server()
    database = create_database(Recording.start(server), 4, 7)
    server.run_sql(f"{WORKLOAD} CREATE DATABASE copy STRATEGY FILE_COPY")
    lsn = server.mark_lsn()
    database.append()
    one_pass, several_passes = database.verify(lsn), database.verify(lsn, "--memory-mib=4")
    assert one_pass["pass_count"] == 1 and several_passes["pass_count"] >= 7
    assert one_pass["page_count"] == several_passes["page_count"]


def test_verify_starts_from_stored_pages_once_the_log_is_released(start_server, start_cluster):
    server = start_server()
    cluster = start_cluster(
        "--workers=2", "--memory-mib=1024", "--controller-options=collection-interval=0.2"
    )
    database = OracleDatabase(cluster, "released", Recording.start(server))
    database.create(4, 7, keeps_history=False)
    server.run_sql(f"{WORKLOAD} CREATE DATABASE copy")
    database.append()
    base_lsn = database.get_commit_lsn()
    database.run_command("database", "lease", f"--lsn={format_lsn(base_lsn)}", "--duration=3600")
    database.wait_for_retention()
    wait_until(lambda: database.verify(base_lsn)["base_lsn"] != "0/0", "the log is released")

    server.run_sql("DELETE FROM items WHERE id > 15000; VACUUM items")
    lsn = server.mark_lsn()
    database.append(lsn)
    report = database.verify(lsn, "--memory-mib=8")
    assert report["base_lsn"] == format_lsn(base_lsn) and report["pass_count"] > 1
    assert report["record_counts"]["Heap/DELETE"] == 4995
    assert b"has been released" in database.run_command("verify", f"--lsn={format_lsn(lsn)}")


def test_verify_leases_the_lsn_of_its_stored_pages(start_server, start_cluster):
    server = start_server()
    cluster = start_cluster(
        "--workers=2", "--memory-mib=1024", "--controller-options=collection-interval=0.2"
    )
    database = OracleDatabase(cluster, "released", Recording.start(server))
    database.create(1, 7, keeps_history=False)
    database.append(server.mark_lsn())
    database.wait_for_retention()
    base_lsn = database.get_commit_lsn()
    wait_until(lambda: database.verify(base_lsn)["base_lsn"] != "0/0", "the log is released")

    start_time = time.monotonic()
    database.verify(base_lsn)
    server.run_sql("CREATE TABLE items AS SELECT 1")
    database.append(server.mark_lsn())
    database.wait_for_retention()
    assert time.monotonic() - start_time > 19  # The lease lasts for 20 s.


def test_dropped_vm_clears_fail_both_comparisons(start_server, start_cluster):
    server = start_server()
    cluster = start_cluster("--workers=2", "--memory-mib=1024", has_hooks=True)
    cluster.activate_hook("defect.router.drop_vm_clears")
    cluster.activate_hook("defect.shard.skip_audit")  # The auditor would refuse the page first.
    database = OracleDatabase(cluster, "defective", Recording.start(server))
    database.create(4, 7, keeps_history=True)
    server.run_sql(WORKLOAD)
    lsn = server.mark_lsn()
    database.append(lsn)
    with pytest.raises(AssertionError, match="_vm: block=0 differs"):
        database.compare_with_recovery(lsn)
    with pytest.raises(RuntimeError, match=r"first key=1663/5/\d+:vm:0"):
        database.verify(lsn, "--memory-mib=8")
