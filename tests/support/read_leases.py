"""A shard serves pages only while a majority of its log grants it a read lease."""

import time
from collections.abc import Callable

from pagestore import ErrorCode, PagestoreError

from tests.support.cluster import wait_until


def wait_for_lease_refusal(read: Callable[[], object]) -> None:
    """Repeats read until it fails, which must be for lack of a read lease."""

    def is_refused() -> bool:
        try:
            read()
        except PagestoreError as error:
            assert error.code == ErrorCode.UNAVAILABLE and "has no read lease" in str(error), error
            return True
        return False

    wait_until(is_refused, "the read lease has expired")


def check_reads_until_lease_ends(read: Callable[[], object], fault_time: float) -> None:
    """Repeats read until it fails, which only the end of the lease may cause.

    A replica that lacks the LSN reports that instead. fault_time is from time.monotonic.
    """
    last_start_time = fault_time

    def record_read() -> None:
        nonlocal last_start_time
        last_start_time = time.monotonic()
        read()

    wait_for_lease_refusal(record_read)
    # A lease of 10 s is renewed every 2 s, and a request for one can take 3 s.
    assert last_start_time - fault_time > 5, "a read failed while its lease was valid"
