"""A primary that has written the end of the log, but not flushed it, has not diverged."""

import pytest

from tests.oracle.sources import get_flush_lsn, insert_note
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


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
        sources.append_wal(primary.wal_directory)
        return is_flushed or parse_lsn(sources.get_commit_lsn()) > parse_lsn(get_flush_lsn(primary))

    wait_until(append_new_commit, "the log ends above the primary's flush LSN")
    follower = sources.start_follower(primary)
    first_line = follower.stderr.readline()
    assert "diverged history" not in first_line, first_line
    sources.wait_for_log(follower, insert_note(primary, "later"))
    assert sources.query_restore() == "later"
