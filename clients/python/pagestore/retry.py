"""The one retry policy of the client."""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import TypeVar

from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError

T = TypeVar("T")

# Short, so that a paused node is noticed. A distant node gets more time in later attempts.
_FIRST_SILENCE_SECONDS = 0.25
_MAX_SILENCE_SECONDS = 2.0
_MAX_DELAY_SECONDS = 0.2


@dataclass(frozen=True)
class AttemptLimits:
    deadline: float  # Of the whole call, as a value of time.monotonic.
    # A server that sends nothing for this long, not even the reply to a probe, is given up.
    silence_seconds: float = _FIRST_SILENCE_SECONDS

    def get_remaining_seconds(self) -> float:
        return self.deadline - time.monotonic()

    def extend_silence(self) -> "AttemptLimits":
        return AttemptLimits(self.deadline, min(1.5 * self.silence_seconds, _MAX_SILENCE_SECONDS))

    def allow_round_trip(self, round_trip_seconds: float) -> "AttemptLimits":
        silence_seconds = min(1.5 * round_trip_seconds, _MAX_SILENCE_SECONDS)
        return AttemptLimits(self.deadline, max(self.silence_seconds, silence_seconds))


def call_with_retries(
    attempt: Callable[[AttemptLimits], T],
    timeout_seconds: float,
    retried_codes: frozenset[ErrorCode] = TRANSIENT_CODES,
    before_retry: Callable[[AttemptLimits], None] = lambda _limits: None,
) -> T:
    """Calls attempt until it succeeds, or raises the cause within timeout_seconds."""
    limits = AttemptLimits(time.monotonic() + timeout_seconds)
    delay_seconds = 0.002
    cause: PagestoreError | None = None
    start_time = time.monotonic()
    while True:
        try:
            return attempt(limits)
        except PagestoreError as error:
            # The expiry of the last attempt says less than the error that caused it.
            if cause and error.code == ErrorCode.TIMEOUT and limits.get_remaining_seconds() <= 0:
                raise cause from error
            if error.code not in retried_codes or limits.get_remaining_seconds() <= delay_seconds:
                raise
            cause = error
        if time.monotonic() - start_time >= limits.silence_seconds:
            limits = limits.extend_silence()
        time.sleep(random.uniform(0.5, 1) * delay_seconds)
        delay_seconds = min(2 * delay_seconds, _MAX_DELAY_SECONDS)
        start_time = time.monotonic()  # The distant node can be the one that before_retry asks.
        before_retry(limits)
