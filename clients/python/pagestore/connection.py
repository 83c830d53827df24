"""Credentials, and connections that carry one request at a time."""

import contextlib
import copy
import ipaddress
import os
import secrets
import select
import socket
import ssl
import sys
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar, cast

from .codec import decode_payload, encode_payload
from .errors import TRANSIENT_CODES, ErrorCode, ErrorReason, PagestoreError
from .frames import (
    BINDING_REQUEST_ID,
    BINDING_TYPE,
    ERROR_TYPE,
    PROBE_REQUEST_ID,
    PROBE_TYPE,
    REPLY_TYPE,
    TOKEN_TYPE,
    Frame,
    encode_frame,
    encode_header,
    read_frame,
)
from .messages import Error, ReplyT, Request
from .retry import AttemptLimits
from .tokens import is_token_current

if sys.platform == "linux":
    import fcntl
    import termios

T = TypeVar("T")

_PROBE_FRAME = encode_header(PROBE_TYPE, 0, PROBE_REQUEST_ID, 0)
_PROBE_DELAY_SECONDS = 0.05
_MAX_TIMEOUT_SECONDS = 86400
_SEND_SLICE_BYTES = 256 << 10
# A server that was silent or behind is asked last for this long.
_AVOIDANCE_SECONDS = 5.0
# More than a probe, which the kernel of a paused server acknowledges too.
_MIN_PROGRESS_BYTES = 1024
# Each server has its own copy of a page that fails verification, and its own credential files.
_SERVER_SPECIFIC_CODES = TRANSIENT_CODES | {ErrorCode.CORRUPTION, ErrorCode.UNAUTHENTICATED}


@dataclass(frozen=True)
class Credentials:
    """Each new connection reads the files again."""

    ca_file: str | os.PathLike[str]
    token: str = field(repr=False)
    # Not an argument, so that a copy with another token does not fall back to this file.
    token_file: str | os.PathLike[str] | None = field(default=None, init=False)

    @classmethod
    def load_files(
        cls, ca_file: str | os.PathLike[str], token_file: str | os.PathLike[str]
    ) -> "Credentials":
        credentials = cls(ca_file, Path(token_file).read_text())
        object.__setattr__(credentials, "token_file", token_file)
        return credentials

    @classmethod
    def load_directory(cls, directory: str | os.PathLike[str]) -> "Credentials":
        return cls.load_files(Path(directory, "ca.crt"), Path(directory, "token"))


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


class UnansweredError(PagestoreError):
    """The request got no answer: the connection failed or was silent, or the deadline passed."""


def _get_timeout(limits: AttemptLimits, max_seconds: float) -> float:
    if (remaining_seconds := limits.get_remaining_seconds()) <= 0:
        raise TimeoutError
    return min(max_seconds, remaining_seconds)


def _count_unacknowledged_bytes(connection: socket.socket) -> int:
    if sys.platform != "linux":
        return 0
    return int.from_bytes(fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)), sys.byteorder)


def _call_until_silent(
    connection: socket.socket, call: Callable[[], T], limits: AttemptLimits, silence_seconds: float
) -> T:
    """A server is not silent while the socket's send buffer drains over a slow link."""
    while True:
        byte_count = _count_unacknowledged_bytes(connection)
        connection.settimeout(_get_timeout(limits, silence_seconds))
        try:
            return call()
        except TimeoutError:
            if byte_count - _count_unacknowledged_bytes(connection) < _MIN_PROGRESS_BYTES:
                raise


def _run_handshake(connection: ssl.SSLSocket, limits: AttemptLimits) -> None:
    """Limits each wait. A socket's timeout would limit the sum of the handshake's round trips."""
    connection.setblocking(False)
    poller = select.poll()
    while True:
        try:
            connection.do_handshake()
            return
        except ssl.SSLWantReadError:
            poller.register(connection, select.POLLIN)
        except ssl.SSLWantWriteError:
            poller.register(connection, select.POLLOUT)
        if not poller.poll(1000 * _get_timeout(limits, limits.silence_seconds)):
            raise TimeoutError


def _send_bytes(connection: socket.socket, content: bytes, limits: AttemptLimits) -> None:
    view = memoryview(content)
    while view:
        send_slice = partial(connection.send, view[:_SEND_SLICE_BYTES])
        view = view[_call_until_silent(connection, send_slice, limits, limits.silence_seconds) :]


def _receive_part(
    connection: socket.socket, max_bytes: int, limits: AttemptLimits, can_probe: bool
) -> bytes:
    """The reply to a probe shows that a server is only slow. Raises TimeoutError otherwise."""
    silence_seconds = limits.silence_seconds
    if can_probe:
        connection.settimeout(_get_timeout(limits, _PROBE_DELAY_SECONDS))
        try:
            return connection.recv(max_bytes)
        except TimeoutError:
            _send_bytes(connection, _PROBE_FRAME, limits)
            silence_seconds -= _PROBE_DELAY_SECONDS
    receive_bytes = partial(connection.recv, max_bytes)
    return _call_until_silent(connection, receive_bytes, limits, silence_seconds)


def _exchange_frames(
    connection: socket.socket,
    request: Frame,
    limits: AttemptLimits,
    record_cluster_uuid: Callable[[str], None] = lambda _uuid: None,
    record_wait: Callable[[float], None] = lambda _seconds: None,
) -> bytes:
    """Returns the payload of the reply, and raises an error frame."""

    def read_bytes(byte_count: int) -> bytes:
        content = bytearray()
        while len(content) < byte_count:
            max_bytes = min(byte_count - len(content), 1 << 20)
            start_time = time.monotonic()
            part = _receive_part(connection, max_bytes, limits, request.type != TOKEN_TYPE)
            if not part:
                raise ConnectionResetError("the node has closed the connection")
            record_wait(time.monotonic() - start_time)
            content += part
        return bytes(content)

    _send_bytes(connection, encode_frame(request), limits)
    try:
        while (reply := read_frame(read_bytes)).request_id >= PROBE_REQUEST_ID:
            # A node of release 0.2.0 answers a binding with an error.
            if (reply.type, reply.request_id) == (REPLY_TYPE, BINDING_REQUEST_ID):
                record_cluster_uuid(decode_payload(str, reply.payload))
    except PagestoreError as error:
        raise ConnectionError(error.message) from error
    if reply.type == ERROR_TYPE:
        refusal = decode_payload(Error, reply.payload)
        if reply.request_id == request.request_id:
            raise PagestoreError(refusal.code, refusal.message, refusal.reason)
        raise ConnectionResetError(f"the node has closed the connection: {refusal.message}")
    if (reply.type, reply.request_id) != (REPLY_TYPE, request.request_id):
        raise ConnectionError(f"unexpected frame: type={reply.type} id={reply.request_id}")
    return reply.payload


def _rank_error(error: PagestoreError) -> int:
    """Returns a lower number for an error that says more about the request."""
    if error.code == ErrorCode.NOT_LEADER:
        return 3
    if isinstance(error, UnansweredError):
        return 2
    return 1 if error.code == ErrorCode.UNAVAILABLE else 0


def _create_tls_context(credentials: Credentials) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=credentials.ca_file)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    return context


class ConnectionPool:
    """Keeps one connection for each address, and knows which servers to ask last."""

    def __init__(self, credentials: Credentials | None) -> None:
        self._connections: dict[str, socket.socket] = {}
        self._failure_times: dict[str, float] = {}
        # The longest wait for a byte in the last exchange. Probes bound it for a slow request.
        self._round_trip_seconds: dict[str, float] = {}
        # Random, so that a frame of another client matches no request.
        self._last_request_id = secrets.randbits(62)
        # Of the first node that has served a request. Other clusters refuse the pool's requests.
        self._cluster_uuid = ""
        # For the connections that have been told _cluster_uuid: the UUID of the reply, if any.
        self._peer_uuids: dict[str, str] = {}
        self._credentials = credentials
        self._tls_context = None
        if credentials:
            self._token = credentials.token.strip().encode()
            self._tls_context = _create_tls_context(credentials)

    def _reload_credentials(self, credentials: Credentials) -> None:
        """The previous values stay while a file is invalid."""
        with contextlib.suppress(OSError):
            self._tls_context = _create_tls_context(credentials)
        with contextlib.suppress(OSError):
            if credentials.token_file:
                token = Path(credentials.token_file).read_bytes().strip()
                if token.count(b".") == 2:
                    self._token = token

    def copy_settings(self) -> "ConnectionPool":
        """Returns a pool without connections, for the same cluster and credentials."""
        pool = copy.copy(self)
        pool._connections, pool._failure_times, pool._peer_uuids = {}, {}, {}
        pool._round_trip_seconds = {}
        pool._last_request_id = secrets.randbits(62)
        return pool

    def get_connection(self, address: str) -> socket.socket:
        """Requires that the last request to address has been answered."""
        return self._connections[address]

    def close(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def get_failure_age(self, address: str) -> float:
        """Returns the seconds since address was last silent or behind, up to a few."""
        failure_time = self._failure_times.get(address)
        if failure_time is None:
            return _AVOIDANCE_SECONDS
        return min(time.monotonic() - failure_time, _AVOIDANCE_SECONDS)

    def is_avoided(self, address: str) -> bool:
        return self.get_failure_age(address) < _AVOIDANCE_SECONDS

    def call_first_available(self, addresses: Iterable[str], attempt: Callable[[str], T]) -> T:
        """Returns the first result of attempt(address), or raises the most specific error."""
        errors: dict[str, PagestoreError] = {}
        for address in sorted(addresses, key=self.get_failure_age, reverse=True):
            try:
                result = attempt(address)
            except PagestoreError as error:
                # The retry waits, so that a refusal does not multiply the load.
                if error.code not in _SERVER_SPECIFIC_CODES or error.code == ErrorCode.OVERLOADED:
                    raise
                errors[address] = error
                continue
            for failed_address, failure in errors.items():
                if failure.code == ErrorCode.TIMEOUT:
                    self._failure_times[failed_address] = time.monotonic()
            return result
        other_errors = {
            address: error
            for address, error in errors.items()
            if error.code != ErrorCode.UNAUTHENTICATED
        }
        # A refusal of the credentials is final only if it comes from every server that is up.
        if any(
            not isinstance(error, UnansweredError) or self.is_avoided(address)
            for address, error in other_errors.items()
        ):
            errors = other_errors
        no_server = PagestoreError(ErrorCode.UNAVAILABLE, "the route names no server")
        raise min(errors.values(), key=_rank_error, default=no_server)

    def send_request(self, address: str, request: Request[ReplyT], limits: AttemptLimits) -> ReplyT:
        """Raises UNAVAILABLE if the connection fails or is silent, and TIMEOUT at the deadline."""
        limits = limits.allow_round_trip(self._round_trip_seconds.get(address, 0))
        self._last_request_id += 1
        payload = encode_payload(type(request), request)
        connection = self._connections.pop(address, None)
        try:
            connection = connection or self._open_connection(address, limits)
            timeout_us = max(
                1, int(min(limits.get_remaining_seconds(), _MAX_TIMEOUT_SECONDS) * 1e6)
            )
            frame = Frame(request.frame_type, self._last_request_id, payload, timeout_us)
            try:
                reply_payload = self._exchange_bound_frames(address, connection, frame, limits)
            except PagestoreError:
                # A refusal leaves the connection usable, and a new one would cost a handshake.
                self._connections[address], connection = connection, None
                raise
            self._connections[address], connection = connection, None
        except ssl.SSLCertVerificationError as error:
            raise PagestoreError(ErrorCode.UNAUTHENTICATED, f"{address}: {error}") from error
        except TimeoutError as error:
            if limits.get_remaining_seconds() <= 0:
                message = f"{address}: no reply before the deadline"
                raise UnansweredError(ErrorCode.TIMEOUT, message) from error
            self._failure_times[address] = time.monotonic()
            message = f"{address}: silent for {limits.silence_seconds:.2f} s"
            raise UnansweredError(ErrorCode.UNAVAILABLE, message) from error
        except OSError as error:
            hint = "" if self._tls_context else " (plaintext, because there are no credentials)"
            raise UnansweredError(ErrorCode.UNAVAILABLE, f"{address}{hint}: {error}") from error
        finally:
            if connection:
                connection.close()
        return cast(ReplyT, decode_payload(request.reply_type, reply_payload))

    def _exchange_bound_frames(
        self, address: str, connection: socket.socket, request: Frame, limits: AttemptLimits
    ) -> bytes:
        """Like _exchange_frames, but a node of another cluster refuses the request."""
        if address not in self._peer_uuids:
            self._peer_uuids[address] = ""
            payload = encode_payload(str, self._cluster_uuid)
            binding = Frame(BINDING_TYPE, BINDING_REQUEST_ID, payload)
            _send_bytes(connection, encode_frame(binding), limits)
        record_uuid = partial(self._peer_uuids.__setitem__, address)
        wait_seconds: list[float] = []
        try:
            reply_payload = _exchange_frames(
                connection, request, limits, record_uuid, wait_seconds.append
            )
        finally:
            self._round_trip_seconds[address] = max(wait_seconds, default=0)
        if not self._cluster_uuid and self._peer_uuids[address]:
            self._cluster_uuid = self._peer_uuids[address]
            self._peer_uuids = {address: self._cluster_uuid}
        return reply_payload

    def _open_connection(self, address: str, limits: AttemptLimits) -> socket.socket:
        self._peer_uuids.pop(address, None)
        host, port = parse_address(address)
        if not self._tls_context and not _is_loopback(host):
            message = f"{address} is not a loopback address, so credentials are required"
            raise PagestoreError(ErrorCode.INVALID_ARGUMENT, message)
        if self._credentials:
            self._reload_credentials(self._credentials)
        connection = socket.create_connection(
            (host, port), _get_timeout(limits, limits.silence_seconds)
        )
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._tls_context:
                connection = self._tls_context.wrap_socket(
                    connection, server_hostname=host, do_handshake_on_connect=False
                )
                _run_handshake(connection, limits)
                self._send_token(connection, limits)
        except BaseException:
            connection.close()
            raise
        return connection

    def _send_token(self, connection: socket.socket, limits: AttemptLimits) -> None:
        try:
            _exchange_frames(connection, Frame(TOKEN_TYPE, 0, self._token), limits)
        except PagestoreError as error:
            is_time_refusal = error.reason == ErrorReason.OUTSIDE_TOKEN_VALIDITY
            if is_time_refusal and is_token_current(self._token):
                message = f"the clocks of the node and the client differ: {error.message}"
                raise PagestoreError(ErrorCode.UNAVAILABLE, message) from error
            raise
