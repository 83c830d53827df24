"""Marks the tests of the bugs in docs/known-issues.md, and of faults beyond the assumptions."""

from collections.abc import Callable

import pytest

from tests.support.cluster import wait_until


class BrokenPromiseError(AssertionError):
    """The only failure that open_bug expects. Any other failure of the test fails the suite."""


def check_promise(condition: object, message: str) -> None:
    if not condition:
        raise BrokenPromiseError(message)


def wait_for_promise(
    condition: Callable[[], object], description: str, timeout_seconds: float
) -> None:
    """Like wait_until, but a timeout is the failure that open_bug expects."""
    try:
        wait_until(condition, description, timeout_seconds)
    except TimeoutError as error:
        raise BrokenPromiseError(error) from error


def open_bug(journal_name: str) -> pytest.MarkDecorator:
    """Expects the test to fail in check_promise. journal/bugs/JOURNAL_NAME.md has details.

    A pass fails the suite, so the test must be deterministic.
    """
    return pytest.mark.xfail(
        raises=BrokenPromiseError, strict=True, reason=f"journal/bugs/{journal_name}.md"
    )
