"""The newest route and map of one database that a client has seen."""

import dataclasses
import math
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from .connection import ConnectionPool, UnansweredError
from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError
from .messages import GetRoute, ReplyT, Request
from .retry import AttemptLimits, call_with_retries
from .route import DatabaseRoute, ShardMap

T = TypeVar("T")

# A seed that was silent is not asked for a route for this long.
_SEED_PAUSE_SECONDS = 1.0
_MIN_REFRESH_INTERVAL_SECONDS = 1.0
# A server that has been replaced without learning of it can fail a call with one of these.
_STALE_ROUTE_CODES = frozenset({ErrorCode.TIMEOUT, ErrorCode.UNAUTHENTICATED})
# Of the refresh before such a failure. Keeps a read that has waited for its LSN within 5 s.
_FINAL_REFRESH_SECONDS = 0.2
# The part of a call's remaining time that a refresh before its attempt may take.
_PENDING_REFRESH_FRACTION = 0.5
# A refresh before a retry asks no further seed after this many times the silence limit.
_REFRESH_SILENCE_FACTOR = 3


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
        self.retry_seconds = retry_seconds
        self._refresh_time = time.monotonic()
        # The error whose final refresh has run out of time, until a call repeats that refresh.
        self._pending_refresh_code: ErrorCode | None = None
        # Set after an incomplete repetition, so that the next one waits longer for a distant seed.
        self._pending_refresh_limits: AttemptLimits | None = None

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

    def refresh_route(self, limits: AttemptLimits, max_seconds: float = math.inf) -> bool:
        """Asks the seeds until one has a newer route. Raises NOT_FOUND after a deletion.

        Returns false if there is none, but a seed was silent, or not asked within max_seconds.
        """
        is_complete = True
        request = GetRoute(self.route.name, self.route.database_id)
        self._refresh_time = time.monotonic()
        for address in sorted(self._seed_addresses, key=self.pool.get_failure_age, reverse=True):
            if time.monotonic() > self._refresh_time + max_seconds:
                return False
            if self.pool.get_failure_age(address) < _SEED_PAUSE_SECONDS:
                is_complete = False
                continue
            try:
                route = self.pool.send_request(address, request, limits)
            except PagestoreError as error:
                if error.code not in TRANSIENT_CODES | {ErrorCode.UNAUTHENTICATED}:
                    raise
                if isinstance(error, UnansweredError) and (
                    error.code == ErrorCode.TIMEOUT or self.pool.is_avoided(address)
                ):
                    is_complete = False
                continue
            self.update_map(route.map)
            if route.get_version() > self.route.get_version():
                self.route = dataclasses.replace(route, map=self.route.map)
                return True
        return is_complete

    def _list_servers(self) -> list[object]:
        return [self.route.log, *(placement.replicas for placement in self.route.shards)]

    def _find_replacement(self, code: ErrorCode, limits: AttemptLimits) -> bool:
        """Refreshes the route briefly, and returns true if it then names other servers."""
        previous_servers = self._list_servers()
        deadline = min(limits.deadline, time.monotonic() + _FINAL_REFRESH_SECONDS)
        if not self.refresh_route(AttemptLimits(deadline)):
            self._pending_refresh_code = code
        return self._list_servers() != previous_servers

    def _repeat_pending_refresh(self, call_limits: AttemptLimits) -> None:
        """Runs once for each failure. A server that has been replaced causes another failure."""
        self._pending_refresh_code = None
        timeout_seconds = _PENDING_REFRESH_FRACTION * call_limits.get_remaining_seconds()
        limits = dataclasses.replace(
            self._pending_refresh_limits or call_limits, deadline=time.monotonic() + timeout_seconds
        )
        is_last = self.refresh_route(limits) or limits.extend_silence() == limits
        self._pending_refresh_limits = None if is_last else limits.extend_silence()

    def call_with_refresh(
        self,
        attempt: Callable[[AttemptLimits], T],
        retried_codes: frozenset[ErrorCode] = TRANSIENT_CODES,
        deadline: float | None = None,
    ) -> T:
        """Retries attempt, with a refresh unless it has learned a newer map."""
        map_version = self.route.map.version
        suspicious_codes = _STALE_ROUTE_CODES - retried_codes

        def refresh_unless_updated(limits: AttemptLimits) -> None:
            nonlocal map_version
            if self.route.map.version == map_version:
                self.refresh_route(limits, _REFRESH_SILENCE_FACTOR * limits.silence_seconds)
            map_version = self.route.map.version

        def follow_replacements(limits: AttemptLimits) -> T:
            if self._pending_refresh_code in suspicious_codes:
                self._repeat_pending_refresh(limits)
            while True:
                try:
                    return attempt(limits)
                except PagestoreError as error:
                    is_suspicious = error.code in suspicious_codes
                    if not is_suspicious or not self._find_replacement(error.code, limits):
                        raise

        timeout_seconds = self.retry_seconds if deadline is None else deadline - time.monotonic()
        return call_with_retries(
            follow_replacements, timeout_seconds, retried_codes, refresh_unless_updated
        )

    def call_leader(self, request: Request[ReplyT], deadline: float | None = None) -> ReplyT:
        def attempt(limits: AttemptLimits) -> ReplyT:
            return self.pool.send_request(self.route.get_leader_address(), request, limits)

        return self.call_with_refresh(attempt, deadline=deadline)
