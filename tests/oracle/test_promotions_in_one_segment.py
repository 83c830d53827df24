"""A follower that is behind passes a segment with two timeline switches."""

import pytest

from tests.oracle.sources import insert_note, promote_server, wait_for_replay
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


@pytest.mark.parametrize(
    "switches_segment, resumes",
    [(True, False), (False, False), (False, True)],
    ids=["control", "same_segment", "same_segment_from_unaligned_lsn"],
)
def test_follow_passes_two_promotions(sources, switches_segment, resumes):
    primary = sources.start_primary(sources.archive_settings)
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    first_standby = sources.start_standby(backup_directory, primary)
    second_standby = sources.start_standby(backup_directory, first_standby)
    if resumes:  # The log ends less than one message before the last segment.
        primary.run_sql("SELECT pg_switch_wal()")
        primary.run_sql("SELECT pg_logical_emit_message(true, '', repeat('x', 1000000))")
        sources.append_wal(primary.wal_directory)
    # The last segment starts within this record.
    size = 200000 if resumes else 1200000
    primary.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', {size}))")
    wait_for_replay(first_standby, insert_note(primary, "first"))
    primary.crash()
    promote_server(first_standby)
    if switches_segment:
        first_standby.run_sql("SELECT pg_switch_wal()")
    wait_for_replay(second_standby, insert_note(first_standby, "second"))
    first_standby.crash()
    promote_server(second_standby)
    lsn = parse_lsn(insert_note(second_standby, "third"))

    def run_follower():
        """Returns its standard error if it has exited before the log has reached lsn."""
        follower = sources.start_follower(second_standby)
        wait_until(
            lambda: follower.poll() or parse_lsn(sources.get_commit_lsn()) >= lsn,
            "the follower exits or catches up",
        )
        return follower.communicate()[1] if follower.poll() else ""

    assert run_follower() == ""
    assert sources.query_restore() == "first,second,third"
