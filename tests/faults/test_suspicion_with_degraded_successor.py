"""A brief pause under a busy log moves a shard to a server that cannot serve it."""

import time

import pytest
from pagestore import PagestoreError, Relation

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import wait_for_promise
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, make_key

FLUSHED_KEY = make_key(0, Relation(1663, 5, 20000))
TIMEOUT_SECONDS = 20


@pytest.mark.parametrize("fault", ["successor_without_etcd", "store_outage"])
def test_new_lsn_is_readable_after_brief_pause(
    network, minio, monkeypatch, start_cluster, create_client, fault
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        "--memory-mib=128",
        f"--object-store={minio.bucket_url}",
        # On a busy machine, the pause could exceed the default of 2 s.
        f"{FAST_RETENTION_OPTION},shard-failover-delay=30",
        has_hooks=True,
    )
    names = actions.list_node_names(cluster, "shard-server")
    network.tag_nodes(cluster, *names)
    actions.wait_until_servers_are_up(cluster)
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    writer = database.open_writer()
    wal.append_page_image(FLUSHED_KEY)
    lsn = writer.append(wal.take_chunk())
    wait_until(lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == lsn, "the flush")
    cluster.run("database", "set-retention", "db", "--retention=3600")
    database.get_page(FLUSHED_KEY, lsn)

    def list_replicas():
        return cluster.show_database("db")["shards"][0]["replicas"]

    [primary_name] = list_replicas()
    [successor_name] = set(names) - {primary_name}
    if fault == "successor_without_etcd":
        network.block_connections(cluster, successor_name, "etcd-1")
    elif fault == "store_outage":
        minio.begin_outage("kill")
    cluster.activate_hook("force.controller.busy_log")  # A loaded machine may append under 4 MB/s.
    end_time = time.monotonic() + 2.5
    while time.monotonic() < end_time:
        writer.append(wal.make_chunk(64))
    with actions.inject_fault(cluster, "pause", primary_name):
        # The timeout is below shard-failover-delay, after which an ordinary failover follows.
        wait_until(lambda: list_replicas()[0] == successor_name, "the migration starts", 25)
    for _ in range(32):  # 64 MiB exceed the write buffer.
        lsn = writer.append(wal.make_chunk(256))

    reader = create_client(cluster, 6).open_database("db")

    def is_readable():
        try:
            return reader.get_page(FLUSHED_KEY, lsn).content == wal.pages[FLUSHED_KEY]
        except PagestoreError as error:
            print(error, list_replicas())
            return False

    wait_for_promise(is_readable, "the commit LSN is readable", TIMEOUT_SECONDS)
