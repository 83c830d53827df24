"""A shard server loses etcd, or its disk blocks, while it ingests and answers pings."""

import subprocess
from urllib.parse import urlsplit

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.log_servers import move_data_directory

CLUSTER_OPTIONS = ("--shard-servers=2", "--workers=1", "--memory-mib=128")


def create_database_on_disk(cluster, client, directory):
    move_data_directory(cluster, "shard-1", directory)
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, client, retention_seconds=3600)
    database.move_shard("shard-1")
    return database


def test_attached_shard_leaves_server_without_etcd(network, disks, start_cluster, create_client):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    network.tag_nodes(cluster, "shard-1")
    directory = disks.mount_ext4("cache", 100)
    database = create_database_on_disk(cluster, create_client(cluster), directory)
    for _ in range(12):
        database.append_pages(256)
    # A server's first upload needs etcd, so its failure would be a symptom by itself.
    wait_until(lambda: list(cluster.directory.glob("objects/**/*.manifest")), "the first flush")
    network.block_connections(cluster, "shard-1", cluster.list_nodes("etcd")[0].name)
    for _ in range(44):  # 88 MiB exceed 45% of the disk and the write buffer.
        database.append_pages(256)
    database.wait_until_readable()


def test_shard_leaves_server_with_stalled_disk(disks, start_cluster, create_client, request):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    directory = disks.mount_ext4("cache", 400)
    database = create_database_on_disk(cluster, create_client(cluster), directory)
    assert directory.is_mount()
    subprocess.run(["fsfreeze", "--freeze", directory], check=True)
    request.addfinalizer(lambda: subprocess.run(["fsfreeze", "--unfreeze", directory], check=True))
    for _ in range(20):  # 40 MiB exceed the write buffer.
        database.append_pages(256)
    database.wait_until_readable()


def test_shard_leaves_server_that_cannot_upload(
    network, disks, minio, start_cluster, create_client, monkeypatch
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(*CLUSTER_OPTIONS, f"--object-store={minio.bucket_url}")
    network.tag_nodes(cluster, "shard-1")
    directory = disks.mount_ext4("cache", 100)
    database = create_database_on_disk(cluster, create_client(cluster), directory)
    # As with a wrong MTU, requests without a body still succeed.
    group_id, port = cluster.group_ids["shard-1"], urlsplit(minio.bucket_url).port
    network.drop_packets(f"meta skgid {group_id} tcp dport {port} meta length > 4000")
    for _ in range(48):  # 96 MiB exceed 45% of the disk and the write buffer.
        database.append_pages(256)
    database.wait_until_readable()
