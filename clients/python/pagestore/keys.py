"""LSNs, the names of pages, and the stripe hash."""

import re
from dataclasses import dataclass
from enum import IntEnum

PAGE_SIZE = 8192
SIZE_BLOCK = 0xFFFFFFFF
_UINT64_MASK = (1 << 64) - 1


def parse_lsn(text: str) -> int:
    """Parses PostgreSQL's notation, for example "0/16B3748"."""
    if not (match := re.fullmatch(r"([0-9a-f]{1,8})/([0-9a-f]{1,8})", text, re.IGNORECASE)):
        raise ValueError(f"{text!r} is not an LSN such as 0/16B3748")
    return int(match[1], 16) << 32 | int(match[2], 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


class Fork(IntEnum):
    MAIN = 0
    FSM = 1
    VM = 2
    INIT = 3


@dataclass(frozen=True, order=True)
class Relation:
    tablespace_oid: int
    database_oid: int
    relation_number: int

    def __str__(self) -> str:
        return f"{self.tablespace_oid}/{self.database_oid}/{self.relation_number}"


@dataclass(frozen=True, order=True)
class ForkId:
    relation: Relation
    fork: Fork = Fork.MAIN


@dataclass(frozen=True, order=True)
class PageKey:
    relation: Relation
    fork: Fork
    block: int


def compute_stripe_hash(key: PageKey, stripe_size_pages: int) -> int:
    stripe_index = 0 if key.block == SIZE_BLOCK else key.block // stripe_size_pages
    state = key.relation.relation_number << 32 | stripe_index
    state = (state + (key.fork + 1) * 0x9E3779B97F4A7C15) & _UINT64_MASK
    state = (state ^ state >> 30) * 0xBF58476D1CE4E5B9 & _UINT64_MASK
    state = (state ^ state >> 27) * 0x94D049BB133111EB & _UINT64_MASK
    return (state ^ state >> 31) >> 32
