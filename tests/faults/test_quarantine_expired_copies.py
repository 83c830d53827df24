"""Copies of a failed page, after compaction has dropped the barriers of their history."""

import struct

import pytest
from pagestore import PagestoreError, Relation

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn, parse_lsn
from tests.support.wal_generator import PAGE_SIZE, WalGenerator, make_key, pack_relation

SOURCE, FIRST_COPY, OTHER = (Relation(1663, oid, 16384) for oid in (5, 6, 7))


@pytest.fixture
def cluster(start_cluster):
    # That budget makes the log release its entries early. A key rebuild would find a copy in them.
    return start_cluster(
        *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=128"),
        FAST_RETENTION_OPTION,
        "--shard-server-options=compaction-fanout=2",
        "--log-server-options=memory-mib=256",
    )


def append_contradicting_hint_image(wal, key):
    page = wal.pages[key][:4000] + b"mismatch" + wal.pages[key][4008:]
    reference = struct.pack("<BBHHHB", 0, 0x10, 0, PAGE_SIZE, 0, 2) + pack_relation(key.relation)
    wal.append_record(0, 0xA0, reference + struct.pack("<I", key.block) + page)


def append_and_expire(cluster, writer, wal, relation, blocks):
    for block in blocks:
        wal.append_page_image(make_key(block, relation))
    writer.append(wal.take_chunk())
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == wal.end_lsn,
        "retention reaches the commit LSN",
    )


def lease_lsn(cluster, lsn):
    cluster.run("database", "lease", "db", f"--lsn={format_lsn(lsn)}", "--duration=600")


def test_copy_of_a_failed_page_is_refused_after_a_merge(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    writer, key = database.open_writer(), make_key(0, SOURCE)
    wal.append_page_image(key)
    wal.append_page_delta(key)
    append_and_expire(cluster, writer, wal, OTHER, range(1500))  # Too large for later compactions.
    wal.append_database_copy(5, 6)
    for first_block in range(1500, 1540, 8):
        append_and_expire(cluster, writer, wal, OTHER, range(first_block, first_block + 8))
    cluster.run("shard", "merge", "db", "--shard=1", "--with=2")
    append_and_expire(cluster, writer, wal, OTHER, [0])
    failed_lsn = wal.end_lsn
    lease_lsn(cluster, failed_lsn)
    append_contradicting_hint_image(wal, key)
    database.get_page(key, writer.append(wal.take_chunk()))
    with pytest.raises(PagestoreError, match="evidence=hint_image"):
        database.get_page(key, failed_lsn)
    with pytest.raises(PagestoreError, match="evidence=hint_image"):
        database.get_page(make_key(0, FIRST_COPY), wal.end_lsn)


def test_truncation_ends_a_quarantine_for_later_copies(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    writer, key = database.open_writer(), make_key(1, SOURCE)
    wal.append_page_image(key)
    wal.append_page_delta(key)
    wal.append_database_copy(5, 6)
    append_contradicting_hint_image(wal, key)
    writer.append(wal.take_chunk())
    with pytest.raises(PagestoreError, match="evidence=hint_image"):
        database.get_page(make_key(1, FIRST_COPY), wal.end_lsn)
    # Block 1 becomes a zero page within the fork, as after a bulk extension.
    wal.append_truncation(FIRST_COPY, 0)
    for _ in range(6):
        append_and_expire(cluster, writer, wal, FIRST_COPY, range(2, 200))
    assert not database.get_page(make_key(1, FIRST_COPY), wal.end_lsn).is_present
    lease_lsn(cluster, wal.end_lsn)
    wal.append_database_copy(6, 7)
    lsn = format_lsn(writer.append(wal.take_chunk()))
    cluster.run("export", "db", f"--lsn={lsn}", f"--output-directory={cluster.directory}/export")
