"""`set-retention` and `release-lease` succeed on a slow store while another lease is renewed."""

import contextlib
import time

import pytest

from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import SMALL_CLUSTER
from tests.faults.test_lease_with_slow_store import NoDelayProxy


@pytest.mark.parametrize(
    "arguments", [("set-retention", "db", "--retention=9000"), ("release-lease", "db", "--lsn=0/8")]
)
@pytest.mark.parametrize("renews_lease", [False, True])
def test_change_succeeds_with_a_slow_store(
    minio, monkeypatch, start_cluster, arguments, renews_lease
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(NoDelayProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_cluster(
            *SMALL_CLUSTER, "--memory-mib=256", f"--object-store=http://{proxy.address}/pages"
        )
        cluster.run("database", "create", "db", "--shards=1")
        cluster.run("database", "lease", "db", "--lsn=0/8", "--duration=86400")
        proxy.delay_seconds = 0.06
        command = cluster.start_command("database", *arguments)
        while command.poll() is None:
            if renews_lease:
                cluster.run("database", "lease", "db", "--lsn=0/10", "--duration=60")
            time.sleep(2)
        proxy.delay_seconds = 0
        assert command.returncode == 0, command.communicate()[1]
