"""CRC-32C, which the standard library lacks.

A long input is first shortened by polynomial arithmetic on Python's integers, because a loop over
its bytes would take most of the time of a page read.
"""

import functools

_POLYNOMIAL = 0x82F63B78  # Bit 31 is the coefficient of x**0.
_MIN_FOLDED_BYTES = 36


def _multiply_by_x(value: int, exponent: int) -> int:
    for _ in range(exponent):
        value = value >> 1 ^ (_POLYNOMIAL if value & 1 else 0)
    return value


_TABLE = [_multiply_by_x(byte, 8) for byte in range(256)]


def _list_exponents(value: int) -> list[int]:
    return [exponent for exponent in range(32) if value >> (31 - exponent) & 1]


@functools.cache
def _compute_remainder_exponents(bit_count: int) -> list[int]:
    """Returns the exponents of the terms of x**bit_count modulo the polynomial."""
    value = 1 << 31
    for digit in f"{bit_count:b}":
        square = 0
        for exponent in _list_exponents(value):
            square ^= _multiply_by_x(value, exponent)
        value = _multiply_by_x(square, int(digit))
    return _list_exponents(value)


def _fold_content(content: int, byte_count: int) -> bytes:
    """Returns at most _MIN_FOLDED_BYTES bytes with the remainder of the little-endian content."""
    while byte_count > _MIN_FOLDED_BYTES:
        kept_count = (1 << (byte_count - 5).bit_length() - 1) + 4
        removed_bits = 8 * (byte_count - kept_count)
        prefix = content & (1 << removed_bits) - 1
        product = 0
        for exponent in _compute_remainder_exponents(8 * kept_count):
            product ^= prefix << 31 - exponent
        content = content >> removed_bits ^ product << 8 * kept_count - removed_bits - 31
        byte_count = kept_count
    return content.to_bytes(byte_count, "little")


def compute_crc32c(content: bytes | bytearray, preceding_crc: int = 0) -> int:
    state = preceding_crc ^ 0xFFFFFFFF
    if len(content) > _MIN_FOLDED_BYTES:
        content, state = _fold_content(int.from_bytes(content, "little") ^ state, len(content)), 0
    for byte in content:
        state = _TABLE[(state ^ byte) & 0xFF] ^ state >> 8
    return state ^ 0xFFFFFFFF
