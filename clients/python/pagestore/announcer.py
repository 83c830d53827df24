"""Lets `database delete` find an idle writer, whose own connection may have been closed."""

import threading
from dataclasses import dataclass
from weakref import WeakKeyDictionary

from .connection import ConnectionPool
from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .messages import Request
from .route import DatabaseRoute
from .route_cache import RouteCache
from .writer import Writer

_INTERVAL_SECONDS = 0.25
_RETRY_SECONDS = 5.0
_CLOSE_TIMEOUT_SECONDS = 1.0


@dataclass(frozen=True)
class EmptyReply:
    pass


@dataclass(frozen=True)
class AnnounceWriter(Request[EmptyReply], frame_type=131):
    database_id: int


@dataclass
class _Announcement:
    route: DatabaseRoute
    connection: object = None  # That has carried it.


class WriterAnnouncer:
    """Has a thread and connections of its own while one of its writers is usable."""

    def __init__(self, pool: ConnectionPool, seed_addresses: list[str]) -> None:
        self._client_pool = pool
        self._seed_addresses = seed_addresses
        self._condition = threading.Condition()
        self._announcements: WeakKeyDictionary[Writer, _Announcement] = WeakKeyDictionary()
        self._thread: threading.Thread | None = None

    def add_writer(self, writer: Writer, route: DatabaseRoute) -> None:
        with self._condition:
            self._announcements[writer] = _Announcement(route)
            if not self._thread:
                self._thread = threading.Thread(target=self._announce_periodically, daemon=True)
                self._thread.start()

    def close(self) -> None:
        with self._condition:
            self._announcements.clear()
            self._condition.notify()
            thread = self._thread
        if thread:
            thread.join(_CLOSE_TIMEOUT_SECONDS)

    def _wait_for_round(self) -> list[_Announcement]:
        """An empty result ends the thread."""
        with self._condition:
            self._condition.wait_for(lambda: not self._announcements, _INTERVAL_SECONDS)
            items = self._announcements.items()
            announcements = [value for writer, value in items if not writer.has_failed]
            if not announcements:
                self._thread = None
            return announcements

    def _announce_periodically(self) -> None:
        pool = self._client_pool.copy_settings()
        refused_ids: set[int] = set()
        try:
            while announcements := self._wait_for_round():
                # One request shows that a connection is open, for all writers that it has carried.
                open_connections: set[object] = set()
                for announcement in announcements:
                    database_id = announcement.route.database_id
                    if announcement.connection in open_connections or database_id in refused_ids:
                        continue
                    try:
                        if self._announcements:
                            self._send_announcement(pool, announcement)
                            open_connections.add(announcement.connection)
                    except PagestoreError as error:
                        if error.code not in TRANSIENT_CODES | {ErrorCode.UNAUTHENTICATED}:
                            refused_ids.add(database_id)
        finally:
            pool.close()

    def _send_announcement(self, pool: ConnectionPool, announcement: _Announcement) -> None:
        routes = RouteCache(pool, self._seed_addresses, _RETRY_SECONDS, announcement.route)
        routes.call_leader(AnnounceWriter(routes.route.database_id))
        announcement.route = routes.route
        announcement.connection = pool.get_connection(routes.route.get_leader_address())
