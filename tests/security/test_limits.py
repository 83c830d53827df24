"""Oversized and malformed input to real nodes whose address space is capped."""

import contextlib
import random
import re
import resource
import select
import ssl
from pathlib import Path

import pytest

from tests.security import wire
from tests.support.cluster import fetch_url

MIB = 1 << 20
CREATE_DATABASE, APPEND, GET_PAGES = 50, 101, 300
# It holds one database's largest frame, but not three of them.
MEMORY_HEADROOM_BYTES = 768 * MIB


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) * 1024


@pytest.fixture
def capped(secured):
    """Caps each node, and checks afterwards that the same processes still serve."""
    cluster = secured.cluster
    nodes = [node for node in cluster.list_nodes() if node.role != "etcd"]
    resident_bytes = {node: read_memory_bytes(node.pid, "VmRSS") for node in nodes}
    for node in nodes:
        limit = read_memory_bytes(node.pid, "VmSize") + MEMORY_HEADROOM_BYTES
        resource.prlimit(node.pid, resource.RLIMIT_AS, (limit, limit))
    yield secured
    cluster.run("shard", "split", "b", "--shard=1")
    assert [node for node in cluster.list_nodes() if node.role != "etcd"] == nodes
    for node in nodes:  # The cap does not count the use of a heap that is already mapped.
        assert read_memory_bytes(node.pid, "VmHWM") < resident_bytes[node] + MEMORY_HEADROOM_BYTES


def read_until_closed(connection):
    content = b""
    with connection, contextlib.suppress(ConnectionError):
        while part := connection.recv(65536):
            content += part
    return content


def test_oversized_frames_are_refused_by_their_header(capped):
    for role in ("controller", "log-server", "shard-server"):
        for scope, byte_count, cause in [
            (None, 2049, "limit=2048"),
            ("read", 256 * 1024 + 1, "too large without scope write"),
            ("write", 320 * MIB + 1, "frame is too large"),
            ("write", 2**32 - 1, "frame is too large"),
        ]:
            connection = capped.connect(role, scope and capped.create_token(scope, "a"))
            connection.socket.sendall(wire.make_header(APPEND, byte_count))
            with pytest.raises(wire.RemoteError, match=cause):
                connection.receive_reply()


def test_oversized_read_is_refused_by_its_header_also_with_scope_write(capped):
    connection = capped.connect("shard-server", capped.create_token("read,write", "a"))
    connection.socket.sendall(wire.make_header(GET_PAGES, 300 * MIB))
    with pytest.raises(wire.RemoteError, match="request is too large: type=300"):
        connection.receive_reply()


def test_announced_frames_of_one_database_share_a_budget(capped):
    token = capped.create_token("write", "a")
    connections = [capped.connect("log-server", token) for _ in range(20)]
    for connection in connections:
        connection.socket.sendall(wire.make_header(APPEND, 300 * MIB))
    # A busy server may read the headers in any order, and admits the first that it reads.
    while len(connections) > 1:
        readable = select.select([connection.socket for connection in connections], [], [], 30)[0]
        assert readable, f"{len(connections)} frames were admitted"
        connection = next(c for c in connections if c.socket is readable[0])
        connections.remove(connection)
        with pytest.raises(wire.RemoteError, match="too many large frames"):
            connection.receive_reply()


def test_oversized_batches_and_names_get_an_error(capped):
    shard = capped.connect("shard-server", capped.create_token("read", "a"))

    def read_pages(key_count):
        target = wire.encode_read_target(capped.ids["a"], lsn=0)
        keys = wire.encode(key_count) + wire.encode(1, 1, 1, 0, 0) * key_count
        shard.call(GET_PAGES, target + keys)

    with pytest.raises(wire.RemoteError, match="key_count=257 exceeds the limit of 256"):
        read_pages(257)
    # Each page run has 6 bytes here, and about ten times as many once it is decoded.
    log = capped.connect("log-server", capped.create_token("write", "a"))
    for run_count, cause in [(65536, "^(?!.*malformed)"), (65537, "malformed")]:
        runs = wire.encode(capped.ids["a"], 0, 1, 1, 1, 8, 0, run_count) + bytes(6 * run_count)
        with pytest.raises(wire.RemoteError, match=cause):
            log.call(APPEND, runs)
    controller = capped.connect("controller", capped.create_token("cluster-admin"))
    for byte_count, cause in [(256, "between 1 and 255"), (300_000, "request is too large")]:
        with pytest.raises(wire.RemoteError, match=cause):
            controller.call(CREATE_DATABASE, wire.encode(1, b"x" * byte_count, 1, 8, 60, 0, 0, 0))


def test_malformed_payloads_and_frames_harm_no_node(capped):
    generator = random.Random(1)
    token = capped.create_token("read,write", "a")
    types = [51, 54, 100, 101, 103, 104, 300, 301, 302, 303, 304, 310]
    for role in ("controller", "log-server", "shard-server"):
        connection = capped.connect(role, token)
        for _ in range(3000):
            numbers = generator.choices(
                [0, 0, 0, 2, 200, 2**32 - 1, 2**63], k=generator.randrange(14)
            )
            # Shard 2**31 does not exist, so that no read waits for its LSN.
            payload = wire.encode(capped.ids["a"], 2**31, *numbers)
            with contextlib.suppress(wire.RemoteError):
                connection.call(generator.choice(types), payload)
        for frame, cause in [
            (generator.randbytes(24), "unsupported protocol"),
            (wire.make_header(APPEND, 1, crc=1) + b"x", "payload CRC mismatch"),
            (wire.make_header(APPEND, 1)[:-1] + b"\0", "header CRC mismatch"),
        ]:
            connection = capped.connect(role, token)
            connection.socket.sendall(frame)
            with pytest.raises(wire.RemoteError, match=cause):
                connection.receive_reply()


def test_one_database_cannot_take_all_connections(capped):
    token = capped.create_token("read", "a")
    for _ in range(1024):
        capped.connect("controller", token)
    with pytest.raises(wire.RemoteError, match="too many connections"):
        capped.connect("controller", token)
    capped.connect("controller", capped.create_token("read", "b"))


def make_client_hello(context):
    output = ssl.MemoryBIO()
    with contextlib.suppress(ssl.SSLWantReadError):
        context.wrap_bio(ssl.MemoryBIO(), output, server_hostname="127.0.0.1").do_handshake()
    return output.read()


def test_unauthenticated_peers_hold_little_and_are_closed(capped, record_property):
    node = capped.cluster.get_node("controller-1")

    def read_heap_bytes():
        metrics = fetch_url(node.metrics_url)
        return float(re.search(r"^pagestore_heap_allocated_bytes (.*)", metrics, re.MULTILINE)[1])

    hello = make_client_hello(capped.context)
    figures = []
    for name, content, max_bytes in [("partial", hello[:-1], 8192), ("complete", hello, 65536)]:
        heap_bytes = read_heap_bytes()
        connections = [wire.open_socket(node.address) for _ in range(800)]
        for connection in connections:
            connection.sendall(content)
        # Connections are accepted in order, and served meanwhile.
        capped.cluster.show_database("a")
        bytes_per_peer = (read_heap_bytes() - heap_bytes) / len(connections)
        assert bytes_per_peer < max_bytes
        figures.append(f"{bytes_per_peer:.0f} bytes for each peer with a {name} ClientHello")
        for connection in connections:
            read_until_closed(connection)
    record_property("summary", "; ".join(figures))
    for content, reply in [
        (b"GET / HTTP/1.1\r\n", b"requires TLS"),
        (b"\x16\3\1\x40\0\1\2\0\0", b""),
    ]:
        connection = wire.open_socket(node.address)
        connection.sendall(content)
        assert reply in read_until_closed(connection)


def test_http_port_bounds_requests(capped):
    url = capped.cluster.get_node("shard-1").metrics_url
    address = url.split("/")[2]
    idle_connections = [wire.open_socket(address) for _ in range(20)]
    for connection in idle_connections:
        read_until_closed(connection)
    connection = wire.open_socket(address)
    with connection, pytest.raises(ConnectionError):
        connection.sendall(b"GET /")
        for _ in range(2048):
            connection.sendall(b"x" * MIB)
    assert "pagestore_" in fetch_url(url)
