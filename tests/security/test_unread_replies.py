"""Hundreds of connections that do not read their replies must not exceed a memory budget."""

import contextlib
import socket
import time

import pytest

from tests.security import wire
from tests.security.conftest import SecuredCluster
from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import RELATION, WalGenerator, count_wrong_pages, make_key

READ_LOG, GET_PAGES = 104, 300
CONNECTION_COUNT = 300
PAGE_COUNT = 1024


def make_request(database_id, lsn, kind):
    """Returns the frame type, the payload and the number of repetitions."""
    if kind == "log":
        return READ_LOG, wire.encode(database_id, 1, 16 << 20, 0), 8
    key_count = 256 if kind == "scan" else 1
    payload = wire.encode_read_target(database_id, lsn) + wire.encode(key_count)
    relation = (RELATION.tablespace_oid, RELATION.database_oid, RELATION.relation_number)
    payload += b"".join(wire.encode(*relation, 0, block) for block in range(key_count))
    return GET_PAGES, payload, 2048 // key_count


@pytest.mark.parametrize("kind", ["scan", "page", "log"])
def test_unread_replies_fit_the_memory_budget(start_cluster, create_client, kind):
    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=256", "--log-server-options=memory-mib=256"
    )
    with contextlib.ExitStack() as stack:
        secured, wal = SecuredCluster(cluster, stack), WalGenerator()
        databases = [create_client(cluster, 120).open_database(name) for name in "ab"]
        writers = [database.open_writer() for database in databases]
        for first_block in range(0, PAGE_COUNT, 32):
            for block in range(first_block, first_block + 32):
                wal.append_page_image(make_key(block))
            chunk = wal.take_chunk()
            for writer in writers:
                writer.append(chunk)
        assert count_wrong_pages(databases[0], wal.pages, wal.end_lsn) == 0

        token = secured.create_token("read", "a")
        role = "log-server" if kind == "log" else "shard-server"
        connections = [secured.connect(role, token) for _ in range(CONNECTION_COUNT)]
        frame_type, payload, request_count = make_request(secured.ids["a"], wal.end_lsn, kind)
        assert len(connections[0].call(frame_type, payload)) > 8192
        requests = wire.make_frame(frame_type, payload) * request_count
        for connection in connections:
            connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
            with contextlib.suppress(OSError):  # The server may close a stalled connection.
                connection.socket.sendall(requests)
        for _ in range(5):
            assert count_wrong_pages(databases[1], wal.pages, wal.end_lsn) == 0
            time.sleep(1)
        assert count_wrong_pages(databases[0], wal.pages, wal.end_lsn) == 0
        ratio = max(read_peak_memory_ratio(node.pid) for node in cluster.list_nodes(role))
        assert 0 < ratio <= MEMORY_CAP_FACTOR
