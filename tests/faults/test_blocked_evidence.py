"""Evidence that a successor cannot check fails only the reads of its own page."""

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.security.test_branch_evidence import append_hint_image
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit, list_objects, wait_for_log_removal
from tests.support.wal_generator import WalGenerator, make_key

DAMAGED_KEY, CONTRADICTED_KEY, INTACT_KEY = make_key(100), make_key(1002), make_key(1001)


def append_images(writer, wal, blocks):
    for block in blocks:
        wal.append_page_image(make_key(block))
    writer.append(wal.take_chunk())


def test_unrepairable_block_leaves_other_pages_of_a_sealed_shard_readable(
    start_cluster, create_client
):
    cluster = start_cluster(
        "--shard-servers=1", "--memory-mib=256", "--controller-options=collection-interval=0.3"
    )
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=1", "--retention=0")
    wal, database = WalGenerator(), create_client(cluster).open_database("db")
    writer = database.open_writer()
    append_images(writer, wal, range(256))
    next_index = database.get_log_status().commit_position.index + 1
    for _ in range(80):
        append_images(writer, wal, range(1000, 1064))
    wait_until(lambda: database.get_log_status().first_index >= next_index, "the log is released")
    wait_for_log_removal(cluster, next_index)
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == wal.end_lsn,
        "retention has advanced",
    )
    cluster.run("database", "set-retention", "db", "--retention=3600")
    wal.append_page_delta(CONTRADICTED_KEY)
    lsn, pages = writer.append(wal.take_chunk()), dict(wal.pages)
    cluster.run("shard", "split", "db", "--shard=1", "--cut-hash=ffff0000")  # All keys go left.
    cluster.stop()
    cluster.erase_disk("shard-1")
    offsets = {
        path: path.read_bytes().find(pages[DAMAGED_KEY][1000:1032])
        for path in list_objects(cluster, "*")
        if path.is_file()
    }
    assert max(offsets.values()) >= 0
    for path, offset in offsets.items():
        if offset >= 0:
            flip_bit(path, offset)
    cluster.start()

    database = create_client(cluster, retry_seconds=60).open_database("db")
    for block in range(256):
        append_hint_image(wal, make_key(block), pages[make_key(block)])
    page = pages[CONTRADICTED_KEY]
    append_hint_image(wal, CONTRADICTED_KEY, page[:4000] + b"mismatch" + page[4008:])
    cluster.kill_node("shard-1")  # Ends the lease from before the evidence.
    database.open_writer().append(wal.take_chunk())
    cluster.start_node("shard-1")
    assert database.get_page(INTACT_KEY, lsn).content == pages[INTACT_KEY]
    with pytest.raises(PagestoreError, match="evidence=hint_image") as error:
        database.get_page(CONTRADICTED_KEY, lsn)
    assert error.value.code == ErrorCode.CORRUPTION
