"""A lease of over an hour succeeds if the object store answers after a moderate delay."""

import contextlib
import socket

from pagestore import format_lsn

from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.faults.test_slow_store import SlowProxy


class NoDelayProxy(SlowProxy):
    """Nagle's algorithm would add up to 40 ms to delay_seconds."""

    def get_request(self):
        connection, address = super().get_request()
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        return connection, address


def test_lease_succeeds_with_a_slow_store(minio, monkeypatch, start_cluster):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(NoDelayProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_cluster(
            *SMALL_CLUSTER, "--memory-mib=256", f"--object-store=http://{proxy.address}/pages"
        )
        lsn_option = f"--lsn={format_lsn(create_loaded_database(cluster, 'db').end_lsn)}"
        proxy.delay_seconds = 0.06
        result = cluster.run("database", "lease", "db", lsn_option, "--duration=86400", check=False)
        proxy.delay_seconds = 0
        assert result.returncode == 0, result.stderr.decode()
