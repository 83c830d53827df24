"""Compares the relation files of two data directories. Shares no code with the store."""

import re
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from tests.support.postgres import precedes_release

PAGE_SIZE = 8192
PAGE_HEADER_SIZE = 24
SEGMENT_SIZE = 1 << 30
ZERO_PAGE = bytes(PAGE_SIZE)
READ_SIZE = 128 * PAGE_SIZE
MAX_DIFFERENCE_COUNT = 50
RELATION_DIRECTORY_PATTERNS = ("global", "base/[0-9]*", "pg_tblspc/*/PG_*/[0-9]*")
RELATION_FILE_PATTERN = re.compile(r"(\d+(?:_fsm|_vm|_init)?)(?:\.(\d+))?")
BRIN_RANGE_MAP_PAGE_TYPE = b"\x92\xf0"
GIST_PAGE_ID = b"\x81\xff"
GIST_TUPLES_DELETED = 0x04
PAGE_ALL_VISIBLE = 0x04


@dataclass
class ForkFiles:
    segment_paths: dict[int, Path] = field(default_factory=dict)

    def get_segment_sizes(self) -> dict[int, int]:
        """Omits the empty segments that PostgreSQL leaves behind when it truncates a fork."""
        sizes = {number: path.stat().st_size for number, path in self.segment_paths.items()}
        return {number: size for number, size in sorted(sizes.items()) if size}


# By the path of the first segment, for example "base/5/16384_vm".
ForkIndex = dict[str, ForkFiles]


def index_forks(data_directory: Path) -> ForkIndex:
    forks: ForkIndex = {}
    for pattern in RELATION_DIRECTORY_PATTERNS:
        for directory in data_directory.glob(pattern):
            prefix = directory.relative_to(data_directory)
            for path in directory.iterdir():
                if match := RELATION_FILE_PATTERN.fullmatch(path.name):
                    fork = forks.setdefault(f"{prefix}/{match[1]}", ForkFiles())
                    fork.segment_paths[int(match[2] or 0)] = path
    return forks


def mask_page(fork_name: str, page: bytes) -> bytes:
    """Zeroes the bytes in which a correct replay may differ from stock recovery."""
    masked = bytearray(page)
    masked[8:10] = bytes(2)  # pd_checksum
    if fork_name.endswith("_fsm"):
        masked[PAGE_HEADER_SIZE : PAGE_HEADER_SIZE + 4] = bytes(4)  # fp_next_slot
    if fork_name.endswith(("_fsm", "_vm")):
        is_empty = masked[PAGE_HEADER_SIZE:] == ZERO_PAGE[PAGE_HEADER_SIZE:]
        return ZERO_PAGE if is_empty else bytes(masked)
    lower, upper, special = struct.unpack_from("<3H", page, 12)
    if special == PAGE_SIZE - 16 and page.endswith(GIST_PAGE_ID):
        masked[-4] &= ~GIST_TUPLES_DELETED  # Redo sets this unused flag before 15.20.
    if page[10] & PAGE_ALL_VISIBLE and precedes_release("15.2"):
        masked[:8] = bytes(8)  # With hint logging, Heap2/VISIBLE sets pd_lsn only since 15.2.
    # A BRIN range map page keeps its content between pd_lower and pd_upper.
    is_range_map = special == PAGE_SIZE - 8 and page.endswith(BRIN_RANGE_MAP_PAGE_TYPE)
    if PAGE_HEADER_SIZE <= lower <= upper <= special <= PAGE_SIZE and not is_range_map:
        masked[lower:upper] = bytes(upper - lower)
    return bytes(masked)


def find_unequal_pages(expected: Path, actual: Path) -> Iterator[tuple[int, bytes, bytes]]:
    """Yields the byte offset and both versions of each page that differs before masking."""
    with expected.open("rb") as expected_file, actual.open("rb") as actual_file:
        for start in range(0, expected.stat().st_size, READ_SIZE):
            expected_bytes, actual_bytes = (
                expected_file.read(READ_SIZE),
                actual_file.read(READ_SIZE),
            )
            if expected_bytes == actual_bytes:
                continue
            for offset in range(0, len(expected_bytes), PAGE_SIZE):
                page = slice(offset, offset + PAGE_SIZE)
                if expected_bytes[page] != actual_bytes[page]:
                    yield start + offset, expected_bytes[page], actual_bytes[page]


def compare_fork(name: str, expected: ForkFiles, actual: ForkFiles) -> Iterator[str]:
    expected_sizes, actual_sizes = expected.get_segment_sizes(), actual.get_segment_sizes()
    if expected_sizes != actual_sizes:
        yield f"{name}: segment sizes={actual_sizes} expected={expected_sizes}"
        return
    for number in expected_sizes:
        paths = expected.segment_paths[number], actual.segment_paths[number]
        for offset, *pages in find_unequal_pages(*paths):
            expected_page, actual_page = (mask_page(name, page) for page in pages)
            if expected_page == actual_page:
                continue
            indexes = [i for i in range(PAGE_SIZE) if expected_page[i] != actual_page[i]]
            first = slice(indexes[0], indexes[0] + 8)
            yield (
                f"{name}: block={(number * SEGMENT_SIZE + offset) // PAGE_SIZE} differs in "
                f"{len(indexes)} bytes from offset={indexes[0]}: bytes={actual_page[first].hex()} "
                f"expected={expected_page[first].hex()}"
            )


def compare_forks(expected: ForkIndex, actual: ForkIndex) -> list[str]:
    """Describes the first differences in existence, size and masked content."""
    differences = [f"{name}: missing" for name in sorted(expected.keys() - actual.keys())]
    differences += [f"{name}: unexpected" for name in sorted(actual.keys() - expected.keys())]
    for name in sorted(expected.keys() & actual.keys()):
        for difference in compare_fork(name, expected[name], actual[name]):
            if len(differences) >= MAX_DIFFERENCE_COUNT:
                break
            differences.append(difference)
    return differences[:MAX_DIFFERENCE_COUNT]
