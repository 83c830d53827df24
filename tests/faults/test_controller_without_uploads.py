"""The large packets of a controller to S3 are lost, as with a wrong MTU. It can still read."""

import subprocess
import time
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until

TIMEOUT_SECONDS = 55
# With the default duration of a mount, a lease is acknowledged after the database's backup.
LEASE_ARGUMENTS = ["database", "lease", "db", "--lsn=0/1000000", "--duration=86400"]


@pytest.fixture
def cluster(network, minio, monkeypatch, start_cluster):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000"], check=True)
    cluster = start_cluster(
        "--controllers=2",
        "--shard-servers=2",
        "--workers=1",
        f"--object-store={minio.bucket_url}",
        FAST_RETENTION_OPTION,
    )
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "controller"))
    actions.wait_until_servers_are_up(cluster)
    cluster.run("database", "create", "db", "--shards=32")
    return cluster


def drop_uploads(network, minio, group_id):
    port = urlsplit(minio.bucket_url).port
    network.drop_packets(f"meta skgid {group_id} tcp dport {port} meta length > 1500")


def test_standby_replaces_controller_that_cannot_upload(network, minio, cluster):
    drop_uploads(network, minio, cluster.group_ids[cluster.find_active_controller()])

    def is_lease_granted():
        result = cluster.run(*LEASE_ARGUMENTS, check=False)
        print(result.stderr.decode())
        return result.returncode == 0

    wait_until(is_lease_granted, "the lease is granted", TIMEOUT_SECONDS)


def test_term_stays_if_no_controller_can_upload(network, minio, cluster):
    active_name = cluster.find_active_controller()
    for name in actions.list_node_names(cluster, "controller"):
        drop_uploads(network, minio, cluster.group_ids[name])
    cluster.start_command(*LEASE_ARGUMENTS)

    end_time = time.monotonic() + 35  # A takeover follows the fault after about 20 s.
    while time.monotonic() < end_time:
        assert cluster.find_active_controller() == active_name
        time.sleep(1)
