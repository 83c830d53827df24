"""Marks the tests of the bugs that the README lists under "Known issues"."""

import pytest


class BrokenPromiseError(AssertionError):
    """The only failure that open_bug expects. Any other failure of the test fails the suite."""


def check_promise(condition: object, message: str) -> None:
    if not condition:
        raise BrokenPromiseError(message)


def open_bug(journal_name: str, is_race: bool = False) -> pytest.MarkDecorator:
    """Expects the test to fail in check_promise. journal/JOURNAL_NAME.md describes the bug.

    A pass fails the suite, unless is_race says that timing or load can hide the bug.
    """
    return pytest.mark.xfail(
        raises=BrokenPromiseError, strict=not is_race, reason=f"journal/{journal_name}.md"
    )
