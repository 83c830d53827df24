"""The number and the rate of the S3 requests with which one worker flushes many shards."""

import contextlib
import itertools
import statistics
import threading
import time

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator

# Only the shard server signs its requests for this region.
WORKER_REGION = "us-west-2"


class WorkerRequestProxy(HttpProxy):
    """Records the worker's requests. With is_throttling, it refuses every tenth."""

    def __init__(self, target_address):
        self.is_throttling = False
        self.request_times = []
        self.upload_count = 0
        self._lock = threading.Lock()
        super().__init__(target_address)

    def refuse_request(self, headers):
        if WORKER_REGION not in headers["Authorization"]:
            return None
        with self._lock:
            self.request_times.append(time.monotonic())
            if self.is_throttling and len(self.request_times) % 10 == 0:
                return 503, b"<Error><Code>SlowDown</Code></Error>"
            self.upload_count += int(headers.get("Content-Length", 0)) > 0
        return None


@pytest.fixture
def proxy(minio):
    with contextlib.closing(WorkerRequestProxy(minio.address)) as proxy:
        yield proxy


@pytest.fixture
def start_flush(proxy, start_cluster, create_client, monkeypatch):
    """Returns a function that appends pages to 64 shards, which retention then flushes.

    Its result is a function that returns whether the flush has ended.
    """
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    monkeypatch.setenv("AWS_REGION", "us-east-1")
    location = f"--object-store=http://{proxy.address}/pages"
    cluster = start_cluster(*SIZE_OPTIONS, location, FAST_RETENTION_OPTION)
    cluster.environment["AWS_REGION"] = WORKER_REGION
    cluster.restart_node("shard-1")
    actions.wait_until_servers_are_up(cluster)
    cluster.run("database", "create", "db", "--shards=64", "--stripe-size=1", "--retention=0")
    writer = create_client(cluster, 120).open_database("db").open_writer()

    def start():
        lsn = writer.append(WalGenerator().make_chunk(512, 512))
        return lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) >= lsn

    return start


def test_upload_takes_at_most_three_requests(proxy, start_flush):
    wait_until(start_flush(), "all shards are flushed", 120)
    ratio = len(proxy.request_times) / proxy.upload_count
    check_promise(ratio <= 3, f"an upload has taken {ratio:.1f} requests")


def test_refusals_at_any_rate_do_not_minimize_the_rate(proxy, start_flush):
    def is_flushed_at_a_higher_rate():
        times = proxy.request_times[first_index:]
        intervals = [later - earlier for earlier, later in itertools.pairwise(times[-21:])]
        is_paced = len(intervals) == 20 and statistics.median(intervals) > 0.1
        check_promise(not is_paced, f"under 10 requests/s after request_count={len(times)}")
        return is_flushed()

    first_index = len(proxy.request_times)
    proxy.is_throttling = True
    is_flushed = start_flush()
    wait_until(is_flushed_at_a_higher_rate, "all shards are flushed", 120)
