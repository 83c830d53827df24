"""A follower that has not appended yet has no writer epoch to compare."""

import signal

from tests.oracle.sources import get_flush_lsn, insert_note
from tests.support.open_bugs import check_promise, wait_for_promise


def test_replaced_idle_follower_does_not_fence_its_successor(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    primary.run_sql("CHECKPOINT")
    sources.append_wal(primary.wal_directory)
    follower = sources.start_follower(primary, "--startup-timeout=120")
    assert any("streaming_started" in line for line in follower.stderr)
    sources.wait_for_log(follower, get_flush_lsn(primary))
    follower.send_signal(signal.SIGSTOP)
    successor = sources.start_follower(primary, "--slot=successor", "--startup-timeout=120")
    sources.wait_for_log(successor, insert_note(primary, "first"))
    follower.send_signal(signal.SIGCONT)
    wait_for_promise(
        lambda: insert_note(primary, "later") and (follower.poll() or successor.poll()),
        "a follower is fenced",
        120,
    )
    check_promise(successor.poll() is None, "the replaced follower has fenced its successor")
