"""The Python calls that follow a timed-out read while no controller answers a route request."""

import time

import pytest
from pagestore import ErrorCode, PagestoreError
from pagestore.connection import ConnectionPool
from pagestore.messages import GetRoute

from tests.support.wal_generator import WalGenerator, make_key

RETRY_SECONDS = 10


def test_timed_out_read_costs_later_calls_one_bounded_refresh(
    start_cluster, create_client, monkeypatch
):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster, RETRY_SECONDS).open_database("db")
    writer, generator, key = database.open_writer(), WalGenerator(), make_key(0)
    lsn = writer.append(generator.make_chunk(block_count=1))
    database.get_page(key, lsn)
    send_request, requests = ConnectionPool.send_request, []

    def record_request(pool, address, request, limits):
        requests.append((request, limits.deadline - time.monotonic()))
        return send_request(pool, address, request, limits)

    def get_refresh_timeout(function, *arguments):
        """Returns the timeout of a route request that precedes the first attempt, or 0."""
        requests.clear()
        function(*arguments)
        request, timeout_seconds = requests[0]
        return timeout_seconds if isinstance(request, GetRoute) else 0

    monkeypatch.setattr(ConnectionPool, "send_request", record_request)
    cluster.pause_node("controller-1")
    try:
        with pytest.raises(PagestoreError) as failure:
            database.get_page(key, lsn + 8192)
        assert failure.value.code == ErrorCode.TIMEOUT
        # No seed is skipped because it was silent a moment ago.
        monkeypatch.setattr("pagestore.route_cache._SEED_PAUSE_SECONDS", 0)
        assert get_refresh_timeout(writer.append, generator.make_chunk(block_count=1)) == 0
        assert get_refresh_timeout(database.get_commit_lsn) == 0
        assert 0 < get_refresh_timeout(database.get_page, key, lsn) <= RETRY_SECONDS / 2
        assert get_refresh_timeout(database.get_page, key, lsn) == 0
    finally:
        cluster.resume_node("controller-1")
