"""The active controller lacks the log servers, while the store is equally slow for all nodes."""

import contextlib
import time
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.faults.test_slow_store import SlowProxy
from tests.support.cluster import wait_until


@pytest.mark.parametrize("delay_seconds", [0, 0.6])
def test_standby_replaces_controller_without_log_servers(
    network, minio, monkeypatch, start_cluster, delay_seconds
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(SlowProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        store_option = f"--object-store=http://{proxy.address}/pages"
        size_options = ["--controllers=2", "--shard-servers=1", "--workers=1"]
        cluster = start_cluster(*size_options, store_option, FAST_RETENTION_OPTION)
        network.tag_nodes(cluster, *actions.list_node_names(cluster, "controller"))
        actions.wait_until_servers_are_up(cluster)
        names = [f"db{index}" for index in range(4)]
        for name in names:
            cluster.run("database", "create", name, "--shards=1")
        active_name = cluster.find_active_controller()
        proxy.delay_seconds = delay_seconds
        for name in names:  # Each starts a backup.
            cluster.start_command("database", "lease", name, "--lsn=0/1000000", "--duration=86400")
            time.sleep(4)
        for name in actions.list_node_names(cluster, "log-server"):
            network.block_connections(cluster, active_name, name)
        start_time = time.monotonic()
        wait_until(
            lambda: cluster.find_active_controller() != active_name, "the standby takes over", 17
        )
        print(f"after {time.monotonic() - start_time:.1f} s with {delay_seconds=}")
