"""The memory that the many connections of one database's token take together."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from pagestore import Relation

from tests.faults.test_memory_outside_budget import check_peak_memory
from tests.security import wire
from tests.security.conftest import SecuredCluster
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import (
    RELATION,
    TABLESPACE_OID,
    WalGenerator,
    count_wrong_pages,
    make_key,
)

APPEND, GET_FSM_UPDATES, LIST_FORKS, AWAIT_LOG = 101, 302, 304, 420


@pytest.fixture
def small_cluster(start_cluster, raised_descriptor_limit):
    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=128", "--log-server-options=memory-mib=128"
    )
    with contextlib.ExitStack() as stack:
        yield SecuredCluster(cluster, stack)


def encode_listing_request(database_id, lsn, frame_type):
    target = wire.encode_read_target(database_id, lsn)
    relation = (RELATION.tablespace_oid, RELATION.database_oid, RELATION.relation_number)
    keys = wire.encode(3) + wire.encode(*relation, 0, 0) * 3
    slots = wire.encode(0, 2048, *range(2048), 0, 0, 0)
    return target + (keys + slots if frame_type == GET_FSM_UPDATES else b"")


@pytest.mark.parametrize("frame_type", [GET_FSM_UPDATES, LIST_FORKS])
def test_listings_on_many_connections_fit_the_budget(small_cluster, create_client, frame_type):
    cluster, wal = small_cluster.cluster, WalGenerator()
    database = create_client(cluster, 120).open_database("a")
    writer = database.open_writer()
    for index in range(20):
        for block in range(100 * index, 100 * (index + 1)):
            if frame_type == LIST_FORKS:
                for number in range(20 * block, 20 * (block + 1)):
                    wal.append_fork_creation(Relation(TABLESPACE_OID, 5, 20000 + number))
                continue
            wal.append_heap_insert(RELATION, block, 1, bytes(6600))
            for item_number in range(2, 40):
                wal.append_heap_insert(RELATION, block, item_number)
        lsn = writer.append(wal.take_chunk())
    database.get_page(make_key(0), lsn)
    token = small_cluster.create_token("read", "a")
    connections = [small_cluster.connect("shard-server", token) for _ in range(48)]
    payload = encode_listing_request(small_cluster.ids["a"], lsn, frame_type)
    assert len(connections[0].call(frame_type, payload)) > 1000
    check_peak_memory(cluster, "shard-server")

    for connection in connections:
        connection.socket.sendall(wire.make_frame(frame_type, payload) * 2)
    for connection in connections * 2:
        with contextlib.suppress(wire.RemoteError, OSError):
            connection.receive_reply()
        check_peak_memory(cluster, "shard-server")


def append_pages(database, wal):
    writer = database.open_writer()
    for _ in range(16):
        writer.append(wal.make_chunk(64))
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0


def connect_concurrently(secured, address, token, connection_count):
    with ThreadPoolExecutor(16) as executor:
        arguments = [address] * connection_count, [token] * connection_count
        return list(executor.map(secured.connect_to_address, *arguments))


def connect_to_leader(secured, database, scope, connection_count):
    address = secured.cluster.get_node(database.get_route().log.leader_name).address
    token = secured.create_token(scope, "a")
    return connect_concurrently(secured, address, token, connection_count)


def test_unread_replies_of_await_log_fit_the_budget(small_cluster, create_client):
    database = create_client(small_cluster.cluster, 120).open_database("a")
    append_pages(database, WalGenerator())
    connections = connect_to_leader(small_cluster, database, "read", 100)
    request = wire.make_frame(AWAIT_LOG, wire.encode(small_cluster.ids["a"], 1, 16 << 20))
    for connection in connections:
        connection.socket.sendall(request)
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.socket.recv(1)
    check_peak_memory(small_cluster.cluster, "log-server")


@pytest.mark.parametrize(("frame_bytes", "connection_count"), [(250_000, 500), (16_000_000, 20)])
def test_incomplete_frames_fit_the_budget(
    small_cluster, create_client, frame_bytes, connection_count
):
    client = create_client(small_cluster.cluster, 120)
    connections = connect_to_leader(
        small_cluster, client.open_database("a"), "write", connection_count
    )
    check_peak_memory(small_cluster.cluster, "log-server")
    content = wire.make_header(APPEND, frame_bytes) + bytes(frame_bytes - 1)
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.socket.sendall(content)
    append_pages(client.open_database("b"), WalGenerator())
    check_peak_memory(small_cluster.cluster, "log-server")


def test_limits_on_connections_follow_the_budget(small_cluster):
    address = small_cluster.addresses["shard-server"]
    for name in "ab":
        token = small_cluster.create_token("read", name)
        connect_concurrently(small_cluster, address, token, 512)
        with pytest.raises(wire.RemoteError, match="the database has too many .* limit=512"):
            small_cluster.connect_to_address(address, token)
    with pytest.raises(wire.RemoteError, match="the worker has too many connections: limit=1024"):
        small_cluster.connect_to_address(address, small_cluster.create_token("monitor"))
    check_peak_memory(small_cluster.cluster, "shard-server")


def test_stalled_frames_do_not_block_other_databases(small_cluster, create_client):
    database = create_client(small_cluster.cluster, 60).open_database("b")
    address = small_cluster.cluster.get_node(database.get_route().log.leader_name).address
    writer, wal = database.open_writer(), WalGenerator()
    # Each is a writer that was paused in an append. Together they exhaust the worker's 68 MiB.
    for name in "cd":
        small_cluster.cluster.run("database", "create", name, "--shards=1")
        token = small_cluster.create_token("write", name)
        for connection in connect_concurrently(small_cluster, address, token, 2):
            connection.socket.sendall(wire.make_header(APPEND, 16 << 20) + bytes(15 << 20))
    assert writer.append(wal.make_chunk(1000)) == wal.end_lsn
