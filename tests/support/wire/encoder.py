"""The inverse of pagestore.codec.decode_payload."""

import dataclasses
from types import NoneType, UnionType
from typing import Any, get_args, get_origin

from pagestore.codec import list_alternatives

from tests.support.wire.frames import OMITTED_FIELD_NAMES


def _append_integer(output: bytearray, number: int) -> None:
    if not 0 <= number < 1 << 64:
        raise ValueError(f"{number} is not an unsigned 64-bit integer")
    while number >= 0x80:
        output.append(number & 0x7F | 0x80)
        number >>= 7
    output.append(number)


def _append_value(output: bytearray, value_type: Any, value: Any) -> None:
    if isinstance(value_type, UnionType):
        alternatives = list_alternatives(value_type)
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
            if field.name not in OMITTED_FIELD_NAMES:
                _append_value(output, field.type, getattr(value, field.name))


def encode_payload(value_type: Any, value: object) -> bytes:
    output = bytearray()
    _append_value(output, value_type, value)
    return bytes(output)
