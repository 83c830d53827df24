"""Sends one request to one node, without routing or retries."""

import contextlib
import socket
import ssl
from typing import cast

from pagestore import Credentials, ErrorCode, PagestoreError
from pagestore.codec import decode_payload

from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import (
    BINDING_REQUEST_ID,
    ERROR_TYPE,
    FIRST_ROLLING_VERSION,
    OMITTED_FIELD_NAMES,
    TOKEN_TYPE,
    Frame,
    encode_frame,
    read_frame,
)
from tests.support.wire.messages import Error, ReplyT, Request


class ConnectionPool:
    """Keeps one connection for each address. Without credentials, it is plaintext."""

    def __init__(self, credentials: Credentials | None) -> None:
        self._credentials = credentials
        self._connections: dict[str, socket.socket] = {}
        self._last_request_id = 0

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def open_connection(self, address: str, timeout_seconds: float = 60) -> socket.socket:
        """Returns an authenticated connection, which the caller owns."""
        host, _, port = address.rpartition(":")
        with contextlib.ExitStack() as stack:
            connection = socket.create_connection((host, int(port)), timeout_seconds)
            stack.enter_context(connection).setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._credentials:
                context = ssl.create_default_context(cafile=self._credentials.ca_file)
                connection = stack.enter_context(
                    context.wrap_socket(connection, server_hostname=host)
                )
                token = self._credentials.token.strip().encode()
                self._call_node(connection, Frame(TOKEN_TYPE, 0, token))
            stack.pop_all()
        return connection

    def send_request(
        self, address: str, request: Request[ReplyT], timeout_seconds: float = 60
    ) -> ReplyT:
        """Raises the node's error, or UNAVAILABLE if the connection fails or is silent."""
        self._last_request_id += 1
        payload = encode_payload(type(request), request)
        frame = Frame(
            request.frame_type, self._last_request_id, payload, int(timeout_seconds * 1e6)
        )
        try:
            if address not in self._connections:
                self._connections[address] = self.open_connection(address, timeout_seconds)
            self._connections[address].settimeout(timeout_seconds)
            reply_payload = self._call_node(self._connections[address], frame)
        except OSError as error:
            if connection := self._connections.pop(address, None):
                connection.close()
            raise PagestoreError(ErrorCode.UNAVAILABLE, f"{address}: {error}") from error
        return cast(ReplyT, decode_payload(request.reply_type, reply_payload, OMITTED_FIELD_NAMES))

    def exchange_frames(self, connection: socket.socket, request: Frame) -> Frame:
        def read_bytes(byte_count: int) -> bytes:
            content = bytearray()
            while len(content) < byte_count:
                if not (part := connection.recv(min(byte_count - len(content), 1 << 20))):
                    raise ConnectionResetError("the node has closed the connection")
                content += part
            return bytes(content)

        connection.sendall(encode_frame(request))
        reply = read_frame(read_bytes)
        is_control_frame = reply.request_id in (0, BINDING_REQUEST_ID)
        assert reply.version == (FIRST_ROLLING_VERSION if is_control_frame else request.version)
        return reply

    def _call_node(self, connection: socket.socket, request: Frame) -> bytes:
        reply = self.exchange_frames(connection, request)
        if reply.request_id != request.request_id:
            raise ConnectionError(f"unexpected frame: {reply}")
        if reply.type == ERROR_TYPE:
            error = decode_payload(Error, reply.payload)
            raise PagestoreError(error.code, error.message, error.reason)
        return reply.payload
