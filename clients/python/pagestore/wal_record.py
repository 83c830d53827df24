"""Derives the length of a PostgreSQL 15 WAL record without its length field."""

import struct
from collections.abc import Iterator

from .crc32c import compute_crc32c

_CRC_OFFSET, _HEADER_BYTES = 20, 24
_MAX_BLOCK_ID = 32
_ID_BYTES = {252: 4, 253: 2}  # By header ID: a top-level transaction, and a replication origin.
_MAIN_DATA_LENGTHS = {254: struct.Struct("<I"), 255: struct.Struct("<B")}  # By header ID.
_BLOCK_HEADER = struct.Struct("<BH")  # Flags, data length.
_IMAGE_HEADER = struct.Struct("<H2xB")  # Image length, flags.
_HAS_IMAGE_FLAG, _SAME_RELATION_FLAG = 0x10, 0x80
_HAS_HOLE_FLAG, _COMPRESSION_FLAGS = 0x01, 0x1C
_HOLE_LENGTH_BYTES, _RELATION_BYTES, _BLOCK_NUMBER_BYTES = 2, 12, 4


def _list_candidate_lengths(content: bytes) -> Iterator[int]:
    """Yields, for each header in the record, the record's length if that header is the last."""
    offset, data_bytes = _HEADER_BYTES, 0
    while offset + data_bytes <= len(content):
        yield offset + data_bytes
        (header_id,) = struct.unpack_from("B", content, offset)
        offset += 1
        if length_field := _MAIN_DATA_LENGTHS.get(header_id):
            data_bytes += length_field.unpack_from(content, offset)[0]
            yield offset + length_field.size + data_bytes
            return
        if header_id in _ID_BYTES:
            offset += _ID_BYTES[header_id]
            continue
        if header_id > _MAX_BLOCK_ID:
            return
        flags, block_data_bytes = _BLOCK_HEADER.unpack_from(content, offset)
        offset += _BLOCK_HEADER.size
        data_bytes += block_data_bytes
        if flags & _HAS_IMAGE_FLAG:
            image_bytes, image_flags = _IMAGE_HEADER.unpack_from(content, offset)
            offset += _IMAGE_HEADER.size
            data_bytes += image_bytes
            if image_flags & _HAS_HOLE_FLAG and image_flags & _COMPRESSION_FLAGS:
                offset += _HOLE_LENGTH_BYTES
        offset += _BLOCK_NUMBER_BYTES + (0 if flags & _SAME_RELATION_FLAG else _RELATION_BYTES)


def find_record_length(content: bytes) -> int | None:
    """Returns the length with which content starts with a complete record that has a valid CRC."""
    stored_crc = int.from_bytes(content[_CRC_OFFSET:_HEADER_BYTES], "little")
    try:
        for length in _list_candidate_lengths(content):
            if length > len(content):
                break
            header = length.to_bytes(4, "little") + content[4:_CRC_OFFSET]
            if compute_crc32c(content[_HEADER_BYTES:length] + header) == stored_crc:
                return length
    except struct.error:  # content ends within a header.
        pass
    return None
