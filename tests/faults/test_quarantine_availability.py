"""Reads of healthy pages during the faults that could hide a failed one."""

import contextlib
import itertools
import time

import pytest
from pagestore import Credentials, Fork, PageKey, PagestoreError, Relation
from pagestore.connection import ConnectionPool
from pagestore.messages import Error, GetPages, ReadTarget
from pagestore.retry import AttemptLimits

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.test_quarantine import create_database, get_shard, move_shards, source
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug, wait_for_promise
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import make_key

__all__ = ["create_database", "source"]

SIZE_OPTIONS = ["--controllers=1", "--workers=1", "--memory-mib=256"]


def check_page_is_served(reader, lsn, expected_page):
    try:
        assert reader.get_page(make_key(0), lsn) == expected_page
    except PagestoreError as error:
        check_promise(False, f"a healthy page is refused: {error}")


def append_pages(database, reader):
    """Returns the commit LSN, and the first page at that LSN."""
    database.append_pages()
    lsn = reader.get_commit_lsn()
    return lsn, reader.get_page(make_key(0), lsn)


@pytest.mark.parametrize(
    "restarts_first",
    [True, pytest.param(False, marks=open_bug("bug-idle-shard-needs-log-replica"))],
    ids=["restart_before_outage", "restart_during_outage"],
)
def test_shard_with_short_tail_serves_pages_without_the_log(
    start_cluster, create_client, restarts_first
):
    cluster = start_cluster(
        *SIZE_OPTIONS, "--shard-servers=1", "--shard-server-options=idle-timeout=1"
    )
    client = create_client(cluster, 10)
    database, reader = GeneratedDatabase(cluster, client, "db", 3600), client.open_database("db")
    lsn, page = append_pages(database, reader)
    wait_until(lambda: cluster.sum_metric("pagestore_shard_closed_replicas"), "the shard closes")
    database.append_pages(1)
    if restarts_first:
        cluster.restart_node("shard-1")
        cluster.run("node", "wait", "shard-1")
        wait_until(
            lambda: cluster.sum_metric("pagestore_storage_ingested_bytes_total"),
            "the shard has ingested its tail",
        )
    cluster.kill_node("log-1", "log-2", "log-3")
    if not restarts_first:
        cluster.restart_node("shard-1")
    check_page_is_served(reader, lsn, page)


def split_and_move_children(cluster, client):
    """Returns the database, a reader, and an LSN and a page that the parent on shard-1 has."""
    database, reader = GeneratedDatabase(cluster, client, "db", 3600), client.open_database("db")
    database.move_shard("shard-1")
    lsn, page = append_pages(database, reader)
    cluster.run("shard", "split", "db", "--shard=1")
    move_shards(cluster, "shard-2", 3, 2)
    return database, reader, lsn, page


@pytest.mark.parametrize("manifest", ["inherited", "own"])
def test_sealed_shard_serves_cached_pages_while_its_children_lack_their_manifests(
    minio, start_small_cluster, create_client, manifest
):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, shard_server_count=3, environment=CREDENTIALS)
    database, reader, lsn, page = split_and_move_children(cluster, create_client(cluster, 30))
    if manifest == "own":
        database.append_pages()
    move_shards(cluster, "shard-3", 3, 2)
    minio.begin_outage("kill")
    cluster.kill_node("shard-2", "shard-3")
    for path in cluster.directory.glob("data/shard-[13]/worker-*/cache-manifests/*-[23]"):
        path.unlink(missing_ok=True)
    cluster.start_node("shard-3")
    check_page_is_served(reader, lsn, page)


@pytest.mark.parametrize(
    "blocked_names",
    [
        ["shard-2"],
        pytest.param(
            ["shard-2", "log-1", "log-2", "log-3"],
            marks=open_bug("bug-sealed-shard-needs-successors", is_race=True),
        ),
    ],
    ids=["one_link", "all_paths"],
)
def test_sealed_shard_that_is_cut_off_from_its_children_serves_healthy_pages(
    network, start_cluster, create_client, blocked_names
):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=2")
    network.tag_nodes(cluster, "shard-1")
    _, reader, lsn, page = split_and_move_children(cluster, create_client(cluster, 15))
    for name in blocked_names:
        network.block_connections(cluster, "shard-1", name)
    deadline = time.monotonic() + 3  # No earlier response of a child may explain the success.
    while time.monotonic() < deadline:
        check_page_is_served(reader, lsn, page)


def test_sealed_shard_keeps_a_working_relay(network, start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=2")
    network.tag_nodes(cluster, "shard-1")
    _, reader, lsn, page = split_and_move_children(cluster, create_client(cluster, 60))
    network.block_connections(cluster, "shard-1", "shard-2")
    cluster.kill_node(min({"log-1", "log-2"} - {cluster.show_database("db")["log"]["leader"]}))

    def is_read_without_timeout():
        start_time = time.monotonic()
        assert reader.get_page(make_key(0), lsn) == page
        return time.monotonic() - start_time < 1.5  # GetFailuresRequest::kTimeout.

    wait_until(
        lambda: all(is_read_without_timeout() for _ in range(40)), "reads avoid the broken link"
    )


@pytest.mark.parametrize(
    "fault",
    [
        "isolation",
        pytest.param("lag", marks=open_bug("bug-isolated-replica-misses-quarantine", is_race=True)),
    ],
)
def test_deposed_replica_refuses_a_page_that_its_replacement_has_failed(
    network, create_database, create_client, fault
):
    database = create_database(server_count=2)
    cluster = database.cluster
    network.tag_nodes(cluster)
    lsn = database.append_altered_record()
    route = create_client(cluster).open_database("db").get_route()
    key = PageKey(Relation(*map(int, database.relation.split("/"))), Fork.MAIN, 0)
    shard = route.map.find_owner(key, parse_lsn(lsn))
    target = ReadTarget(route.database_id, shard.id, shard.range, route.map.version, parse_lsn(lsn))
    node = cluster.get_node(get_shard(cluster, 1)["server"])
    assert database.read_page_state(lsn) == "altered"
    minority_names = {node.name}
    if fault == "lag":  # The server still reaches a log follower, which is cut off with it.
        leader_name = cluster.show_database("db")["log"]["leader"]
        minority_names.add(min({"log-1", "log-2"} - {leader_name}))
    for name, other in itertools.product(minority_names, cluster.list_nodes()):
        if other.name not in minority_names:
            network.block_connections(cluster, name, other.name)
            if other.role != "etcd":
                network.block_connections(cluster, other.name, name)
    database.log_hint_images(2500)  # Fills the TCP window of the isolated server's stream.
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    credentials = Credentials.load_directory(cluster.directory / "credentials")

    # As a client does that has not received the new route.
    def is_refused():
        with contextlib.closing(ConnectionPool(credentials)) as pool:
            limits = AttemptLimits(time.monotonic() + 60, 60)
            try:
                (reply,) = pool.send_request(node.address, GetPages(target, [key]), limits)
            except PagestoreError as error:
                return "is cut off" in str(error)
        return isinstance(reply, Error)

    try:
        wait_for_promise(is_refused, "the deposed replica refuses the page", 5)
    finally:
        network.remove_rules()
