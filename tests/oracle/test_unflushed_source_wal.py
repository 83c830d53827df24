"""A primary that has written the end of the log, but not flushed it, has not diverged."""

import os
import signal
import time

import pytest

from tests.oracle.sources import get_flush_lsn, insert_note
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


def append_written_wal(sources, primary):
    lsn = primary.run_sql("SELECT pg_current_wal_lsn()")
    sources.append_wal(primary.wal_directory, f"--until-lsn={lsn}")


@pytest.mark.parametrize("is_flushed", [True, False], ids=["control", "unflushed"])
def test_follow_continues_an_append_of_a_running_primary(sources, is_flushed):
    # With the default wal_writer_delay, written WAL stays unflushed for up to 200 ms.
    primary = sources.start_primary({"wal_writer_delay": "10s"})
    sources.import_backup(sources.take_backup(primary))
    setting = "on" if is_flushed else "off"

    def append_new_commit():
        primary.run_sql(
            f"""SET synchronous_commit = {setting};
            SELECT pg_logical_emit_message(true, '', '') FROM generate_series(1, 1000)"""
        )
        append_written_wal(sources, primary)
        return is_flushed or parse_lsn(sources.get_commit_lsn()) > parse_lsn(get_flush_lsn(primary))

    wait_until(append_new_commit, "the log ends above the primary's flush LSN")
    follower = sources.start_follower(primary)
    first_line = follower.stderr.readline()
    assert "diverged history" not in first_line, first_line
    sources.wait_for_log(follower, insert_note(primary, "later"))
    assert sources.query_restore() == "later"


def test_follow_waits_for_a_hibernating_wal_writer(sources):
    primary = sources.start_primary({"wal_writer_delay": "1s", "wal_buffers": "256kB"})
    sources.import_backup(sources.take_backup(primary))
    insert_note(primary, "first")
    writer_query = "SELECT pid FROM pg_stat_activity WHERE wait_event = 'WalWriterMain'"
    writer_pid = int(wait_until(lambda: primary.run_sql(writer_query), "the WAL writer sleeps"))

    def append_unflushed_wal():
        # The backend writes what exceeds wal_buffers, without a flush.
        query = "SELECT count(pg_logical_emit_message(true, '', '')) FROM generate_series(1, 10000)"
        primary.run_sql(f"BEGIN; {query}; ROLLBACK")
        append_written_wal(sources, primary)
        return parse_lsn(sources.get_commit_lsn()) > parse_lsn(get_flush_lsn(primary))

    # A real hibernation lasts 25 s, but starts only after up to 80 s without WAL.
    os.kill(writer_pid, signal.SIGSTOP)
    try:
        wait_until(append_unflushed_wal, "the log ends above the primary's flush LSN")
        follower = sources.start_follower(primary)
        time.sleep(10)
    finally:
        os.kill(writer_pid, signal.SIGCONT)
    sources.wait_for_log(follower, insert_note(primary, "later"))
    assert sources.query_restore() == "first,later"
