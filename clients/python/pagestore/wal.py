"""Cuts raw PostgreSQL 15 WAL at record boundaries. The log server validates the records."""

import struct
from collections import deque
from collections.abc import Iterator
from dataclasses import dataclass

from .errors import ErrorCode, PagestoreError
from .keys import PAGE_SIZE, format_lsn
from .messages import WalChunk
from .wal_record import find_record_length

_PAGE_HEADER = struct.Struct("<HHIQI")  # Magic, flags, timeline, LSN, remaining record bytes.
_PAGE_MAGIC = 0xD110
SHORT_HEADER_BYTES, LONG_HEADER_BYTES = 24, 40
_SEGMENT_SIZE_BYTES = slice(32, 36)  # In a long header.
_CONTINUATION_FLAG, _OVERWRITE_FLAG = 1, 8
_RECORD_HEADER = struct.Struct("<I12xBB6x")  # Total length, info, resource manager.
_SWITCH_RECORD = (0, 0x40)  # Resource manager and the high bits of info.
_TIMELINE_RECORDS = ((0, 0x00), (0, 0x90))  # Shutdown checkpoint and end of recovery.
_TIMELINE_BYTES = slice(10, 14)  # In their bodies, after a data header and an LSN or a time.
_END_LSN_SOURCES = (
    "end_lsn from the server that has written the bytes: pg_current_wal_flush_lsn() of a primary, "
    "or pg_last_wal_replay_lsn() of a standby"
)


@dataclass(frozen=True)
class UnprovenWalChunk(WalChunk):
    """Its last records can be those of an abandoned timeline, so Writer.append refuses it."""

    error_message: str = ""


class _EndOfContentError(Exception):
    pass


class _NotWalError(Exception):
    """The bytes are damaged, or follow the end of the WAL."""


class _OverwrittenRecordError(Exception):
    """PostgreSQL crashed within the record, and resumed with a new one on the current page."""


class _WalReader:
    def __init__(self, content: bytes, start_lsn: int, segment_size: int, timeline: int) -> None:
        self.lsn = start_lsn
        self._content = content
        self._start_lsn = start_lsn
        self._segment_size = segment_size
        self.timeline = timeline  # After the last complete record; 0 if unknown.
        self.last_record_lsn = start_lsn
        self._page_timeline = timeline
        self._unfinished_record_lsn: int | None = None

    def _take_bytes(self, byte_count: int) -> bytes:
        offset = self.lsn - self._start_lsn
        if offset + byte_count > len(self._content):
            raise _EndOfContentError
        self.lsn += byte_count
        return self._content[offset : offset + byte_count]

    def _read_page_header(self) -> tuple[int, int]:
        """Returns the flags, and the remaining bytes of the record that the page continues."""
        page_lsn = self.lsn
        size = SHORT_HEADER_BYTES if page_lsn % self._segment_size else LONG_HEADER_BYTES
        header = self._take_bytes(size)
        _, flags, timeline, stated_lsn, remaining_bytes = _PAGE_HEADER.unpack_from(header)
        # Zeros, or a page of a recycled segment, which a promotion can leave at its own LSN.
        if stated_lsn != page_lsn or timeline < max(self._page_timeline, 1):
            raise _NotWalError(
                f"the page at lsn={format_lsn(page_lsn)} does not continue the WAL: it has "
                f"page_lsn={format_lsn(stated_lsn)} {timeline=}"
            )
        self._page_timeline = timeline
        return flags, remaining_bytes

    def _read_continuation_header(self, expected_bytes: int) -> None:
        page_lsn = self.lsn
        flags, remaining_bytes = self._read_page_header()
        if flags & _OVERWRITE_FLAG:
            raise _OverwrittenRecordError
        if not flags & _CONTINUATION_FLAG:
            message = f"torn record: the page at lsn={format_lsn(page_lsn)} does not continue it"
            raise PagestoreError(ErrorCode.INVALID_WAL, message)
        if remaining_bytes != expected_bytes:
            message = (
                f"torn record: the page at lsn={format_lsn(page_lsn)} continues it with "
                f"remaining_bytes={remaining_bytes}, not {expected_bytes}"
            )
            raise PagestoreError(ErrorCode.INVALID_WAL, message)

    def _read_fragments(self, byte_count: int, trailing_bytes: int = 0) -> Iterator[bytes]:
        """Yields byte_count bytes of a record that has trailing_bytes more after them."""
        while byte_count > 0:
            if self.lsn % PAGE_SIZE == 0:
                self._read_continuation_header(byte_count + trailing_bytes)
            available_bytes = PAGE_SIZE - self.lsn % PAGE_SIZE
            yield self._take_bytes(min(byte_count, available_bytes))
            byte_count -= available_bytes

    def _skip_record_bytes(self, byte_count: int) -> None:
        for _ in self._read_fragments(byte_count):
            pass

    def read_record(self) -> bool:
        """Moves to the aligned end of the next record. Returns whether it is a segment switch."""
        while True:
            try:
                return self._skip_record()
            except _OverwrittenRecordError:
                continue

    def _skip_record(self) -> bool:
        if self.lsn % PAGE_SIZE == 0:
            flags, remaining_bytes = self._read_page_header()
            if flags & _CONTINUATION_FLAG:  # The stream starts within a record.
                self._skip_record_bytes(remaining_bytes)
                self._take_bytes(-self.lsn % 8)
                return self._skip_record()
        header = self._take_bytes(8)
        total_bytes = int.from_bytes(header[:4], "little")
        record_lsn = self._unfinished_record_lsn = self.lsn - len(header)
        if total_bytes < _RECORD_HEADER.size:
            raise _NotWalError(f"no record starts at lsn={format_lsn(record_lsn)}: {total_bytes=}")
        body_bytes = total_bytes - _RECORD_HEADER.size
        header += b"".join(self._read_fragments(_RECORD_HEADER.size - 8, body_bytes))
        _, info, manager = _RECORD_HEADER.unpack(header)
        record_type = (manager, info & 0xF0)
        if record_type in _TIMELINE_RECORDS:
            # The page of a promotion keeps the former timeline in its header.
            body = b"".join(self._read_fragments(body_bytes))
            logged_timeline = int.from_bytes(body[_TIMELINE_BYTES], "little")
            self._page_timeline = max(self._page_timeline, logged_timeline)
            expected_timeline = logged_timeline
        else:
            self._skip_record_bytes(body_bytes)
            expected_timeline = self.timeline or self._page_timeline
        self._take_bytes(-self.lsn % 8)
        if self._page_timeline != expected_timeline:
            message = (
                f"unexpected timeline in a page header: the record at lsn={format_lsn(record_lsn)} "
                f"is on timeline {self._page_timeline}, not on timeline={expected_timeline}"
            )
            raise PagestoreError(ErrorCode.INVALID_WAL, message)
        self.timeline, self.last_record_lsn = expected_timeline, record_lsn
        self._unfinished_record_lsn = None
        return record_type == _SWITCH_RECORD

    def check_unfinished_record(self) -> None:
        """Raises if the record ends in its first page, and only its length field is too high."""
        lsn = self._unfinished_record_lsn
        if lsn is None:
            return
        offset = lsn - self._start_lsn
        fragment = bytes(self._content[offset : offset + PAGE_SIZE - lsn % PAGE_SIZE])
        stated_bytes = int.from_bytes(fragment[:4], "little")
        actual_bytes = find_record_length(fragment)
        if actual_bytes not in (None, stated_bytes):
            message = (
                f"corrupt record at lsn={format_lsn(lsn)}: it states total_bytes={stated_bytes}, "
                f"but its CRC is that of total_bytes={actual_bytes}"
            )
            raise PagestoreError(ErrorCode.INVALID_WAL, message)

    def skip_padding(self, byte_count: int, must_be_zeros: bool) -> None:
        if must_be_zeros and not self._has_only_zeros(self.lsn, byte_count):
            message = (
                f"the padding of the segment switch at lsn={format_lsn(self.last_record_lsn)} is "
                f"not all zeros; if the WAL ends there, pass {_END_LSN_SOURCES}"
            )
            raise PagestoreError(ErrorCode.INVALID_WAL, message)
        self.lsn += byte_count

    def is_unwritten_after(self, end_lsn: int) -> bool:
        """Zeros must fill the page of end_lsn. Each later page is zeros or has a lower LSN."""
        next_page_lsn = end_lsn - end_lsn % PAGE_SIZE + PAGE_SIZE
        for offset in range(next_page_lsn - self._start_lsn, len(self._content), PAGE_SIZE):
            page = bytes(self._content[offset : offset + PAGE_SIZE]).ljust(PAGE_SIZE, b"\0")
            magic, _, _, stated_lsn, _ = _PAGE_HEADER.unpack_from(page)
            if page != bytes(PAGE_SIZE) and (magic != _PAGE_MAGIC or stated_lsn >= end_lsn):
                return False
        return self._has_only_zeros(end_lsn, next_page_lsn - end_lsn)

    def is_at_zero_pages(self) -> bool:
        """Returns whether only zeros follow from the start of the page that was read last."""
        page_lsn = (self.lsn - 1) // PAGE_SIZE * PAGE_SIZE
        return self._has_only_zeros(page_lsn, len(self._content))

    def _has_only_zeros(self, start_lsn: int, byte_count: int) -> bool:
        offset = start_lsn - self._start_lsn
        fragment = self._content[offset : offset + byte_count]
        return fragment == bytes(len(fragment))


def find_first_timeline(content: bytes, start_lsn: int) -> int | None:
    """Returns the timeline after the first record, if any. content starts a segment."""
    segment_size = int.from_bytes(content[_SEGMENT_SIZE_BYTES], "little")
    if segment_size == 0:
        return None
    reader = _WalReader(content, start_lsn, segment_size, timeline=0)
    try:
        reader.read_record()
    except (_EndOfContentError, _NotWalError, PagestoreError):
        return None
    return reader.timeline


def _check_end_lsn(reader: _WalReader, log_end_lsn: int, end_lsn: int) -> None:
    """reader has consumed the content below end_lsn. Its last record ends at log_end_lsn."""
    # A primary can flush up to a page boundary within a record.
    if end_lsn > log_end_lsn and (end_lsn % PAGE_SIZE != 0 or reader.lsn != end_lsn):
        message = (
            f"no record ends at end_lsn={format_lsn(end_lsn)}: the last whole record before it "
            f"ends at {format_lsn(log_end_lsn)}; pass {_END_LSN_SOURCES}"
        )
        raise PagestoreError(ErrorCode.INVALID_WAL, message)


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
    if end_lsn is not None:
        if end_lsn % segment_size == LONG_HEADER_BYTES or end_lsn % PAGE_SIZE == SHORT_HEADER_BYTES:
            end_lsn -= end_lsn % PAGE_SIZE  # The server need not have written that page header.
        content = content[: max(end_lsn - start_lsn, 0)]
    if end_lsn is None and start_lsn % segment_size == 0:
        timeline = min(timeline, find_first_timeline(content, start_lsn) or timeline)
    reader = _WalReader(content, start_lsn, segment_size, timeline)
    chunk_lsn = log_end_lsn = start_lsn
    pending_chunks: deque[WalChunk] = deque()

    def add_chunk() -> None:
        if log_end_lsn > chunk_lsn:
            chunk_content = content[chunk_lsn - start_lsn : log_end_lsn - start_lsn]
            pending_chunks.append(WalChunk(chunk_lsn, chunk_content))

    def take_proven_chunks() -> Iterator[WalChunk]:
        # The last page of a standby can end with records of an abandoned timeline.
        page_lsn = reader.last_record_lsn - reader.last_record_lsn % PAGE_SIZE
        while pending_chunks:
            chunk = pending_chunks[0]
            if reader.timeline != 1 and chunk.start_lsn + len(chunk.content) > page_lsn:
                return
            yield pending_chunks.popleft()

    try:
        try:
            while True:
                is_switch = reader.read_record()
                log_end_lsn = reader.lsn
                if is_switch or log_end_lsn - chunk_lsn >= chunk_bytes:
                    add_chunk()
                    padding_bytes = -log_end_lsn % segment_size if is_switch else 0
                    chunk_lsn = log_end_lsn = log_end_lsn + padding_bytes
                    reader.skip_padding(padding_bytes, must_be_zeros=end_lsn is None)
                    yield from take_proven_chunks()
        except _EndOfContentError:
            reader.check_unfinished_record()
            if end_lsn is not None:
                _check_end_lsn(reader, log_end_lsn, end_lsn)
        except _NotWalError as error:
            if end_lsn is not None:
                raise PagestoreError(ErrorCode.INVALID_WAL, str(error)) from None
            message = f"{error}; if the WAL ends there, pass {_END_LSN_SOURCES}"
            has_records = bool(pending_chunks) or log_end_lsn > chunk_lsn
            if reader.timeline > 1 and has_records and reader.is_at_zero_pages():
                add_chunk()
                yield from take_proven_chunks()
                for chunk in pending_chunks:
                    yield UnprovenWalChunk(chunk.start_lsn, chunk.content, error_message=message)
                return
            if reader.timeline != 1 or not reader.is_unwritten_after(log_end_lsn):
                raise PagestoreError(ErrorCode.INVALID_WAL, message) from None
    except PagestoreError:
        add_chunk()
        yield from take_proven_chunks()
        raise
    add_chunk()
    yield from pending_chunks
