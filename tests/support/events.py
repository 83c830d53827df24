"""Collects the events by which a program reports a bug that a test's assertions could miss."""

import re

# Every event of level `error` counts. Other warnings can result from the machine's load.
WARNING_NAMES = {
    "cached_block_corrupt",
    "corruption_repaired",
    "lease_failed",
    "mismatched_page_replaced",
    "page_not_checked",
}
# An outage or a timeout causes these, so whether they appear depends on timing.
TRANSIENT_PATTERN = re.compile(
    r"\b(catalog_load_failed|lease_failed|object_store_unconfirmed)\b.*\berror\W+"
    r"(not leader|overloaded|timeout|unauthenticated|unavailable|wrong shard)"
)
PATTERNS = (
    re.compile(r'"level":"(warning|error)",.*?"event":"(\w+)"'),
    re.compile(r"^\S+Z (warning|error) \[\d+\] (\w+)"),
)

# The first line of each such event of the current test, by name. See check_events in conftest.py.
recorded_events: dict[str, str] = {}


def record_events(log_text: str) -> None:
    for line in log_text.splitlines():
        if TRANSIENT_PATTERN.search(line):
            continue
        for match in filter(None, (pattern.search(line) for pattern in PATTERNS)):
            if match[1] == "error" or match[2] in WARNING_NAMES:
                recorded_events.setdefault(match[2], line)
