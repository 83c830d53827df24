"""Shards with reads return to a server after every kind of failure that has moved them."""

import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import wait_for_promise

RETURN_TIMEOUT_SECONDS = 30


def list_primaries(databases):
    return [database.list_shards()[0]["server"] for database in databases]


@contextlib.contextmanager
def run_load(databases):
    is_stopped = threading.Event()

    def append_and_check(database):
        while not is_stopped.wait(0.2):
            database.append_pages(2)
            database.check_pages()

    with ThreadPoolExecutor(len(databases)) as executor:
        loads = [executor.submit(append_and_check, database) for database in databases]
        try:
            yield
        finally:
            is_stopped.set()
            for load in loads:
                load.result()


@pytest.fixture
def cluster(network, minio, monkeypatch, start_cluster):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        f"--object-store={minio.bucket_url}",
        f"{FAST_RETENTION_OPTION},rebalance-delay=6",
    )
    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    return cluster


@pytest.fixture
def databases(cluster, create_client):
    databases = [GeneratedDatabase(cluster, create_client(cluster), f"db{i}") for i in range(6)]
    for index, database in enumerate(databases):
        database.move_shard(f"shard-{1 + index % 2}")
        database.append_pages()
    time.sleep(8)  # The rebalancing that the start has scheduled ends.
    return databases


@pytest.mark.parametrize("fault", ["kill", "no_object_store", "no_log_servers"])
def test_shards_with_reads_return(network, minio, cluster, databases, fault):
    with run_load(databases):
        if fault == "kill":
            cluster.kill_node("shard-1")
        elif fault == "no_object_store":
            port = urlsplit(minio.bucket_url).port
            network.drop_packets(f"meta skgid {cluster.group_ids['shard-1']} tcp dport {port}")
        else:
            for name in actions.list_node_names(cluster, "log-server"):
                network.block_connections(cluster, "shard-1", name)
        wait_until(lambda: "shard-1" not in list_primaries(databases), "the shards leave shard-1")
        network.remove_rules()
        if fault == "kill":
            cluster.start_node("shard-1")
        wait_for_promise(
            lambda: "shard-1" in list_primaries(databases),
            "a shard returns to shard-1",
            RETURN_TIMEOUT_SECONDS,
        )
