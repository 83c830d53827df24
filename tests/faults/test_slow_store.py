"""An object store that is equally slow for all nodes, and fails no request."""

import contextlib
import random
import time
from urllib.parse import urlsplit

from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


class SlowProxy(HttpProxy):
    delay_seconds = 0

    def forward_request(self, _path, body, send):
        time.sleep(self.delay_seconds)
        return send(body)


def test_slow_store_moves_no_shard(minio, start_cluster, create_client, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(SlowProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        cluster = start_cluster(
            *("--shard-servers=3", "--controllers=1", "--workers=1", "--memory-mib=128"),
            f"--object-store=http://{proxy.address}/pages",
            "--controller-options=warm-replica-reads=0,load-operations=0,rebalance-moves=0",
        )
        cluster.run("database", "create", "db", "--shards=3", "--stripe-size=1", "--retention=3600")
        database, wal = create_client(cluster).open_database("db"), WalGenerator()
        writer = database.open_writer()
        generator = random.Random(1)

        def append_mib():
            for _ in range(128):
                wal.append_page_image(make_key(generator.randrange(2000)))
            for key in generator.sample(list(wal.pages), 100):
                wal.append_page_delta(key)
            writer.append(wal.take_chunk())

        for _ in range(24):
            append_mib()
        wait_until(
            lambda: list(minio.bucket_directory.glob("databases/*/shards/*.manifest")), "a flush"
        )

        def list_primaries():
            return [shard["server"] for shard in cluster.show_database("db")["shards"]]

        time.sleep(1)  # The other shards publish too.
        proxy.delay_seconds = 1.5
        cluster.run("shard", "migrate", "db", "--shard=1", f"--to={list_primaries()[1]}")
        expected_primaries = list_primaries()
        end_time = time.monotonic() + 50
        while time.monotonic() < end_time:
            append_mib()
            pages = dict(generator.sample(list(wal.pages.items()), 6))
            assert count_wrong_pages(database, pages, wal.end_lsn) == 0
            time.sleep(1)
            assert list_primaries() == expected_primaries
