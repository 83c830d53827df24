"""Cuts raw PostgreSQL WAL at record boundaries."""

import ctypes
from collections.abc import Iterator
from dataclasses import dataclass

from .errors import PagestoreError
from .messages import WalChunk
from .native import Handle, call_function, check_unsigned, convert_buffer, library


@dataclass(frozen=True)
class UnprovenWalChunk(WalChunk):
    """Its last records can be those of an abandoned timeline, so Writer.append refuses it."""

    error_message: str = ""


def cut_wal_chunks(
    content: bytes,
    start_lsn: int,
    segment_size: int = 16 << 20,
    chunk_bytes: int = 256 << 10,
    timeline: int = 0,
    end_lsn: int | None = None,
) -> Iterator[WalChunk]:
    """Yields the complete records of content, in chunks of about chunk_bytes.

    content is the WAL from start_lsn, which is the end of the log or, for an empty log, the start
    of a segment. timeline is that of the log's cursor; 0 takes it from the first record. Without
    end_lsn, a segment of an older timeline is cut too, and Writer.append refuses its chunks.

    end_lsn is the end of the WAL, as the server that has written content reports it. Later bytes
    are ignored. Without it, content may end anywhere, but all of it must be WAL; only on timeline 1
    may zeros follow a whole record to the end of its page, and then zeros or recycled pages.
    Otherwise the error INVALID_WAL follows the proven chunks. If only zero pages follow the WAL of
    a later timeline, Writer.append raises that error at the first unproven chunk.
    """
    content = convert_buffer(content)  # The cutter borrows it.
    cutter = Handle(library.pagestore_free_wal_cutter)
    call_function(
        library.pagestore_create_wal_cutter,
        content,
        len(content),
        check_unsigned("start_lsn", start_lsn),
        None if end_lsn is None else ctypes.c_uint64(check_unsigned("end_lsn", end_lsn)),
        check_unsigned("segment_size", segment_size, 32),
        check_unsigned("timeline", timeline, 32),
        check_unsigned("chunk_bytes", chunk_bytes),
        cutter.output,
    )
    lsn, byte_count = ctypes.c_uint64(), ctypes.c_size_t()
    error_message = ""  # Of the unproven chunks.
    while True:
        byte_count.value = 0
        try:
            call_function(library.pagestore_cut_wal_chunk, cutter, lsn, byte_count)
        except PagestoreError as error:
            if byte_count.value == 0 and not error_message:
                raise
            error_message = error.message
        if byte_count.value == 0:
            return
        offset = lsn.value - start_lsn
        fields = lsn.value, content[offset : offset + byte_count.value], b""
        yield UnprovenWalChunk(*fields, error_message) if error_message else WalChunk(*fields)
