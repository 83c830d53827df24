"""The one writer of a database's log."""

from .errors import ErrorCode, PagestoreError
from .messages import Append, OpenWriterReply, WalChunk
from .route_cache import RouteCache

_MAX_APPEND_BYTES = 256 << 20


class Writer:
    """initial_cursor is the end of the log at the time at which the writer was opened."""

    def __init__(self, routes: RouteCache, reply: OpenWriterReply) -> None:
        self.initial_cursor = reply.cursor
        self._routes = routes
        self._epoch = reply.writer_epoch
        self._sequence = 0
        self._failure: PagestoreError | None = None

    def append(self, chunk: WalChunk) -> int:
        """Saves a chunk of cut_wal_chunks, and returns a committed LSN at or above its end.

        The log stores it once, also if it is resent to a new leader. After any exception every
        call fails: open a new writer, and continue from its cursor.
        """
        if self._failure:
            raise self._failure
        if len(chunk.content) > _MAX_APPEND_BYTES:
            message = f"byte_count={len(chunk.content)} exceeds the limit of {_MAX_APPEND_BYTES}"
            raise PagestoreError(ErrorCode.INVALID_ARGUMENT, message)
        self._sequence += 1
        route = self._routes.route
        request = Append(
            route.database_id, route.map.version, self._epoch, self._sequence, 0, chunk
        )
        # Remains set if an exception such as KeyboardInterrupt ends the call.
        self._failure = PagestoreError(ErrorCode.TIMEOUT, "an earlier append was interrupted")
        try:
            reply = self._routes.call_leader(request)
        except PagestoreError as error:
            self._failure = error
            raise
        self._failure = None
        self._routes.update_map(reply.map)
        return reply.end_lsn
