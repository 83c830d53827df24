"""Cuts raw PostgreSQL 15 WAL at record boundaries. The log server validates the records."""

import struct
from collections.abc import Iterator

from .errors import ErrorCode, PagestoreError
from .keys import PAGE_SIZE, format_lsn
from .messages import WalChunk
from .wal_record import find_record_length

_PAGE_HEADER = struct.Struct("<HHIQI")  # Magic, flags, timeline, LSN, remaining record bytes.
SHORT_HEADER_BYTES, LONG_HEADER_BYTES = 24, 40
_CONTINUATION_FLAG, _OVERWRITE_FLAG = 1, 8
_RECORD_HEADER = struct.Struct("<I12xBB6x")  # Total length, info, resource manager.
_SWITCH_RECORD = (0, 0x40)  # Resource manager and the high bits of info.
_TIMELINE_RECORDS = ((0, 0x00), (0, 0x90))  # Shutdown checkpoint and end of recovery.
_TIMELINE_BYTES = slice(10, 14)  # In their bodies, after a data header and an LSN or a time.


class _EndOfWalError(Exception):
    pass


class _OverwrittenRecordError(Exception):
    """PostgreSQL crashed within the record, and resumed with a new one on the current page."""


class _WalReader:
    def __init__(self, content: bytes, start_lsn: int, segment_size: int, timeline: int) -> None:
        self.lsn = start_lsn
        self._content = content
        self._start_lsn = start_lsn
        self._segment_size = segment_size
        self._timeline = timeline
        # The timeline after the last complete record. The log server validates only that.
        self._record_timeline = timeline
        self._unfinished_record_lsn: int | None = None

    def _take_bytes(self, byte_count: int) -> bytes:
        offset = self.lsn - self._start_lsn
        self.lsn += byte_count
        if offset + byte_count > len(self._content):
            raise _EndOfWalError
        return self._content[offset : offset + byte_count]

    def _read_page_header(self) -> tuple[int, int]:
        """Returns the flags, and the remaining bytes of the record that the page continues."""
        page_lsn = self.lsn
        size = SHORT_HEADER_BYTES if page_lsn % self._segment_size else LONG_HEADER_BYTES
        header = self._take_bytes(size)
        _, flags, timeline, stated_lsn, remaining_bytes = _PAGE_HEADER.unpack_from(header)
        # Zeros, or a page of a recycled segment, which a promotion can leave at its own LSN.
        if stated_lsn != page_lsn or timeline < self._timeline:
            self.lsn = page_lsn
            raise _EndOfWalError
        self._timeline = timeline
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

    def skip_record(self) -> bool:
        """Moves to the aligned end of the next record. Returns whether it is a segment switch."""
        if self.lsn % PAGE_SIZE == 0:
            flags, remaining_bytes = self._read_page_header()
            if flags & _CONTINUATION_FLAG:  # The stream starts within a record.
                self._skip_record_bytes(remaining_bytes)
                self._take_bytes(-self.lsn % 8)
                return self.skip_record()
        header = self._take_bytes(8)
        total_bytes = int.from_bytes(header[:4], "little")
        if total_bytes == 0:
            self.lsn -= len(header)
            raise _EndOfWalError
        self._unfinished_record_lsn = self.lsn - len(header)
        body_bytes = total_bytes - _RECORD_HEADER.size
        header += b"".join(self._read_fragments(_RECORD_HEADER.size - 8, body_bytes))
        _, info, manager = _RECORD_HEADER.unpack(header)
        record_type = (manager, info & 0xF0)
        if record_type in _TIMELINE_RECORDS:
            # The page of a promotion keeps the former timeline in its header.
            body = b"".join(self._read_fragments(body_bytes))
            self._timeline = max(self._timeline, int.from_bytes(body[_TIMELINE_BYTES], "little"))
        else:
            self._skip_record_bytes(body_bytes)
        self._take_bytes(-self.lsn % 8)
        self._record_timeline = self._timeline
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

    def check_unused(self, limit_lsn: int, end_lsn: int) -> None:
        """Raises unless only zeros and recycled pages precede limit_lsn. end_lsn ends the WAL."""
        limit_offset = min(limit_lsn - self._start_lsn, len(self._content))
        offset = self.lsn - self._start_lsn
        while offset < limit_offset:
            lsn = self._start_lsn + offset
            fragment = self._content[offset : offset + PAGE_SIZE - lsn % PAGE_SIZE]
            offset += len(fragment)
            if lsn % PAGE_SIZE == 0:
                if len(fragment) < _PAGE_HEADER.size:
                    break
                magic, _, timeline, stated_lsn, _ = _PAGE_HEADER.unpack_from(fragment)
                # A promotion recycles the segments of the former timeline that it has not replayed.
                is_former_timeline = 0 < timeline < self._record_timeline
                if magic and (is_former_timeline or stated_lsn + PAGE_SIZE <= end_lsn):
                    continue
            if fragment != bytes(len(fragment)):
                message = (
                    f"the WAL has a gap after lsn={format_lsn(end_lsn)}: "
                    f"other content follows at lsn={format_lsn(lsn)}"
                )
                raise PagestoreError(ErrorCode.INVALID_WAL, message)


def cut_wal_chunks(
    content: bytes,
    start_lsn: int,
    segment_size: int = 16 << 20,
    chunk_bytes: int = 256 << 10,
    timeline: int = 0,
) -> Iterator[WalChunk]:
    """Yields the complete records of content, in chunks of about chunk_bytes.

    content is the WAL from start_lsn, which is the end of the log or, for an empty log, the start
    of a segment. It may end anywhere, and may have the zeros or stale pages of a segment's tail.
    If later WAL follows those, the chunks before them are followed by the error INVALID_WAL.
    timeline is that of the log's cursor; pages of a lower one are stale.
    """
    reader = _WalReader(content, start_lsn, segment_size, timeline)
    chunk_lsn = end_lsn = start_lsn

    def make_chunk() -> WalChunk:
        return WalChunk(chunk_lsn, content[chunk_lsn - start_lsn : end_lsn - start_lsn])

    while True:
        try:
            is_switch = reader.skip_record()
        except _OverwrittenRecordError:
            continue
        except _EndOfWalError:
            break
        end_lsn = reader.lsn
        if is_switch or end_lsn - chunk_lsn >= chunk_bytes:
            yield make_chunk()
            if is_switch:
                next_segment_lsn = end_lsn + -end_lsn % segment_size
                reader.check_unused(next_segment_lsn, end_lsn)
                reader.lsn = next_segment_lsn
            chunk_lsn = end_lsn = reader.lsn
    if end_lsn > chunk_lsn:
        yield make_chunk()
    reader.check_unfinished_record()
    reader.check_unused(start_lsn + len(content), end_lsn)
