"""What an image proves about earlier versions of its page, and about their FSM slots."""

import struct

import pytest

from tests.faults.test_quarantine import (
    SEGMENT_BYTES,
    advance_retention,
    append_altered_prune,
    check_fsm_leaf_is_exact_or_refused,
    create_database,
    kill_shard_servers,
    read_fsm_leaf,
    source,
    split_first_shard,
)
from tests.support.altered_wal import ROW_TEXT
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import compute_crc32c, find_record

__all__ = ["create_database", "source"]


@pytest.mark.parametrize(
    "statement", ["INSERT INTO account VALUES ('third')", "COPY account FROM PROGRAM 'echo third'"]
)
def test_ordinary_image_is_evidence_against_the_other_tuples(create_database, source, statement):
    database = create_database()
    lsn = database.append_altered_record()
    source.run_sql(f"CHECKPOINT; {statement}")  # Sets no hint, and so logs no hint image.
    assert database.read_page_state(database.append_wal()) == "intact"
    assert database.read_page_state(lsn) == "quarantined"
    options = [f"--relation={database.relation}", "--block=0", f"--lsn={lsn}"]
    result = database.cluster.run("page", "get", "db", *options, check=False)
    assert b"has_wrong_free_space" not in result.stderr


@pytest.mark.parametrize("layout", ["one_shard", "eight_shards", "split"])
def test_cached_fsm_leaf_of_a_failed_version_is_refused_until_its_next_image(
    create_database, source, layout
):
    database = create_database(shard_count=8 if layout == "eight_shards" else 1)
    cluster = database.cluster
    failed_lsn = append_altered_prune(database)
    assert read_fsm_leaf(database, failed_lsn).returncode == 0
    if layout == "split":
        split_first_shard(database)
    lsn = database.append_evidence()
    wait_until(
        lambda: b"is quarantined" in read_fsm_leaf(database, failed_lsn).stderr,
        "the leaf is refused",
    )
    kill_shard_servers(cluster)
    cluster.start()
    assert database.read_page_state(failed_lsn) == "quarantined"
    assert b"is quarantined" in read_fsm_leaf(database, lsn).stderr

    source.run_sql("VACUUM account")
    lsn = database.append_wal()
    assert read_fsm_leaf(database, lsn).returncode == 0
    check_fsm_leaf_is_exact_or_refused(database, lsn)
    advance_retention(database, lsn)
    wait_until(
        lambda: cluster.sum_metric("pagestore_storage_quarantine_entries") == 0,
        "the entries have expired",
    )


@open_bug("bug-vacuum-keeps-fsm-quarantine")
def test_vacuum_ends_the_quarantine_of_an_fsm_leaf_that_is_current(create_database, source):
    database = create_database()
    failed_lsn = append_altered_prune(database)
    # The aborted deletion leaves a hint bit to set, and updates no slot.
    source.run_sql("VACUUM account; BEGIN; DELETE FROM account WHERE note = 'third'; ROLLBACK")
    database.append_evidence()
    database.wait_for_quarantine(failed_lsn)
    wait_until(
        lambda: database.cluster.sum_metric("pagestore_storage_quarantine_entries") == 2,
        "the leaf has an entry",
    )
    source.run_sql("CHECKPOINT; VACUUM account")
    result = read_fsm_leaf(database, database.append_wal())
    check_promise(result.returncode == 0, result.stderr.decode())


def check_fsm_leaf_after_a_missed_record(database, statement):
    """statement logs the page's next image."""
    source = database.source
    source.run_sql("""
        CREATE TABLE account (note text);
        ALTER TABLE account ALTER note SET STORAGE PLAIN;
        INSERT INTO account VALUES (repeat('x', 6800));
        SELECT pg_switch_wal()""")
    database.select_page("account")
    start_lsn = source.mark_lsn()
    source.run_sql("INSERT INTO account VALUES (repeat('y', 500))")
    source.mark_lsn()
    # Moves that insertion to another relation.
    record_lsn, _ = find_record(source.wal_directory, start_lsn, f"--relation={database.relation}")
    segment = (source.wal_directory / f"{1:08X}{record_lsn // SEGMENT_BYTES:016X}").read_bytes()
    offset = record_lsn % SEGMENT_BYTES
    record = segment[offset : offset + struct.unpack_from("<I", segment, offset)[0]]
    relation = struct.pack("<III", *map(int, database.relation.split("/")))
    header, body = record[:20], record[24:].replace(relation, struct.pack("<III", 1663, 5, 99999))
    database.replace_logged_bytes(
        record, header + struct.pack("<I", compute_crc32c(body + header)) + body
    )
    failed_lsn = database.append_wal()
    source.run_sql(f"CHECKPOINT; {statement}")
    lsn = database.append_wal()
    wait_until(lambda: "quarantined" in database.read_page_state(failed_lsn), "the page fails")
    check_fsm_leaf_is_exact_or_refused(database, lsn)


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO account VALUES ('third')",
        "COPY account FROM PROGRAM 'seq 2'",
        "UPDATE account SET note = 'third' WHERE note LIKE 'y%'",
        "SELECT count(*) FROM account",
    ],
    ids=["insert", "copy", "update", "hint"],
)
def test_fsm_slot_does_not_come_from_a_version_that_has_missed_a_record(
    create_database, source, statement
):
    check_fsm_leaf_after_a_missed_record(create_database(), statement)


def test_fsm_slot_does_not_come_from_a_version_in_a_failed_range(create_database, source):
    database = create_database()
    source.run_sql(f"""
        CREATE TABLE filler (note text) WITH (fillfactor = 10);
        INSERT INTO filler SELECT repeat('x', 450) || '{ROW_TEXT}' FROM generate_series(1, 4200)""")
    database.alter_logged_rows()
    source.run_sql("CHECKPOINT; SELECT count(*) FROM filler")
    database.append_wal()
    wait_until(
        lambda: database.cluster.sum_metric("pagestore_storage_quarantine_entries") > 4096,
        "further failures become ranges",
        300,
    )
    check_fsm_leaf_after_a_missed_record(database, "SELECT count(*) FROM account")
