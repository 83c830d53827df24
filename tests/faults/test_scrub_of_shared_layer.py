"""After a split, one shard's repair of a shared layer does not repair the other shards."""

import contextlib
import time

import pytest
from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit, list_objects, wait_for_log_removal
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


@pytest.mark.parametrize("splits_shard", [False, True])
def test_scrub_fails_while_a_page_is_unreadable(start_cluster, create_client, splits_shard):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256", FAST_RETENTION_OPTION)
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=1", "--retention=0")
    database, wal = create_client(cluster, 5).open_database("db"), WalGenerator()
    writer = database.open_writer()
    for block in range(2304):  # More than one archive object, so that the first is released.
        wal.append_page_image(make_key(block))
        if block % 128 == 127:
            writer.append(wal.take_chunk())
    wait_until(
        lambda: (
            parse_lsn(cluster.show_database("db")["retention_lsn"]) >= wal.end_lsn
            and database.get_log_status().first_index > 1
        ),
        "retention reaches the commit LSN and the log is released",
    )
    wait_for_log_removal(cluster, database.get_log_status().first_index)
    cluster.run("database", "set-retention", "db", "--retention=86400")
    if splits_shard:
        cluster.run("shard", "split", "db", "--shard=1")
    wal.append_page_image(make_key(2304))
    writer.append(wal.take_chunk())
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
    time.sleep(2)  # Lets a running compaction finish.
    for path in list_objects(cluster, "layer"):
        with contextlib.suppress(FileNotFoundError):  # Collected.
            if path.stat().st_size > 2**20:
                flip_bit(path, 100_000)
    actions.erase_shard_caches(cluster)

    result = cluster.run("scrub", "--rate-mib=4000", check=False)
    with pytest.raises(PagestoreError, match="(?i)corrupt|checksum|CRC|quarantined"):
        count_wrong_pages(database, wal.pages, wal.end_lsn)
    assert result.returncode == 1, f"scrub succeeds: {result.stdout.decode()}"
