"""The one writer of a database's log."""

import time

from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .messages import Append, AppendPart, AppendReply, OpenWriterReply, WalChunk
from .route_cache import RouteCache
from .wal import UnprovenWalChunk, find_first_timeline

_MAX_WHOLE_CHUNK_BYTES = 16 << 20
_PART_BYTES = 1 << 20
_MAX_RESTART_COUNT = 16


class Writer:
    """initial_cursor is the end of the log at the time at which the writer was opened."""

    def __init__(self, routes: RouteCache, reply: OpenWriterReply, first_timeline: int) -> None:
        self.initial_cursor = reply.cursor
        self.has_failed = False  # An append has raised a PagestoreError.
        self._routes = routes
        self._epoch = reply.writer_epoch
        self._first_timeline = first_timeline
        self._sequence = 0
        self._failure: PagestoreError | None = None

    def append(self, chunk: WalChunk) -> int:
        """Saves a chunk of cut_wal_chunks, and returns a committed LSN at or above its end.

        The log stores it once, also if it is resent to a new leader. After any exception every
        call fails: open a new writer, and continue from its cursor.
        """
        if self._failure:
            raise self._failure
        self._sequence += 1
        # Remains set if an exception such as KeyboardInterrupt ends the call.
        self._failure = PagestoreError(ErrorCode.TIMEOUT, "an earlier append was interrupted")
        try:
            if isinstance(chunk, UnprovenWalChunk):
                raise PagestoreError(ErrorCode.INVALID_WAL, chunk.error_message)
            if self._sequence == 1 and self.initial_cursor.end_lsn == 0:
                self._check_first_timeline(chunk)
            reply = self._send_chunk(chunk)
        except PagestoreError as error:
            self.has_failed = True
            if error.code not in TRANSIENT_CODES:
                self._failure = error
                raise
            # The leader may have received one of the attempts, and may still commit it.
            message = f"append was not acknowledged within {self._routes.retry_seconds} s: {error}"
            self._failure = PagestoreError(ErrorCode.TIMEOUT, message)
            raise self._failure from error
        self._failure = None
        self._routes.update_map(reply.map)
        return reply.end_lsn

    def _check_first_timeline(self, chunk: WalChunk) -> None:
        timeline = find_first_timeline(chunk.content, chunk.start_lsn)
        if timeline not in (None, self._first_timeline):  # The log refuses an invalid chunk.
            message = (
                f"unexpected timeline in a page header: {timeline=} "
                f"first_timeline={self._first_timeline}; the source's history file gives that "
                "argument of open_writer"
            )
            raise PagestoreError(ErrorCode.INVALID_WAL, message)

    def _send_chunk(self, chunk: WalChunk) -> AppendReply:
        route = self._routes.route
        header = (route.database_id, route.map.version, self._epoch, self._sequence)
        if len(chunk.content) <= _MAX_WHOLE_CHUNK_BYTES:
            return self._routes.call_leader(Append(*header, 0, chunk))
        offset = restart_count = 0
        deadline = time.monotonic() + self._routes.retry_seconds
        while True:
            end_offset = offset + _PART_BYTES
            is_last = end_offset >= len(chunk.content)
            digests = chunk.digests if is_last else b""
            part = WalChunk(chunk.start_lsn, chunk.content[offset:end_offset], digests)
            request = AppendPart(*header, offset, is_last, part)
            try:
                reply = self._routes.call_leader(request, deadline)
            except PagestoreError as error:
                # After a conflict the leader, which may be a new one, lacks the earlier parts.
                restart_count += 1
                if error.code != ErrorCode.CONFLICT or restart_count > _MAX_RESTART_COUNT:
                    raise
                end_offset = 0
            else:
                if is_last:
                    return reply
            offset = end_offset
