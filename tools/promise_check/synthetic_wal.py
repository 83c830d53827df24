"""Random PostgreSQL 15 WAL that can continue from any record, so that competing writers and
branches diverge.

An operation is a list [end_lsn, kind, database_oid, relation, *arguments]. A state maps
(database_oid, relation) to a block count. Block N of an operation is block N * block_step in the
WAL, which gives sparse relations of up to 2^32 blocks.
"""

import ctypes
import random
import struct

from tools.promise_check.common import (
    PAGE_SIZE,
    SEGMENT_SIZE,
    TABLESPACE_OID,
    JsonObject,
    Key,
    Operation,
)

SYSTEM_IDENTIFIER = 7_000_000_000_000_000_001
MAIN_DATABASE_OID, COPY_DATABASE_OIDS = 5, (6, 7)
RELATIONS = range(16384, 16392)
_isal = ctypes.CDLL("libisal.so.2")
_isal.crc32_iscsi.restype, _isal.crc32_iscsi.argtypes = (
    ctypes.c_uint32,
    [ctypes.c_char_p, ctypes.c_int, ctypes.c_uint32],
)
_RANDOM_BYTES = random.Random(1).randbytes(1 << 20)


def make_image(seed: int) -> bytes:
    offset = seed % (len(_RANDOM_BYTES) - PAGE_SIZE)
    return (
        struct.pack("<QHHHHHHIQ", 0, 0, 0, 24, 24, PAGE_SIZE, PAGE_SIZE | 4, 0, seed)
        + _RANDOM_BYTES[offset : offset + PAGE_SIZE - 32]
    )


def apply_to_sizes(sizes: dict[Key, int], operation: Operation) -> None:
    _, kind, oid, relation, *arguments = operation
    if kind == "create":
        sizes[oid, relation] = 0
    elif kind == "image":
        sizes[oid, relation] = max(sizes[oid, relation], arguments[0] + 1)
    elif kind == "truncate":
        sizes[oid, relation] = arguments[0]
    elif kind == "drop":
        del sizes[oid, relation]
    elif kind in ("copy", "drop_database"):
        for key in [key for key in sizes if key[0] == oid]:
            del sizes[key]
        sizes.update(
            {
                (oid, key[1]): size
                for key, size in sizes.items()
                if kind == "copy" and key[0] == arguments[0]
            }
        )


class Chunk:
    """The records of one append, or the first records of such a chunk."""

    def __init__(
        self, chunk_id: str, parent: "Chunk | None", first_lsn: int = SEGMENT_SIZE
    ) -> None:
        self.id, self.parent, self.content = chunk_id, parent, bytearray()
        self.operations: list[Operation] = []
        self.record_cursors: list[tuple[int, int]] = []
        self.start_lsn: int = parent.end_lsn if parent else first_lsn
        self.end_lsn: int = self.start_lsn
        self.last_record_lsn: int = parent.last_record_lsn if parent else 0
        self.last_record_crc: int = parent.last_record_crc if parent else 0
        self.sizes: dict[Key, int] = dict(parent.sizes) if parent else {}

    def take_prefix(self, chunk_id: str, end_lsn: int) -> "Chunk":
        prefix = Chunk(chunk_id, self.parent)
        for operation, cursor in zip(self.operations, self.record_cursors, strict=False):
            if operation[0] <= end_lsn:
                prefix.add_operation(operation, cursor)
        return prefix

    def add_operation(self, operation: Operation, cursor: tuple[int, int]) -> None:
        self.operations.append(operation)
        self.record_cursors.append(cursor)
        self.end_lsn, (self.last_record_lsn, self.last_record_crc) = operation[0], cursor
        apply_to_sizes(self.sizes, operation)

    def write_record(
        self, manager: int, info: int, body: bytes, transaction_id: int, operation: Operation
    ) -> None:
        def write_page_header(remaining_bytes: int) -> None:
            lsn = self.start_lsn + len(self.content)
            if lsn % PAGE_SIZE == 0:
                is_long = lsn % SEGMENT_SIZE == 0
                self.content += struct.pack(
                    "<HHIQI4x", 0xD110, 2 * is_long | bool(remaining_bytes), 1, lsn, remaining_bytes
                )
                self.content += (
                    struct.pack("<QII", SYSTEM_IDENTIFIER, SEGMENT_SIZE, PAGE_SIZE) * is_long
                )

        write_page_header(0)
        record_lsn = self.start_lsn + len(self.content)
        header = struct.pack(
            "<IIQBB2x", 24 + len(body), transaction_id, self.last_record_lsn, info, manager
        )
        crc = _isal.crc32_iscsi(body + header, len(body) + 20, 0xFFFFFFFF) ^ 0xFFFFFFFF
        record = header + struct.pack("<I", crc) + body
        while record:
            write_page_header(len(record))
            byte_count = PAGE_SIZE - (self.start_lsn + len(self.content)) % PAGE_SIZE
            self.content += record[:byte_count]
            record = record[byte_count:]
        self.content += bytes(-len(self.content) % 8)
        self.add_operation([self.start_lsn + len(self.content), *operation], (record_lsn, crc))

    def write_main_data(
        self, manager: int, info: int, data: bytes, operation: Operation, transaction_id: int = 0
    ) -> None:
        self.write_record(manager, info, bytes([255, len(data)]) + data, transaction_id, operation)

    def write_random_record(
        self, generator: random.Random, settings: JsonObject, is_last: bool
    ) -> None:
        """The last record of a chunk has random content, so that its CRC identifies the chunk."""
        oid = generator.choice([MAIN_DATABASE_OID] * 6 + list(COPY_DATABASE_OIDS))
        relation = generator.choice(RELATIONS)
        if (oid, relation) not in self.sizes:
            oid = MAIN_DATABASE_OID
        node, size, draw = (
            struct.pack("<III", TABLESPACE_OID, oid, relation),
            self.sizes.get((oid, relation)),
            generator.random(),
        )
        if size is None:
            self.write_main_data(2, 0x10, node + bytes(4), ["create", oid, relation])
            size = 0
        if draw < settings["barrier_probability"] and not is_last:
            draw, target_oid = generator.random(), generator.choice(COPY_DATABASE_OIDS)
            if draw < 0.65:
                size = (
                    generator.randint(int(size * settings["kept_fraction"]), size)
                    if draw < 0.6
                    else 0
                )
                self.write_main_data(
                    2,
                    0x20,
                    struct.pack("<I", size and (size - 1) * settings["block_step"] + 1)
                    + node
                    + struct.pack("<I", 7),
                    ["truncate", oid, relation, size],
                )
            elif draw < 0.8:
                self.write_main_data(
                    1, 0x80, struct.pack("<QII", 0, 4, 1) + node, ["drop", oid, relation], 1000
                )
            elif draw < 0.95:
                source_oid = generator.choice(
                    [
                        other
                        for other in (MAIN_DATABASE_OID, *COPY_DATABASE_OIDS)
                        if other != target_oid
                    ]
                )
                if any(key[0] == source_oid for key in self.sizes):
                    self.write_main_data(
                        4,
                        0,
                        struct.pack(
                            "<IIII", target_oid, TABLESPACE_OID, source_oid, TABLESPACE_OID
                        ),
                        ["copy", target_oid, 0, source_oid],
                    )
            else:
                self.write_main_data(
                    4,
                    0x20,
                    struct.pack("<III", target_oid, 1, TABLESPACE_OID),
                    ["drop_database", target_oid, 0],
                )
        elif size == 0 or generator.random() < (
            0.2 if size < settings["max_block_count"] * 0.8 else settings["image_probability"]
        ):
            block, seed = (
                size
                if size < settings["max_block_count"] and (size == 0 or generator.random() < 0.7)
                else generator.randrange(size),
                generator.getrandbits(48),
            )
            reference = (
                struct.pack("<BBHHHB", 0, 0x10, 0, PAGE_SIZE, 0, 2)
                + node
                + struct.pack("<I", block * settings["block_step"])
            )
            self.write_record(
                0, 0xB0, reference + make_image(seed), 0, ["image", oid, relation, block, seed]
            )
        else:
            block = generator.randrange(size if generator.random() < 0.7 else min(size, 4))
            offset, value = generator.randrange(32, PAGE_SIZE - 8), generator.getrandbits(48)
            self.write_record(
                20,
                0,
                struct.pack("<BBH", 0, 0x20, 12)
                + node
                + struct.pack("<IHHQ", block * settings["block_step"], offset, 8, value),
                0,
                ["delta", oid, relation, block, offset, value],
            )
