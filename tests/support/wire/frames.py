"""The frames of src/protocol/wire-protocol.md."""

import os
import struct
from collections.abc import Callable
from dataclasses import dataclass

from pagestore import ErrorCode, PagestoreError
from pagestore.native import PROTOCOL_VERSION

from tests.support.wire.crc32c import compute_crc32c

REPLY_TYPE, ERROR_TYPE, TOKEN_TYPE = 0xFFFF, 0xFFFE, 0xFFFD
PROBE_TYPE = 0xFFFC
PROBE_REQUEST_ID = 1 << 63
BINDING_TYPE = 0xFFFB
BINDING_REQUEST_ID = PROBE_REQUEST_ID + 1
FIRST_ROLLING_VERSION = 7  # Of the frames that open and close a connection.
_MAX_PAYLOAD_BYTES = 320 << 20
_HEADER_FIELDS = struct.Struct("<HHIQQI")
HEADER_BYTES = _HEADER_FIELDS.size + 4
# Nodes of the previous release refuse PROTOCOL_VERSION. See tools/promise_check/README.md.
REQUEST_VERSION = int(os.environ.get("PROMISE_CHECK_WIRE_VERSION", PROTOCOL_VERSION))
VERSION_9_FIELD_NAMES = ("import_state", "prefers_compression", "timing", "zones")
OMITTED_FIELD_NAMES = VERSION_9_FIELD_NAMES if REQUEST_VERSION < 9 else ()


@dataclass(frozen=True)
class Frame:
    type: int
    request_id: int
    payload: bytes
    timeout_us: int = 0  # A node's frame has the active version in the upper 16 of 64 bits.
    version: int = REQUEST_VERSION


def encode_header(
    frame_type: int,
    byte_count: int,
    request_id: int,
    payload_crc: int,
    timeout_us: int = 0,
    version: int = REQUEST_VERSION,
) -> bytes:
    fields = _HEADER_FIELDS.pack(
        version, frame_type, byte_count, request_id, timeout_us, payload_crc
    )
    return fields + compute_crc32c(fields).to_bytes(4, "little")


def encode_frame(frame: Frame) -> bytes:
    crc = compute_crc32c(frame.payload)
    header = encode_header(
        frame.type, len(frame.payload), frame.request_id, crc, frame.timeout_us, frame.version
    )
    return header + frame.payload


def read_frame(read_bytes: Callable[[int], bytes]) -> Frame:
    """read_bytes(count) returns exactly count bytes. Raises CORRUPTION for an invalid frame."""
    header = read_bytes(HEADER_BYTES)
    version, frame_type, byte_count, request_id, timeout_us, payload_crc = (
        _HEADER_FIELDS.unpack_from(header)
    )
    if not FIRST_ROLLING_VERSION <= version <= PROTOCOL_VERSION:
        cause = f"protocol_version={version} expected={PROTOCOL_VERSION}"
    elif compute_crc32c(header[:-4]) != int.from_bytes(header[-4:], "little"):
        cause = "the header's CRC does not match"
    elif byte_count > _MAX_PAYLOAD_BYTES:
        cause = f"byte_count={byte_count} limit={_MAX_PAYLOAD_BYTES}"
    elif compute_crc32c(payload := read_bytes(byte_count)) != payload_crc:
        cause = "the payload's CRC does not match"
    else:
        return Frame(frame_type, request_id, payload, timeout_us, version)
    raise PagestoreError(ErrorCode.CORRUPTION, f"invalid frame: {cause}")
