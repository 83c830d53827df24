"""A shard serves pages only while a majority of its log grants it a read lease."""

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
