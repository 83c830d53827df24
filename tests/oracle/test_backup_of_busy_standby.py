"""A standby's pg_control has the next transaction ID of the last replayed checkpoint."""

import pytest

from tests.oracle.sources import insert_note, wait_for_replay


@pytest.mark.parametrize("has_checkpoint", [False, True], ids=["control", "checkpoint"])
def test_import_of_a_standby_takes_its_wal_after_a_checkpoint(sources, has_checkpoint):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    wait_for_replay(standby, insert_note(primary, "first"))
    proxy = sources.start_proxy(standby)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    insert_note(primary, "second")
    if has_checkpoint:
        primary.run_sql("CHECKPOINT")
    # A drop makes the standby write pg_control, as the eviction of a dirty buffer does.
    primary.run_sql("CREATE TABLE dropped (); DROP TABLE dropped")
    lsn = insert_note(primary, "third")
    wait_for_replay(standby, lsn)
    proxy.may_resume.set()
    assert command.wait(120) == 0

    sources.wait_for_log(sources.start_follower(standby), lsn)
    assert sources.query_restore() == "first,second,third"
