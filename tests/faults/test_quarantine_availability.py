"""Reads of healthy pages during the faults that could hide a failed one."""

import contextlib
import itertools
import time

import pytest
from pagestore import Credentials, Fork, PageKey, PagestoreError, Relation

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.test_quarantine import (
    append_altered_prune,
    create_database,
    get_shard,
    move_shards,
    source,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.read_leases import wait_for_lease_refusal
from tests.support.wal_generator import make_key
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.messages import Error, GetPages, ReadTarget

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


@pytest.mark.parametrize("restarts_first", [True, False], ids=["before_outage", "during_outage"])
def test_restarted_shard_with_short_tail_needs_exactly_a_log_majority(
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
    follower_names = {"log-1", "log-2", "log-3"} - {cluster.show_database("db")["log"]["leader"]}
    if restarts_first:
        cluster.restart_node("shard-1")
        cluster.run("node", "wait", "shard-1")
    cluster.pause_node(*follower_names)
    if not restarts_first:
        cluster.restart_node("shard-1")
    wait_for_lease_refusal(lambda: reader.get_page(make_key(0), lsn))
    cluster.resume_node(follower_names.pop())
    check_page_is_served(reader, lsn, page)
    cluster.resume_node(*follower_names)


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


@pytest.mark.parametrize("fault", ["one_link", "one_link_and_log_follower", "no_path"])
def test_sealed_shard_that_is_cut_off_from_its_children_serves_healthy_pages(
    network, start_cluster, create_client, fault
):
    cluster = start_cluster(*SIZE_OPTIONS, "--shard-servers=2")
    network.tag_nodes(cluster, "shard-1")
    _, reader, lsn, page = split_and_move_children(cluster, create_client(cluster, 15))
    network.block_connections(cluster, "shard-1", "shard-2")
    if fault == "one_link_and_log_follower":
        cluster.kill_node(min({"log-1", "log-2"} - {cluster.show_database("db")["log"]["leader"]}))
    if fault == "no_path":
        cluster.kill_node("controller-1", "shard-2")  # So the children do not fail over.
    deadline = time.monotonic() + 12  # No earlier read lease may explain the success.
    while time.monotonic() < deadline:
        check_page_is_served(reader, lsn, page)


@pytest.mark.parametrize(
    ("fault", "fork"),
    [("isolation", Fork.MAIN), ("lag", Fork.MAIN), ("lag", Fork.FSM)],
    ids=["isolation", "lag", "cached_fsm_leaf"],
)
def test_deposed_replica_refuses_a_page_that_its_replacement_has_failed(
    network, create_database, create_client, fault, fork
):
    database = create_database(server_count=2)
    cluster = database.cluster
    network.tag_nodes(cluster)
    lsn = append_altered_prune(database) if fork == Fork.FSM else database.append_altered_record()
    route = create_client(cluster).open_database("db").get_route()
    key = PageKey(
        Relation(*map(int, database.relation.split("/"))), fork, 2 if fork == Fork.FSM else 0
    )
    shard = route.map.find_owner(key, parse_lsn(lsn))
    target = ReadTarget(route.database_id, shard.id, shard.range, route.map.version, parse_lsn(lsn))
    node = cluster.get_node(get_shard(cluster, 1)["server"])
    assert create_client(cluster).open_database("db").get_page(key, parse_lsn(lsn))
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
            try:
                (reply,) = pool.send_request(node.address, GetPages(target, [key])).result
            except PagestoreError as error:
                return "has no read lease" in str(error)
        return isinstance(reply, Error)

    try:
        assert is_refused(), "the deposed replica serves the failed page"
    finally:
        network.remove_rules()
