"""Credentials, and connections that carry one request at a time."""

import ipaddress
import os
import socket
import ssl
from dataclasses import dataclass, field
from pathlib import Path
from typing import cast

from .codec import decode_payload, encode_payload
from .errors import ErrorCode, PagestoreError
from .frames import ERROR_TYPE, REPLY_TYPE, TOKEN_TYPE, Frame, encode_frame, read_frame
from .messages import Error, ReplyT, Request


@dataclass(frozen=True)
class Credentials:
    ca_file: str | os.PathLike[str]
    token: str = field(repr=False)

    @classmethod
    def load_directory(cls, directory: str | os.PathLike[str]) -> "Credentials":
        return cls(Path(directory, "ca.crt"), Path(directory, "token").read_text())


def parse_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f"address {address!r} is not HOST:PORT")
    return host.strip("[]"), int(port)


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _exchange_frames(connection: socket.socket, request: Frame) -> bytes:
    """Returns the payload of the reply, and raises an error frame."""

    def read_bytes(byte_count: int) -> bytes:
        content = bytearray()
        while len(content) < byte_count:
            if not (part := connection.recv(min(byte_count - len(content), 1 << 20))):
                raise ConnectionResetError("the node has closed the connection")
            content += part
        return bytes(content)

    connection.sendall(encode_frame(request))
    try:
        reply = read_frame(read_bytes)
    except PagestoreError as error:
        raise ConnectionError(error.message) from error
    if reply.type == ERROR_TYPE:
        refusal = decode_payload(Error, reply.payload)
        if reply.request_id == request.request_id:
            raise PagestoreError(refusal.code, refusal.message)
        raise ConnectionResetError(f"the node has closed the connection: {refusal.message}")
    if (reply.type, reply.request_id) != (REPLY_TYPE, request.request_id):
        raise ConnectionError(f"unexpected frame: type={reply.type} id={reply.request_id}")
    return reply.payload


class ConnectionPool:
    """Keeps one connection for each address."""

    def __init__(self, credentials: Credentials | None) -> None:
        self._connections: dict[str, socket.socket] = {}
        self._request_count = 0
        self._tls_context = None
        if credentials:
            self._token = credentials.token.strip().encode()
            self._tls_context = ssl.create_default_context(cafile=credentials.ca_file)
            self._tls_context.minimum_version = ssl.TLSVersion.TLSv1_3

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def send_request(
        self, address: str, request: Request[ReplyT], timeout_seconds: float
    ) -> ReplyT:
        """Raises UNAVAILABLE if the connection fails or is silent for timeout_seconds."""
        self._request_count += 1
        payload = encode_payload(type(request), request)
        frame = Frame(
            request.frame_type, self._request_count, payload, round(timeout_seconds * 1e6)
        )
        connection = self._connections.pop(address, None)
        try:
            connection = connection or self._open_connection(address, timeout_seconds)
            connection.settimeout(timeout_seconds)
            reply_payload = _exchange_frames(connection, frame)
            self._connections[address], connection = connection, None
        except ssl.SSLCertVerificationError as error:
            raise PagestoreError(ErrorCode.UNAUTHENTICATED, f"{address}: {error}") from error
        except OSError as error:
            hint = "" if self._tls_context else " (plaintext, because there are no credentials)"
            raise PagestoreError(ErrorCode.UNAVAILABLE, f"{address}{hint}: {error}") from error
        finally:
            if connection:
                connection.close()
        return cast(ReplyT, decode_payload(request.reply_type, reply_payload))

    def _open_connection(self, address: str, timeout_seconds: float) -> socket.socket:
        host, port = parse_address(address)
        if not self._tls_context and not _is_loopback(host):
            message = f"{address} is not a loopback address, so credentials are required"
            raise PagestoreError(ErrorCode.INVALID_ARGUMENT, message)
        connection = socket.create_connection((host, port), timeout_seconds)
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._tls_context:
                connection = self._tls_context.wrap_socket(connection, server_hostname=host)
                _exchange_frames(connection, Frame(TOKEN_TYPE, 0, self._token))
        except BaseException:
            connection.close()
            raise
        return connection
