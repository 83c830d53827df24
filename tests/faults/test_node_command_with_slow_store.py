"""`node` commands succeed if the object store answers every request after a moderate delay."""

import contextlib

from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import SMALL_CLUSTER
from tests.faults.test_slow_store import SlowProxy
from tests.support.open_bugs import check_promise


def test_drain_succeeds_with_a_slow_store(minio, monkeypatch, start_cluster):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(SlowProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_cluster(
            *SMALL_CLUSTER, "--memory-mib=256", f"--object-store=http://{proxy.address}/pages"
        )
        proxy.delay_seconds = 0.25
        result = cluster.run("node", "drain", "shard-1", check=False)
        proxy.delay_seconds = 0
        check_promise(result.returncode == 0, result.stderr.decode())
