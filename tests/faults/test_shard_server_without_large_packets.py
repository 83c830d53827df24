"""One shard server receives or sends only small packets, as with a wrong MTU."""

import contextlib
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.network import get_port_range
from tests.support.wal_generator import make_key

TIMEOUT_SECONDS = 35  # With all packets lost, the shard leaves within about 15 s.


def drop_replies(network, group_id, ports, min_packet_bytes):
    """Loses the packets of at least min_packet_bytes that ports send to group_id's connections."""
    network.drop_packets(f"ct mark 7 tcp sport {ports} meta length >= {min_packet_bytes}")
    rule = f"add rule inet faults output meta skgid {group_id} tcp dport {ports} ct mark set 7"
    subprocess.run(["nft", rule], check=True)


def check_shard_leaves(database):
    def is_moved_and_readable():
        try:
            database.check_pages()
        except PagestoreError as error:
            print(error, database.list_shards()[0]["replicas"])
            return False
        # The target of a migration serves reads before its promotion.
        return database.list_shards()[0]["server"] == "shard-2"

    wait_until(is_moved_and_readable, "all pages are readable at shard-2", TIMEOUT_SECONDS)


@pytest.fixture
def cluster(network, minio, monkeypatch, start_cluster):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    return start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        f"--object-store={minio.bucket_url}",
        f"{FAST_RETENTION_OPTION},shard-failover-delay=10",
    )


@pytest.mark.parametrize("sender", ["object_store", "log_servers"])
def test_shard_leaves_server_that_receives_no_data(network, minio, cluster, create_client, sender):
    database = GeneratedDatabase(cluster, create_client(cluster, 6))
    database.move_shard("shard-1")
    database.append_pages()
    database.wait_for_flush()
    cluster.run("database", "set-retention", "db", "--retention=3600")
    cluster.erase_disk("shard-1")
    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)

    if sender == "object_store":
        port_ranges = [urlsplit(minio.bucket_url).port]
    else:
        port_ranges = map(get_port_range, cluster.list_nodes("log-server"))
    for ports in port_ranges:
        drop_replies(network, cluster.group_ids["shard-1"], ports, min_packet_bytes=4000)
    database.append_pages(1)
    check_shard_leaves(database)


@pytest.mark.parametrize("reader_count", [0, 30])
def test_shard_leaves_server_that_cannot_send_pages(network, cluster, create_client, reader_count):
    def read_pages(index):
        is_stopped.wait(0.2 * index)  # Some read is then always more recent than 0.2 s.
        while not is_stopped.wait(0.1):
            with contextlib.suppress(PagestoreError):
                readers[index].get_page(make_key(0), lsn)

    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 6), retention_seconds=86400)
    database.move_shard("shard-1")
    database.append_pages()
    database.check_pages()
    readers = [create_client(cluster, 6).open_database("db") for _ in range(reader_count)]
    for reader in readers:
        lsn = reader.get_commit_lsn()
        reader.get_page(make_key(0), lsn)
    network.drop_packets(f"meta skgid {cluster.group_ids['shard-1']} meta length > 1500")
    database.append_pages(1)
    is_stopped = threading.Event()
    with ThreadPoolExecutor(max(reader_count, 1)) as executor:
        reads = executor.map(read_pages, range(reader_count))
        try:
            check_shard_leaves(database)
        finally:
            is_stopped.set()
        list(reads)
