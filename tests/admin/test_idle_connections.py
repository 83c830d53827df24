"""Connections that make no progress must not keep other clients from the HTTP port."""

import contextlib
import socket

import pytest

from tests.admin.test_admin_api import open_socket
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

MAX_CONNECTION_COUNT = 256
TLS_HANDSHAKE_START = b"\x16\3\1"


def open_stalled_connections(stack, api, prefix, source_host="127.0.0.1"):
    host, _, port = api.address.rpartition(":")
    connections = []
    for _ in range(MAX_CONNECTION_COUNT + 50):
        connection = socket.create_connection((host, int(port)), 60, (source_host, 0))
        connections.append(stack.enter_context(connection))
        connection.sendall(prefix)
        connection.setblocking(False)
    return connections


def is_open(connection):
    try:
        connection.recv(1, socket.MSG_PEEK)
    except OSError as error:
        return isinstance(error, BlockingIOError)
    return False


@pytest.mark.parametrize("prefix", [b"", b"GET /", TLS_HANDSHAKE_START])
def test_requests_succeed_while_stalled_connections_fill_the_port(api, prefix):
    with contextlib.ExitStack() as stack:
        connections = open_stalled_connections(stack, api, prefix)
        assert api.send("GET", "/metrics").status == 200
        # Connections are accepted in order, so the server has seen all of them.
        assert sum(map(is_open, connections)) <= MAX_CONNECTION_COUNT


def test_stalled_connections_do_not_displace_another_address(api):
    with contextlib.ExitStack() as stack, open_socket(api) as slow_connection:
        connections = open_stalled_connections(stack, api, b"", source_host="127.0.0.2")
        wait_until(lambda: not is_open(connections[0]), "the oldest connection is closed")
        slow_connection.sendall(b"GET /health/live HTTP/1.0\r\n\r\n")
        assert b" 200 " in slow_connection.recv(100)


@open_bug("bug-idle-connections-fill-http-port")
def test_stalled_connections_do_not_displace_their_own_address(api):
    with contextlib.ExitStack() as stack, open_socket(api) as slow_connection:
        slow_connection.sendall(b"GET /health/live HTTP/1.0\r\n")
        slow_connection.setblocking(False)
        connections = open_stalled_connections(stack, api, b"GET /")
        wait_until(lambda: not is_open(connections[0]), "the oldest stalled connection is closed")
        check_promise(is_open(slow_connection), "the client's unfinished request is closed")
