"""A minimal client of the wire protocol that can also send what no real client would."""

import contextlib
import socket
import ssl
import struct
from pathlib import Path

from tests.support.wire.crc32c import compute_crc32c
from tests.support.wire.frames import ERROR_TYPE, HEADER_BYTES, TOKEN_TYPE, encode_header

UNAUTHENTICATED, PERMISSION_DENIED = 15, 16


class RemoteError(Exception):
    def __init__(self, payload: bytes) -> None:
        super().__init__(payload[1:].decode(errors="replace"))
        self.code = payload[0]


def encode(*fields: int | bytes) -> bytes:
    """Encodes integers as LEB128, and bytes with their length."""
    output = bytearray()
    for field in fields:
        number = field if isinstance(field, int) else len(field)
        while number >= 0x80:
            output.append(number & 0x7F | 0x80)
            number >>= 7
        output.append(number)
        if isinstance(field, bytes):
            output += field
    return bytes(output)


def make_header(frame_type: int, byte_count: int, request_id: int = 1, crc: int = 0) -> bytes:
    return encode_header(frame_type, byte_count, request_id, crc)


def make_frame(frame_type: int, payload: bytes, request_id: int = 1) -> bytes:
    return make_header(frame_type, len(payload), request_id, compute_crc32c(payload)) + payload


def open_socket(address: str) -> socket.socket:
    host, _, port = address.rpartition(":")
    return socket.create_connection((host, int(port)), timeout=60)


def create_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


class Connection:
    """Completes the TLS handshake and, unless token is None, the exchange of the token."""

    def __init__(self, address: str, context: ssl.SSLContext, token: str | None) -> None:
        host = address.rpartition(":")[0]
        self.socket = context.wrap_socket(open_socket(address), server_hostname=host)
        if token is not None:
            self.call(TOKEN_TYPE, token.encode(), request_id=0)

    def close(self) -> None:
        self.socket.close()

    def _receive_bytes(self, byte_count: int) -> bytes:
        content = b""
        while len(content) < byte_count:
            if not (part := self.socket.recv(byte_count - len(content))):
                raise ConnectionResetError("the node has closed the connection")
            content += part
        return content

    def receive_reply(self) -> bytes:
        """Raises RemoteError for an error frame."""
        _, frame_type, byte_count = struct.unpack_from("<HHI", self._receive_bytes(HEADER_BYTES))
        payload = self._receive_bytes(byte_count)
        if frame_type == ERROR_TYPE:
            raise RemoteError(payload)
        return payload

    def call(self, frame_type: int, payload: bytes, request_id: int = 1) -> bytes:
        # A node refuses an oversized frame at its header, replies, and closes the connection.
        with contextlib.suppress(ssl.SSLEOFError, ConnectionError):
            self.socket.sendall(make_frame(frame_type, payload, request_id))
        return self.receive_reply()


def encode_read_target(database_id: int, lsn: int) -> bytes:
    """Returns a ReadTarget for shard 1 with the whole hash range and an empty CommitProof."""
    return encode(database_id, 1, 0, 2**32 - 1, 0, lsn, 0, 5000, 0, 0) + bytes(4) + encode(0)
