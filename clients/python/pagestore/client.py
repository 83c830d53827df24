"""The entry point: a cluster, reached through its controllers."""

from collections.abc import Sequence

from .announcer import WriterAnnouncer
from .connection import ConnectionPool, Credentials, parse_address
from .database import Database
from .messages import DatabaseSummary, GetRoute, ListDatabases, ReplyT, Request
from .retry import AttemptLimits, call_with_retries
from .route_cache import RouteCache


class Client:
    """A client and its databases and writers are for one thread at a time.

    seed_addresses are the HOST:PORT of the controllers, optionally followed by shard servers; a
    string may separate them by commas. Without credentials, connections are plaintext and limited
    to loopback. Each call ends within retry_seconds. It retries transient failures, and then raises
    their cause.
    """

    def __init__(
        self,
        seed_addresses: str | Sequence[str],
        credentials: Credentials | None,
        retry_seconds: float = 30,
    ) -> None:
        if isinstance(seed_addresses, str):
            seed_addresses = seed_addresses.split(",")
        if not seed_addresses:
            raise ValueError("seed_addresses is empty")
        if not retry_seconds > 0:
            raise ValueError(f"retry_seconds={retry_seconds} is not positive")
        for address in seed_addresses:
            parse_address(address)
        self._seed_addresses = list(seed_addresses)
        self._retry_seconds = retry_seconds
        self._pool = ConnectionPool(credentials)
        self._announcer = WriterAnnouncer(self._pool, self._seed_addresses)

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *_exception: object) -> None:
        self.close()

    def close(self) -> None:
        self._announcer.close()
        self._pool.close()

    def list_databases(self) -> list[DatabaseSummary]:
        """Returns all databases in the order of their names. Needs the scope `monitor`."""
        summaries: list[DatabaseSummary] = []
        while part := self._call_controller(ListDatabases(summaries[-1].name if summaries else "")):
            summaries += part
        return summaries

    def open_database(self, name: str, database_id: int = 0) -> Database:
        """Unless database_id is 0, the database must have it, and the call needs no etcd."""
        route = self._call_controller(GetRoute(name, database_id))
        routes = RouteCache(self._pool, self._seed_addresses, self._retry_seconds, route)
        return Database(routes, self._announcer)

    def _call_controller(self, request: Request[ReplyT]) -> ReplyT:
        def attempt(limits: AttemptLimits) -> ReplyT:
            return self._pool.call_first_available(
                self._seed_addresses,
                lambda address: self._pool.send_request(address, request, limits),
            )

        return call_with_retries(attempt, self._retry_seconds)
