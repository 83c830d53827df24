"""The Python codec decodes and re-encodes the recorded frames, as wire_fixture_test.cc does."""

import dataclasses
import io
import struct

import pytest
from pagestore import PagestoreError
from pagestore.codec import decode_payload

from tests.compatibility.recorded_frames import FRAMES_FILE
from tests.support.wire.crc32c import compute_crc32c
from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import ERROR_TYPE, HEADER_BYTES, REPLY_TYPE, encode_frame, read_frame
from tests.support.wire.messages import Error, GetPages, Refusal, Request

# Other test modules define requests that the client does not have.
REQUEST_CLASSES = {
    cls.frame_type: cls for cls in Request.__subclasses__() if cls.__module__ == Request.__module__
}


def list_frames():
    """Yields the bytes, the frame and the payload type of each line."""
    request_class = None
    for content in map(bytes.fromhex, FRAMES_FILE.read_text().split()):
        frame = read_frame(io.BytesIO(content).read)
        if frame.type == ERROR_TYPE:
            yield content, frame, Error
        elif frame.type == REPLY_TYPE:
            yield content, frame, request_class.reply_type
        else:
            request_class = REQUEST_CLASSES[frame.type]
            yield content, frame, request_class


def verify_page(target, key, reply):
    relation = key.relation
    identity = struct.pack(
        "<5Q",
        target.database_id,
        relation.tablespace_oid << 32 | relation.database_oid,
        relation.relation_number << 32 | key.block,
        key.fork,
        target.lsn,
    )
    assert compute_crc32c(reply.page + identity) == reply.crc
    return reply.page


def test_recorded_frames_are_reencoded_exactly():
    values = []
    for content, frame, value_type in list_frames():
        values.append(decode_payload(value_type, frame.payload))
        payload = encode_payload(value_type, values[-1])
        assert encode_frame(dataclasses.replace(frame, payload=payload)) == content
    values = [getattr(value, "result", value) for value in values]
    assert {type(value) for value in values} >= {*REQUEST_CLASSES.values(), Error, Refusal}
    pages = [
        verify_page(request.target, key, item)
        for request, reply in zip(values[::2], values[1::2], strict=True)
        if isinstance(request, GetPages) and isinstance(reply, list)
        for key, item in zip(request.keys, reply, strict=True)
    ]
    assert [len(page) for page in pages] == [8192, 0]


def test_damaged_frames_and_payloads_are_refused():
    for content, frame, value_type in list_frames():
        for offset in [*range(HEADER_BYTES), len(content) - 1]:
            damaged = bytearray(content)
            damaged[offset] ^= 0x80  # The lowest bit would give another valid version.
            with pytest.raises(PagestoreError, match="protocol_version" if offset < 2 else "CRC"):
                read_frame(io.BytesIO(damaged).read)
        for payload in (frame.payload[:-1], frame.payload + b"\0"):
            with pytest.raises(PagestoreError, match="malformed"):
                decode_payload(value_type, payload)
