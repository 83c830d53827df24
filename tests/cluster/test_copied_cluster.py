"""A copy of a stopped local cluster is independent of its running original."""

import contextlib
import copy
import subprocess
from pathlib import Path

import pytest
from pagestore import PagestoreError

from tests.support.cluster import Cluster
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key

DATABASE_NAMES = [f"db{index}" for index in range(6)]


@pytest.fixture
def append_chunk(create_client):
    def append(cluster, chunk):
        client = create_client(cluster)
        for name in DATABASE_NAMES:
            client.open_database(name).open_writer().append(chunk)

    return append


@pytest.fixture
def generator():
    return WalGenerator()


@pytest.fixture
def original(start_cluster, append_chunk, generator, tmp_path):
    """Is running, and has a snapshot at the generator's position in tmp_path/snapshot."""
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    for name in DATABASE_NAMES:
        cluster.run("database", "create", name, "--shards=1")
    append_chunk(cluster, generator.make_chunk(block_count=1))
    cluster.stop()
    with Cluster(tmp_path / "snapshot") as snapshot:
        subprocess.run(["cp", "-a", cluster.directory, snapshot.directory], check=True)
        cluster.start()
        yield cluster


@contextlib.contextmanager
def copy_snapshot(directory):
    subprocess.run(["cp", "-a", directory / "snapshot", directory / "copy"], check=True)
    with Cluster(directory / "copy") as cluster:
        yield cluster


def test_copy_does_not_ingest_the_log_of_the_original(
    original, generator, append_chunk, create_client, tmp_path
):
    original_generator = copy.deepcopy(generator)
    original_generator.append_page_image(make_key(0), is_compressible=True)
    append_chunk(original, original_generator.take_chunk())
    chunk = generator.make_chunk(block_count=1)
    for starts_shard_servers_first in (True, False, False, False):
        with copy_snapshot(tmp_path) as cluster:
            if starts_shard_servers_first:  # A whole start has this order by chance.
                for name in ("etcd-1", "shard-1", "shard-2"):
                    cluster.start_node(name)
                with pytest.raises(PagestoreError):
                    database = create_client(cluster, retry_seconds=2).open_database("db0")
                    database.get_page(make_key(0), original_generator.end_lsn)
            cluster.start()
            append_chunk(cluster, chunk)
            for database in map(create_client(cluster).open_database, DATABASE_NAMES):
                assert count_wrong_pages(database, generator.pages, generator.end_lsn) == 0


def test_partly_started_copy_does_not_append_to_the_original(
    original, generator, create_client, tmp_path
):
    expected_lsn = generator.end_lsn
    chunk = generator.make_chunk()
    with copy_snapshot(tmp_path) as cluster:
        for name in ("etcd-1", "controller-1", "log-1"):
            cluster.start_node(name)
        cluster.run("database", "list")
        client = create_client(cluster, retry_seconds=2)
        for name in DATABASE_NAMES[:3]:  # One for each leader.
            with pytest.raises(PagestoreError):
                client.open_database(name).open_writer().append(chunk)
    original.stop()
    original.start()
    for database in map(create_client(original).open_database, DATABASE_NAMES):
        assert database.get_commit_lsn() == expected_lsn


def test_client_of_the_original_does_not_reach_a_copy_that_starts_first(
    original, generator, create_client, tmp_path
):
    writer = create_client(original, retry_seconds=5).open_database("db0").open_writer()
    original.stop()
    subprocess.run(["cp", "-a", original.directory, tmp_path / "copy"], check=True)
    expected_lsn = generator.end_lsn
    with Cluster(tmp_path / "copy") as cluster:
        cluster.start()
        with pytest.raises(PagestoreError):
            writer.append(generator.make_chunk())
        assert create_client(cluster).open_database("db0").get_commit_lsn() == expected_lsn


def test_new_cluster_avoids_the_ports_of_a_killed_one(network, start_cluster):
    # Leaves 32 blocks of 64 ports to the allocator.
    Path("/proc/sys/net/ipv4/ip_local_port_range").write_text(f"{32768 + 32 * 64} 65535")
    addresses = []
    for _ in range(16):
        cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
        addresses.append(cluster.get_node("etcd-1").address)
        cluster.kill_all_nodes()
    assert len(set(addresses)) == len(addresses)


def test_copy_between_mount_points_gets_new_ports(disks):
    directories = [disks.mount_ext4(name, 2048) for name in ("original", "copy")]
    with Cluster(directories[0]) as original, Cluster(directories[1]) as cluster:
        original.start("--controllers=1", "--shard-servers=1", "--workers=1")
        original.stop()
        subprocess.run(["cp", "-aT", *directories], check=True)
        cluster.start()
        assert not set(cluster.list_seed_addresses()) & set(original.list_seed_addresses())


def test_block_level_snapshot_gets_new_ports(disks):
    with Cluster(disks.mount_ext4("original", 2048)) as original:
        original.start("--controllers=1", "--shard-servers=1", "--workers=1")
        original.stop()
        subprocess.run(["sync", "--file-system", original.directory], check=True)
        subprocess.run(["cp", "original.img", "copy.img"], cwd=disks.directory, check=True)
        with Cluster(disks.mount_image("copy")) as cluster:
            cluster.start()
            assert not set(cluster.list_seed_addresses()) & set(original.list_seed_addresses())
