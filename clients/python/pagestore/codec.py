"""Decodes results (src/protocol/wire-protocol.md) by the annotations of dataclasses."""

import dataclasses
import io
from collections.abc import Container
from types import NoneType, UnionType
from typing import Any, get_args, get_origin

from .errors import ErrorCode, PagestoreError


def list_alternatives(union: UnionType) -> list[Any]:
    """An optional has the encoding of a variant whose first alternative is empty."""
    return sorted(get_args(union), key=lambda alternative: alternative is not NoneType)


def _read_bytes(stream: io.BytesIO, byte_count: int) -> bytes:
    content = stream.read(byte_count)
    if len(content) != byte_count:
        raise ValueError(f"a field of byte_count={byte_count} exceeds the payload")
    return content


def _read_integer(stream: io.BytesIO) -> int:
    number = 0
    for shift in range(0, 64, 7):
        byte = _read_bytes(stream, 1)[0]
        number |= (byte & 0x7F) << shift
        if byte < 0x80:
            return number
    raise ValueError("an integer has more than 10 bytes")


def _read_value(stream: io.BytesIO, value_type: Any, omitted_names: Container[str]) -> Any:
    if isinstance(value_type, UnionType):
        return _read_value(
            stream, list_alternatives(value_type)[_read_integer(stream)], omitted_names
        )
    if get_origin(value_type) is list:
        return [
            _read_value(stream, get_args(value_type)[0], omitted_names)
            for _ in range(_read_integer(stream))
        ]
    if value_type in (bytes, str):
        content = _read_bytes(stream, _read_integer(stream))
        return content.decode(errors="surrogateescape") if value_type is str else content
    if issubclass(value_type, int):
        return value_type(_read_integer(stream))
    if value_type is NoneType:
        return None
    values = [
        None if field.name in omitted_names else _read_value(stream, field.type, omitted_names)
        for field in dataclasses.fields(value_type)
    ]
    return value_type(*values)


def decode_payload(value_type: Any, payload: bytes, omitted_names: Container[str] = ()) -> Any:
    """Decodes exactly one value, or raises CORRUPTION. The fields in omitted_names are None."""
    stream = io.BytesIO(payload)
    try:
        value = _read_value(stream, value_type, omitted_names)
        if stream.tell() != len(payload):
            raise ValueError(f"{len(payload) - stream.tell()} bytes follow the value")
    except (IndexError, OverflowError, ValueError) as error:
        raise PagestoreError(ErrorCode.CORRUPTION, f"malformed {value_type}: {error}") from error
    return value
