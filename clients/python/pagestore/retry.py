"""The one retry policy of the client."""

import random
import time
from collections.abc import Callable, Iterable
from typing import TypeVar

from .errors import TRANSIENT_CODES, ErrorCode, PagestoreError

T = TypeVar("T")

# Short, so that a paused node is noticed. A slow node gets more time in later attempts.
_FIRST_TIMEOUT_SECONDS = 2.0
# Exceeds the longest wait of a node for replay or for a commit.
_MAX_TIMEOUT_SECONDS = 12.0
_MAX_DELAY_SECONDS = 0.2


def call_with_retries(
    attempt: Callable[[float], T],
    retry_seconds: float,
    retried_codes: frozenset[ErrorCode] = TRANSIENT_CODES,
    before_retry: Callable[[], None] = lambda: None,
) -> T:
    """Calls attempt(timeout_seconds) until it succeeds or retry_seconds have passed."""
    deadline = time.monotonic() + retry_seconds
    timeout_seconds, delay_seconds = _FIRST_TIMEOUT_SECONDS, 0.002
    while True:
        start_time = time.monotonic()
        try:
            return attempt(timeout_seconds)
        except PagestoreError as error:
            if error.code not in retried_codes or time.monotonic() >= deadline:
                raise
        if time.monotonic() - start_time >= timeout_seconds:
            timeout_seconds = min(3 * timeout_seconds, _MAX_TIMEOUT_SECONDS)
        time.sleep(random.uniform(0.5, 1) * delay_seconds)
        delay_seconds = min(2 * delay_seconds, _MAX_DELAY_SECONDS)
        before_retry()


def call_first_available(addresses: Iterable[str], attempt: Callable[[str], T]) -> T:
    """Returns the first result of attempt(address), or raises the most specific error."""
    errors: list[PagestoreError] = []
    for address in addresses:
        try:
            return attempt(address)
        except PagestoreError as error:
            # Another replica has its own copy of a page that fails verification.
            if error.code not in TRANSIENT_CODES and error.code != ErrorCode.CORRUPTION:
                raise
            errors.append(error)
    errors.append(PagestoreError(ErrorCode.UNAVAILABLE, "the route names no server"))
    raise min(errors, key=lambda error: error.code == ErrorCode.UNAVAILABLE)
