"""Valid PostgreSQL 15 WAL of chosen records, and the pages that it must produce."""

import random
import struct
from collections.abc import Mapping, Sequence

from pagestore import Database, Fork, PageKey, Relation
from pagestore.messages import WalChunk

from tests.support.wire.crc32c import compute_crc32c

PAGE_SIZE = 8192
SEGMENT_SIZE = 16 << 20
TABLESPACE_OID = 1663
RELATION = Relation(TABLESPACE_OID, 5, 16384)
SYSTEM_IDENTIFIER = 7_000_000_000_000_000_001
XLOG_MANAGER, TRANSACTION_MANAGER, STORAGE_MANAGER, DATABASE_MANAGER = 0, 1, 2, 4
HEAP_MANAGER, GENERIC_MANAGER = 10, 20


def make_key(block: int, relation: Relation = RELATION) -> PageKey:
    return PageKey(relation, Fork.MAIN, block)


def pack_relation(relation: Relation) -> bytes:
    fields = (relation.tablespace_oid, relation.database_oid, relation.relation_number)
    return struct.pack("<III", *fields)


def count_wrong_pages(database: Database, expected_pages: Mapping[PageKey, bytes], lsn: int) -> int:
    pages = database.get_pages(list(expected_pages), lsn)
    pairs = zip(pages, expected_pages.values(), strict=True)
    return sum(page.content != expected for page, expected in pairs)


class WalGenerator:
    """A stream that an empty database accepts. Each append method returns the record's end LSN.

    `pages` has the results of append_page_image and append_page_delta as of end_lsn.
    """

    def __init__(self, seed: int = 1) -> None:
        self.end_lsn = self._chunk_lsn = SEGMENT_SIZE
        self.pages: dict[PageKey, bytes] = {}
        self._previous_lsn = 0
        self._content = bytearray()
        self._random = random.Random(seed)

    def _append_page_header(self, remaining_bytes: int) -> None:
        is_long = self.end_lsn % SEGMENT_SIZE == 0
        flags = (2 if is_long else 0) | (1 if remaining_bytes else 0)
        header = struct.pack("<HHIQI4x", 0xD110, flags, 1, self.end_lsn, remaining_bytes)
        if is_long:
            header += struct.pack("<QII", SYSTEM_IDENTIFIER, SEGMENT_SIZE, PAGE_SIZE)
        self._content += header
        self.end_lsn += len(header)

    def append_record(self, manager: int, info: int, body: bytes, transaction_id: int = 0) -> int:
        if self.end_lsn % PAGE_SIZE == 0:
            self._append_page_header(0)
        header = struct.pack(
            "<IIQBB2x", 24 + len(body), transaction_id, self._previous_lsn, info, manager
        )
        self._previous_lsn = self.end_lsn
        crc = compute_crc32c(header, compute_crc32c(body))
        record = memoryview(header + struct.pack("<I", crc) + body)
        while record:
            if self.end_lsn % PAGE_SIZE == 0:
                self._append_page_header(len(record))
            fragment = record[: PAGE_SIZE - self.end_lsn % PAGE_SIZE]
            self._content += fragment
            self.end_lsn += len(fragment)
            record = record[len(fragment) :]
        self._content += bytes(-self.end_lsn % 8)
        self.end_lsn += -self.end_lsn % 8
        return self.end_lsn

    def append_main_data(
        self, manager: int, info: int, main_data: bytes, transaction_id: int = 0
    ) -> int:
        size = len(main_data)
        header = bytes([255, size]) if size < 256 else struct.pack("<BI", 254, size)
        return self.append_record(manager, info, header + main_data, transaction_id)

    def _store_page(self, key: PageKey, page: bytes) -> int:
        page_lsn = struct.pack("<II", self.end_lsn >> 32, self.end_lsn & 0xFFFFFFFF)
        self.pages[key] = page_lsn + page[8:]
        return self.end_lsn

    def append_page_image(self, key: PageKey, is_compressible: bool = False) -> int:
        repeat_count = 1021 if is_compressible else 1
        page = struct.pack("<QHHHHHHI", 0, 0, 0, 24, 24, PAGE_SIZE, PAGE_SIZE | 4, 0)
        page += self._random.randbytes((PAGE_SIZE - 24) // repeat_count) * repeat_count
        reference = struct.pack("<BBHHHB", 0, 0x10 | key.fork, 0, PAGE_SIZE, 0, 2)
        reference += pack_relation(key.relation) + struct.pack("<I", key.block)
        self.append_record(XLOG_MANAGER, 0xB0, reference + page)
        return self._store_page(key, page)

    def append_page_delta(self, key: PageKey) -> int:
        """Changes 8 bytes of the page, or appends its first image."""
        if key not in self.pages:
            return self.append_page_image(key)
        offset, content = self._random.randrange(24, PAGE_SIZE - 8), self._random.randbytes(8)
        reference = struct.pack("<BBH", 0, 0x20 | key.fork, 12) + pack_relation(key.relation)
        delta = struct.pack("<IHH", key.block, offset, 8) + content
        self.append_record(GENERIC_MANAGER, 0, reference + delta)
        page = self.pages[key]
        return self._store_page(key, page[:offset] + content + page[offset + 8 :])

    def append_fork_creation(self, relation: Relation, fork: Fork = Fork.MAIN) -> int:
        main_data = pack_relation(relation) + struct.pack("<I", fork)
        return self.append_main_data(STORAGE_MANAGER, 0x10, main_data)

    def append_truncation(self, relation: Relation, block_count: int) -> int:
        main_data = struct.pack("<I", block_count) + pack_relation(relation) + struct.pack("<I", 7)
        return self.append_main_data(STORAGE_MANAGER, 0x20, main_data)

    def append_commit(self, transaction_id: int, dropped_relations: Sequence[Relation]) -> int:
        main_data = struct.pack("<QII", 0, 4, len(dropped_relations))
        main_data += b"".join(map(pack_relation, dropped_relations))
        return self.append_main_data(TRANSACTION_MANAGER, 0x80, main_data, transaction_id)

    def append_database_copy(self, source_oid: int, target_oid: int) -> int:
        main_data = struct.pack("<IIII", target_oid, TABLESPACE_OID, source_oid, TABLESPACE_OID)
        return self.append_main_data(DATABASE_MANAGER, 0x00, main_data)

    def append_database_drop(self, database_oid: int) -> int:
        main_data = struct.pack("<III", database_oid, 1, TABLESPACE_OID)
        return self.append_main_data(DATABASE_MANAGER, 0x20, main_data)

    def append_heap_insert(
        self, relation: Relation, block: int, item_number: int, column_bytes: bytes = bytes(4)
    ) -> int:
        """item_number=1 initializes the page."""
        tuple_bytes = struct.pack("<HHBx", 1, 0x0800, 24) + column_bytes
        body = struct.pack("<BBH", 0, 0x60 if item_number == 1 else 0x20, len(tuple_bytes))
        body += pack_relation(relation) + struct.pack("<IBB", block, 255, 3)
        body += tuple_bytes + struct.pack("<HB", item_number, 0)
        return self.append_record(HEAP_MANAGER, 0x80 if item_number == 1 else 0, body, 1000)

    def append_row_lock(self, relation: Relation, block: int, item_number: int) -> int:
        body = struct.pack("<BBH", 0, 0, 0) + pack_relation(relation)
        body += struct.pack("<IBBIHBB", block, 255, 8, 1000, item_number, 0x06, 0)
        return self.append_record(HEAP_MANAGER, 0x60, body, 1000)

    def take_chunk(self) -> WalChunk:
        """Returns the records since the previous call."""
        chunk = WalChunk(self._chunk_lsn, bytes(self._content))
        self._chunk_lsn, self._content = self.end_lsn, bytearray()
        return chunk

    def make_chunk(self, page_count: int = 1, block_count: int = 64) -> WalChunk:
        """Appends images of page_count random blocks below block_count, and takes the chunk."""
        for _ in range(page_count):
            self.append_page_image(make_key(self._random.randrange(block_count)))
        return self.take_chunk()
