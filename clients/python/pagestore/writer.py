"""The one writer of a database's log."""

import ctypes
import dataclasses

from .errors import ErrorCode, PagestoreError
from .messages import WalChunk, WalCursor
from .native import Cursor, Handle, call_function, check_unsigned, convert_buffer, library
from .wal import UnprovenWalChunk


class Writer:
    """initial_cursor is the end of the log at the time at which the writer was opened."""

    def __init__(self, database_handle: Handle, first_timeline: int) -> None:
        self._handle, cursor = Handle(library.pagestore_free_writer), Cursor()
        arguments = database_handle, first_timeline, self._handle.output, cursor
        call_function(library.pagestore_open_writer, *arguments)
        fields = dataclasses.fields(WalCursor)
        self.initial_cursor = WalCursor(*(getattr(cursor, field.name) for field in fields))
        self._failure: PagestoreError | None = None

    def append(self, chunk: WalChunk) -> int:
        """Saves a chunk of cut_wal_chunks, and returns a committed LSN at or above its end.

        The log stores it once, also if it is resent to a new leader. After a PagestoreError or an
        interrupt, every call fails: open a new writer, and continue from its cursor.
        """
        if self._failure:
            raise self._failure
        start_lsn, saved_lsn = check_unsigned("start_lsn", chunk.start_lsn), ctypes.c_uint64()
        content, digests = convert_buffer(chunk.content), convert_buffer(chunk.digests)
        arguments = start_lsn, content, len(content), digests, len(digests), saved_lsn
        # Remains set if an exception such as KeyboardInterrupt ends the call.
        self._failure = PagestoreError(ErrorCode.TIMEOUT, "an earlier append was interrupted")
        try:
            if isinstance(chunk, UnprovenWalChunk):
                raise PagestoreError(ErrorCode.INVALID_WAL, chunk.error_message)
            call_function(library.pagestore_append_chunk, self._handle, *arguments)
        except PagestoreError as error:
            self._failure = error
            raise
        self._failure = None
        return saved_lsn.value
