"""Definitions that the recorder and the checker share."""

import bisect
import itertools
import json
import os
import pickle
import struct
import subprocess
import zlib
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]
Key = tuple[int, ...]  # Database, relation, fork and block, or a prefix of them.
Operation = list[Any]  # See synthetic_wal.py.

PAGE_SIZE = 8192
SEGMENT_SIZE = 16 << 20
TABLESPACE_OID = 1663
SIZE_BLOCK = 0xFFFFFFFF
FORK_NUMBERS = {"main": 0, "fsm": 1, "vm": 2, "init": 3}
ZERO_PAGE = bytes(PAGE_SIZE)


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def get_segment_name(lsn: int) -> str:
    return f"{1:08X}{lsn >> 32:08X}{(lsn & 0xFFFFFFFF) // SEGMENT_SIZE:08X}"


def read_wal(wal_directory: Path, start_lsn: int, end_lsn: int) -> bytes:
    content = b""
    while (lsn := start_lsn + len(content)) < end_lsn:
        with open(wal_directory / get_segment_name(lsn), "rb") as file:
            content += os.pread(file.fileno(), end_lsn - lsn, lsn % SEGMENT_SIZE)
    return content


def hash_masked_page(page: bytes, fork: int) -> int:
    """Masks pd_checksum, the unused bytes, fp_next_slot and the header of an empty map page."""
    masked = bytearray(page or ZERO_PAGE)
    masked[8:10] = bytes(2)
    if fork in (FORK_NUMBERS["fsm"], FORK_NUMBERS["vm"]):
        if fork == FORK_NUMBERS["fsm"]:
            masked[24:28] = bytes(4)
        if masked[:8] == ZERO_PAGE[:8] and masked[24:] == ZERO_PAGE[24:]:
            return 0
    else:
        lower, upper = struct.unpack_from("<HH", masked, 12)
        if 24 <= lower <= upper <= PAGE_SIZE:
            masked[lower:upper] = bytes(upper - lower)
    return 0 if masked == ZERO_PAGE else zlib.crc32(masked)


def load_json_lines(path: Path) -> list[JsonObject]:
    """Ignores an unterminated last line."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def run_postgres_tool(name: str, *arguments: Any, **options: Any) -> str:
    bin_directory = subprocess.check_output(["pg_config", "--bindir"], text=True).strip()
    result = subprocess.run(
        [f"{bin_directory}/{name}", *map(str, arguments)],
        user="postgres",
        cwd="/",
        capture_output=True,
        text=True,
        **options,
    )
    if result.returncode != 0:
        raise RuntimeError(f"{name} exited with status {result.returncode}: {result.stderr[-500:]}")
    return str(result.stdout)


class Oracle:
    """The values of a stock standby at the end of each chunk; see record_workload.py."""

    def __init__(self, workload_directory: Path) -> None:
        content = pickle.loads((workload_directory / "oracle.pickle").read_bytes())
        self.end_lsns, self.chunk_keys, self.versions = (
            content["end_lsns"],
            content["chunk_keys"],
            content["versions"],
        )
        self.size_keys = [key for key in self.versions if key[3] == SIZE_BLOCK]
        differences = [0] * len(self.end_lsns)
        for key in self.size_keys:
            previous_hash = 0
            for index, size in zip(*self.versions[key], strict=False):
                entry_hash = hash_fork_list([(*key[:3], size)] * (size >= 0))
                differences[index] += entry_hash - previous_hash
                previous_hash = entry_hash
        self.fork_list_hashes = list(itertools.accumulate(differences))

    def get_index(self, lsn: int) -> int:
        return bisect.bisect_right(self.end_lsns, lsn) - 1

    def get_version(self, key: Key, index: int) -> tuple[int, int]:
        """Returns the index of the last chunk up to index that changed key, and the value."""
        indexes, values = self.versions.get(key, ((), ()))
        offset = bisect.bisect_right(indexes, index)
        return (indexes[offset - 1], values[offset - 1]) if offset else (0, -(key[3] == SIZE_BLOCK))

    def list_forks(self, index: int) -> list[Key]:
        return [
            (*key[:3], size)
            for key in self.size_keys
            if (size := self.get_version(key, index)[1]) >= 0
        ]


def hash_fork_list(entries: list[Key]) -> int:
    return sum(zlib.crc32(struct.pack("<4I", *entry)) for entry in entries)
