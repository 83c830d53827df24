"""The newest route and map of one database that a client has seen."""

import dataclasses
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from .connection import ConnectionPool
from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .messages import GetRoute, ReplyT, Request
from .retry import AttemptLimits, call_with_retries
from .route import DatabaseRoute, ShardMap

T = TypeVar("T")

# A seed that was silent is not asked for a route for this long.
_SEED_PAUSE_SECONDS = 1.0
_MIN_REFRESH_INTERVAL_SECONDS = 1.0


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
        self._refresh_time = time.monotonic()

    def update_map(self, shard_map: ShardMap | None) -> None:
        if shard_map and shard_map.version > self.route.map.version:
            self.route = dataclasses.replace(self.route, map=shard_map)

    def refresh_if_avoided(self, limits: AttemptLimits) -> None:
        """No error announces the replacement of a primary that calls no longer ask."""
        is_due = time.monotonic() >= self._refresh_time + _MIN_REFRESH_INTERVAL_SECONDS
        if is_due and any(
            self.pool.is_avoided(placement.replicas[0].address)
            for placement in self.route.shards
            if placement.replicas
        ):
            self.refresh_route(limits)

    def refresh_route(self, limits: AttemptLimits) -> None:
        """Asks the seeds until one has a newer route. Raises NOT_FOUND after a deletion."""
        request = GetRoute(self.route.name, self.route.database_id)
        self._refresh_time = time.monotonic()
        for address in sorted(self._seed_addresses, key=self.pool.get_failure_age, reverse=True):
            if self.pool.get_failure_age(address) < _SEED_PAUSE_SECONDS:
                continue
            try:
                route = self.pool.send_request(address, request, limits)
            except PagestoreError as error:
                if error.code not in TRANSIENT_CODES:
                    raise
                continue
            self.update_map(route.map)
            if route.get_version() > self.route.get_version():
                self.route = dataclasses.replace(route, map=self.route.map)
                return

    def call_with_refresh(
        self,
        attempt: Callable[[AttemptLimits], T],
        retried_codes: frozenset[ErrorCode] = TRANSIENT_CODES,
    ) -> T:
        """Retries attempt, with a refresh unless it has learned a newer map."""
        map_version = self.route.map.version

        def refresh_unless_updated(limits: AttemptLimits) -> None:
            nonlocal map_version
            if self.route.map.version == map_version:
                self.refresh_route(limits)
            map_version = self.route.map.version

        return call_with_retries(
            attempt, self._retry_seconds, retried_codes, refresh_unless_updated
        )

    def call_leader(self, request: Request[ReplyT]) -> ReplyT:
        def attempt(limits: AttemptLimits) -> ReplyT:
            return self.pool.send_request(self.route.get_leader_address(), request, limits)

        return self.call_with_refresh(attempt)
