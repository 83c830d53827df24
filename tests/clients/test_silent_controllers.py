"""The Python calls that follow a timed-out read while no controller answers a route request."""

import time

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.support.wal_generator import WalGenerator, make_key

RETRY_SECONDS = 10


def test_timed_out_read_costs_later_calls_at_most_one_bounded_refresh(start_cluster, create_client):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster, RETRY_SECONDS).open_database("db")
    writer, generator, key = database.open_writer(), WalGenerator(), make_key(0)
    lsn = writer.append(generator.make_chunk(block_count=1))
    database.get_page(key, lsn)
    cluster.pause_node("controller-1")
    try:
        with pytest.raises(PagestoreError) as failure:
            database.get_page(key, lsn + 8192)
        assert failure.value.code == ErrorCode.TIMEOUT
        start_time = time.monotonic()
        assert writer.append(generator.make_chunk(block_count=1)) == database.get_commit_lsn()
        for _ in range(20):
            assert database.get_page(key, lsn).is_present
        assert time.monotonic() - start_time <= RETRY_SECONDS / 2
    finally:
        cluster.resume_node("controller-1")
