"""A fault of the object store that affects every server alike moves no shard."""

import contextlib
import time
from urllib.parse import urlsplit

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until


class UploadRefusingProxy(HttpProxy):
    is_enabled = False
    refused_probe_count = 0

    def forward_request(self, path, body, send):
        time.sleep(0.02)
        if self.is_enabled and send.__self__.command == "PUT":
            self.refused_probe_count += path.endswith("/upload-probe")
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
