"""A fault of the object store that affects every server alike moves no shard."""

import contextlib
import time
from urllib.parse import urlsplit

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import append_pages
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator


class UploadRefusingProxy(HttpProxy):
    is_enabled = False
    refused_probe_count = 0

    def forward_request(self, path, body, send):
        time.sleep(0.02)
        if self.is_enabled and send.__self__.command == "PUT":
            self.refused_probe_count += "/upload-probe" in path
            return 403, b"<Error><Code>AccessDenied</Code></Error>"
        return send(body)


def test_refused_uploads_move_no_shard(minio, start_cluster, create_client, monkeypatch):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(UploadRefusingProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        sizes = ["--controllers=1", "--shard-servers=3", "--workers=1", "--memory-mib=128"]
        cluster = start_cluster(*sizes, f"--object-store=http://{proxy.address}/pages")
        database = GeneratedDatabase(cluster, create_client(cluster, 5), retention_seconds=3600)
        for _ in range(12):
            database.append_pages(256)
        database.check_pages()
        server_name = database.list_shards()[0]["server"]
        proxy.is_enabled = True
        for _ in range(10):
            database.append_pages(256)

        def count_probes_without_migration():
            assert database.list_shards()[0]["server"] == server_name
            database.check_pages()
            return proxy.refused_probe_count

        # A server probes twice per second, and its shards would leave after about 7 s.
        wait_until(lambda: count_probes_without_migration() >= 45, "the probes have failed", 120)


class ProbeRecordingProxy(UploadRefusingProxy):
    def __init__(self, target_address):
        self.probe_paths = set()
        super().__init__(target_address)

    def forward_request(self, path, body, send):
        if body and "/upload-probe" in path:
            self.probe_paths.add(path)
        if "--~" in path:  # A worker needs a listing, and so its receipt, before any upload.
            return send(body)
        return super().forward_request(path, body, send)


def test_workers_probe_with_distinct_objects(minio, start_cluster, monkeypatch):
    """Otherwise they fail each other's probes, and their shards move after the outage."""
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(ProbeRecordingProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        sizes = ["--controllers=1", "--shard-servers=2", "--workers=2", "--memory-mib=256"]
        store_option = f"--object-store=http://{proxy.address}/pages"
        cluster = start_cluster(*sizes, FAST_RETENTION_OPTION, store_option)
        cluster.run("database", "create", "db", "--shards=4", "--stripe-size=1", "--retention=0")
        wal = WalGenerator()
        append_pages(cluster, "db", wal)
        proxy.is_enabled = True
        append_pages(cluster, "db", wal)
        # One of these can be the controller's.
        wait_until(lambda: len(proxy.probe_paths) >= 4, "more workers than servers have probed")
