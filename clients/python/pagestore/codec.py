"""The payload encoding of docs/protocol.md, derived from the annotations of dataclasses."""

import dataclasses
import io
from types import NoneType, UnionType
from typing import Any, get_args, get_origin

from .errors import ErrorCode, PagestoreError


def _list_alternatives(union: UnionType) -> list[Any]:
    """An optional has the encoding of a variant whose first alternative is empty."""
    return sorted(get_args(union), key=lambda alternative: alternative is not NoneType)


def _append_integer(output: bytearray, number: int) -> None:
    if not 0 <= number < 1 << 64:
        raise ValueError(f"{number} is not an unsigned 64-bit integer")
    while number >= 0x80:
        output.append(number & 0x7F | 0x80)
        number >>= 7
    output.append(number)


def _append_value(output: bytearray, value_type: Any, value: Any) -> None:
    if isinstance(value_type, UnionType):
        alternatives = _list_alternatives(value_type)
        classes = [get_origin(alternative) or alternative for alternative in alternatives]
        index = classes.index(type(value))
        _append_integer(output, index)
        _append_value(output, alternatives[index], value)
    elif get_origin(value_type) is list:
        _append_integer(output, len(value))
        for element in value:
            _append_value(output, get_args(value_type)[0], element)
    elif value_type in (bytes, str):
        content = value.encode(errors="surrogateescape") if value_type is str else value
        _append_integer(output, len(content))
        output += content
    elif issubclass(value_type, int):
        _append_integer(output, value)
    elif value_type is not NoneType:
        for field in dataclasses.fields(value_type):
            _append_value(output, field.type, getattr(value, field.name))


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


def _read_value(stream: io.BytesIO, value_type: Any) -> Any:
    if isinstance(value_type, UnionType):
        return _read_value(stream, _list_alternatives(value_type)[_read_integer(stream)])
    if get_origin(value_type) is list:
        return [_read_value(stream, get_args(value_type)[0]) for _ in range(_read_integer(stream))]
    if value_type in (bytes, str):
        content = _read_bytes(stream, _read_integer(stream))
        return content.decode(errors="surrogateescape") if value_type is str else content
    if issubclass(value_type, int):
        return value_type(_read_integer(stream))
    if value_type is NoneType:
        return None
    fields = dataclasses.fields(value_type)
    return value_type(*[_read_value(stream, field.type) for field in fields])


def encode_payload(value_type: Any, value: object) -> bytes:
    output = bytearray()
    _append_value(output, value_type, value)
    return bytes(output)


def decode_payload(value_type: Any, payload: bytes) -> Any:
    """Decodes exactly one value, or raises CORRUPTION."""
    stream = io.BytesIO(payload)
    try:
        value = _read_value(stream, value_type)
        if stream.tell() != len(payload):
            raise ValueError(f"{len(payload) - stream.tell()} bytes follow the value")
    except (IndexError, OverflowError, ValueError) as error:
        raise PagestoreError(ErrorCode.CORRUPTION, f"malformed {value_type}: {error}") from error
    return value
