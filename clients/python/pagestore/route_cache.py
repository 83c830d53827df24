"""The newest route and map of one database that a client has seen."""

import dataclasses
from collections.abc import Callable, Sequence
from typing import TypeVar

from .connection import ConnectionPool
from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .messages import GetRoute, ReplyT, Request
from .retry import call_with_retries
from .route import DatabaseRoute, ShardMap

T = TypeVar("T")

_REFRESH_TIMEOUT_SECONDS = 1.0


class RouteCache:
    def __init__(
        self,
        pool: ConnectionPool,
        seed_addresses: Sequence[str],
        retry_seconds: float,
        route: DatabaseRoute,
    ) -> None:
        self.pool = pool
        self.route = route
        self._seed_addresses = seed_addresses
        self._retry_seconds = retry_seconds

    def update_map(self, shard_map: ShardMap | None) -> None:
        if shard_map and shard_map.version > self.route.map.version:
            self.route = dataclasses.replace(self.route, map=shard_map)

    def refresh_route(self) -> None:
        """Asks the seeds until one has a newer route. Raises NOT_FOUND after a deletion."""
        request = GetRoute(self.route.name, self.route.database_id)
        for address in self._seed_addresses:
            try:
                route = self.pool.send_request(address, request, _REFRESH_TIMEOUT_SECONDS)
            except PagestoreError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
                continue
            self.update_map(route.map)
            if route.get_version() > self.route.get_version():
                self.route = dataclasses.replace(route, map=self.route.map)
                return

    def call_with_refresh(
        self, attempt: Callable[[float], T], retried_codes: frozenset[ErrorCode] = TRANSIENT_CODES
    ) -> T:
        """Retries attempt(timeout_seconds), with a refresh unless it has learned a newer map."""
        map_version = self.route.map.version

        def refresh_unless_updated() -> None:
            nonlocal map_version
            if self.route.map.version == map_version:
                self.refresh_route()
            map_version = self.route.map.version

        return call_with_retries(
            attempt, self._retry_seconds, retried_codes, refresh_unless_updated
        )

    def call_leader(self, request: Request[ReplyT]) -> ReplyT:
        def attempt(timeout_seconds: float) -> ReplyT:
            return self.pool.send_request(self.route.get_leader_address(), request, timeout_seconds)

        return self.call_with_refresh(attempt)
