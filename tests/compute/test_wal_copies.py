"""Backups and WAL archives that are taken directly from a compute or a replica."""

import os
import signal
import struct
import subprocess
from contextlib import suppress

import psycopg2
import pytest

from tests.compute.test_eviction import get_file_path
from tests.compute.test_large_records import receive_wal, switch_segment
from tests.compute.test_replica import wait_for_replay
from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

__all__ = ["password_path", "start_wal_server"]

PAGE_SIZE = 8192
MIB = 1 << 20


def test_no_page_of_a_replica_is_ahead_of_the_end_of_a_backup(create_database, start_compute):
    create_database()
    primary = start_compute(full_page_writes="on", autovacuum="off")
    primary.run_sql("create table t as select generate_series(1, 10000) id", "vacuum", "checkpoint")
    replica = start_compute("--read-only")
    primary.run_sql("delete from t where id % 250 = 1")
    wait_for_replay(primary, replica)
    path = get_file_path(replica, "t")
    for _ in range(5):
        wait_for_replay(primary, replica)
    content = path.read_bytes()
    [(end_lsn,)] = replica.run_sql("select min_recovery_end_lsn::text from pg_control_recovery()")
    for offset in range(0, len(content), PAGE_SIZE):
        high_bits, low_bits = struct.unpack_from("<II", content, offset)
        assert high_bits << 32 | low_bits <= parse_lsn(end_lsn)
    assert replica.run_sql("select count(*) from t") == [(9960,)]


def test_replica_has_the_wal_before_its_start_and_its_restartpoint(create_database, start_compute):
    create_database()
    primary = start_compute()
    primary.run_sql("create table t as select generate_series(1, 1000) id", "checkpoint")
    replica = start_compute("--read-only")
    primary.run_sql("insert into t table t", "checkpoint")
    [(name, size)] = primary.run_sql("select * from pg_walfile_name_offset(pg_current_wal_lsn())")
    wait_for_replay(primary, replica)
    replica.run_sql("checkpoint")
    for _ in range(5):
        wait_for_replay(primary, replica)
    primary_wal, replica_wal = (
        (compute.mount_point / "pg_wal" / name).read_bytes()[:size]
        for compute in (primary, replica)
    )
    assert replica_wal == primary_wal


def test_archive_mode_is_refused(create_database, start_compute):
    create_database()
    with pytest.raises(RuntimeError, match=r"refuses archive_mode=on.*wal serve"):
        start_compute(archive_mode="on")
    compute = start_compute()
    for value in ("on", "always", "TRUE"):
        with pytest.raises(psycopg2.Error, match="Operation not supported"):
            compute.run_sql(f"alter system set archive_mode = '{value}'")
    assert "wal serve" in compute.read_log()
    for options, value in [((), "on"), (("--read-only",), "always")]:
        with pytest.raises(RuntimeError, match=f"refuses archive_mode={value}"):
            start_compute(*options, archive_mode=value)
    compute.run_sql("alter system set archive_mode = off", "create table t()")
    assert start_compute().run_sql("show archive_mode") == [("off",)]


def test_archive_continues_after_a_kill_within_a_record(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database("--wal-segsize=1")
    compute = start_compute(autovacuum="off")
    replica = start_compute("--read-only")
    archive = scratch_directory / "archive"
    # Its periodic record would flush the end of the message.
    query = "select pid from pg_stat_activity where backend_type = 'background writer'"
    [(writer_pid,)] = compute.run_sql(query)
    with receive_wal(compute.conninfo, archive), compute.open_session() as session:
        os.kill(writer_pid, signal.SIGSTOP)
        try:
            query = "select * from pg_walfile_name_offset(pg_current_wal_insert_lsn())"
            [(first_name, offset)] = session.run_sql("begin", query)
            # It ends in the next segment's first page, and the WAL writer flushes only full pages.
            content = f"repeat('x', {MIB - offset})"
            session.run_sql(f"select pg_logical_emit_message(true, 'aborted', {content})")
            wait_until((archive / first_name).exists, "the first segment is complete")
            compute.kill()
        finally:
            with suppress(ProcessLookupError):
                os.kill(writer_pid, signal.SIGCONT)
    compute = start_compute()
    compute.run_sql("select pg_logical_emit_message(true, 'successor', '')")
    end_lsn, last_name = switch_segment(compute)
    with receive_wal(format_conninfo(start_wal_server()), archive):
        wait_until((archive / last_name).exists, "the last segment is complete")
    records = postgres.run_program(
        "pg_waldump", "-p", archive, "-e", end_lsn, first_name, last_name
    )[0]
    assert "OVERWRITE_CONTRECORD" in records
    assert 'prefix "successor"' in records
    wait_for_replay(compute, replica)
    assert replica.read_metric("replacements_total") == 0


def test_free_space_map_has_a_valid_checksum_after_a_partial_eviction(
    create_database, start_compute
):
    create_database("--data-checksums")
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "create table t as select generate_series(1, 20000) id",
        "create table filler as select generate_series(1, 100000)",
        "vacuum t",
    )
    compute.stop()
    compute = start_compute(cache_mib=1, autovacuum="off")
    heap_path = get_file_path(compute, "t")
    path = heap_path.with_name(f"{heap_path.name}_fsm")
    old_content = path.read_bytes()
    # Only the redo of the pruning updates the map.
    compute.run_sql("delete from t where id % 2 = 0", *["select count(*) from t"] * 2, "checkpoint")
    get_file_path(compute, "filler").read_bytes()
    compute.drop_kernel_cache([path], offset=2 * PAGE_SIZE + PAGE_SIZE // 2)
    compute.run_client("pg_basebackup", "--target=blackhole", "-Xnone", "-cfast")
    assert path.read_bytes() != old_content


def test_changed_heap_page_has_a_valid_checksum_after_a_partial_eviction(
    create_database, start_compute
):
    create_database("--data-checksums")
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "create table t as select generate_series(1, 10) id",
        "create table filler as select generate_series(1, 100000)",
        "vacuum freeze",
    )
    compute.stop()
    compute = start_compute(cache_mib=1, autovacuum="off")
    path = get_file_path(compute, "t")
    old_page = path.read_bytes()
    compute.run_sql("insert into t values (11)")
    get_file_path(compute, "filler").read_bytes()
    compute.drop_kernel_cache([path], offset=PAGE_SIZE // 2)
    page = path.read_bytes()
    compute.drop_kernel_cache([path])
    assert page in (old_page, path.read_bytes()), "the page has halves of two versions"


def test_backup_accepts_an_index_page_that_changes_after_a_partial_eviction(
    create_database, start_compute
):
    create_database("--data-checksums")
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "create table item (id int primary key)",
        "insert into item select generate_series(1, 50)",
        "create table filler as select generate_series(1, 200000)",
        "vacuum freeze",
    )
    compute.stop()
    compute = start_compute(cache_mib=1, autovacuum="off", bgwriter_lru_maxpages=0)
    compute.run_sql("set enable_seqscan = off", "select id from item where id = 7")
    compute.run_sql("select count(*) from filler")  # Evicts the leaf from the compute's cache.
    compute.drop_kernel_cache([get_file_path(compute, "item_pkey")], PAGE_SIZE + PAGE_SIZE // 2)
    # The backup blocks on its full pipe, long before it reaches the last database.
    options = ["-d", compute.conninfo, "-cfast", "-Xnone", "-Ft", "-D-"]
    with postgres.start_program(
        "pg_basebackup", *options, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        query = "select from pg_stat_progress_basebackup where backup_streamed > 0"
        wait_until(lambda: compute.run_sql(query), "the backup copies files")
        compute.run_sql("insert into item values (51)")
        while os.read(process.stdout.fileno(), MIB):
            pass
        error_text = process.communicate()[1]
    assert process.returncode == 0, error_text


def test_copy_of_a_relation_has_the_pages_that_the_kernel_has_not_written_back(
    create_database, start_compute
):
    create_database("--data-checksums")
    compute = start_compute(autovacuum="off", shared_buffers="1MB")
    with compute.open_session() as session:
        session.run_sql(
            "create table t as select 'first row' note",
            "create table filler (id int)",
            "insert into filler select generate_series(1, 200000)",  # Evicts the buffer of t.
        )
        assert b"first row" in get_file_path(compute, "t").read_bytes()
