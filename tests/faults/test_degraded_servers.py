"""One node answers pings, but cannot use etcd, the object store or its disk."""

import contextlib
import threading
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.log_servers import move_data_directory
from tests.support.open_bugs import check_promise


def block_object_store(network, cluster, name, minio):
    port = urlsplit(minio.bucket_url).port
    network.drop_packets(f"meta skgid {cluster.group_ids[name]} tcp dport {port}")


@pytest.mark.parametrize("operation", ["split", "failover"])
def test_shard_leaves_server_without_etcd(network, start_small_cluster, create_client, operation):
    cluster = start_small_cluster()
    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.append_pages()
    database.move_shard("shard-1" if operation == "split" else "shard-2")
    network.block_connections(cluster, "shard-1", cluster.list_nodes("etcd")[0].name)
    if operation == "split":
        cluster.run("shard", "split", "db", "--shard=1", "--cut-hash=80000000")
    else:
        with actions.inject_fault(cluster, "kill", "shard-2"):
            wait_until(lambda: database.list_shards()[0]["replicas"] == ["shard-1"], "the failover")
    database.append_pages(1)
    database.wait_until_readable()


def test_shard_leaves_server_without_store(network, minio, start_small_cluster, create_client):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.move_shard("shard-1")
    database.append_pages()
    database.wait_for_flush()
    with actions.inject_fault(cluster, "kill", "shard-2"):
        network.tag_nodes(cluster, "shard-1")
        cluster.erase_disk("shard-1")
        block_object_store(network, cluster, "shard-1", minio)
        cluster.start_node("shard-1")
    database.wait_until_readable()


def keep_disk_full(directory, is_stopped):
    with (directory / "filler").open("wb", buffering=0) as file:
        while not is_stopped.wait(0.001):
            with contextlib.suppress(OSError):
                file.write(bytes(1 << 20))


def test_shard_leaves_server_with_full_disk(disks, start_cluster, create_client, request):
    cluster = start_cluster("--shard-servers=2", "--workers=1", "--memory-mib=128")
    directory = disks.mount_ext4("cache", 100)
    move_data_directory(cluster, "shard-1", directory)
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    database.move_shard("shard-1")
    is_stopped = threading.Event()
    request.addfinalizer(is_stopped.set)
    threading.Thread(target=keep_disk_full, args=(directory, is_stopped), daemon=True).start()
    for _ in range(32):  # 64 MiB exceed the write buffer.
        database.append_pages(256)
    database.wait_until_readable()


def test_standby_replaces_controller_without_store(
    network, minio, start_small_cluster, load_database
):
    cluster = start_small_cluster(f"--object-store={minio.bucket_url}", environment=CREDENTIALS)
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "controller"))
    lsn = load_database(cluster)
    block_object_store(network, cluster, cluster.find_active_controller(), minio)
    result = cluster.run("database", "lease", "db", f"--lsn={lsn}", "--duration=86400", check=False)
    check_promise(result.returncode == 0, result.stderr.decode())
