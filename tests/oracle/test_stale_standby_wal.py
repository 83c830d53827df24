"""`wal append` does nothing with the pg_wal of a standby that is behind the log."""

import pytest

from tests.oracle.sources import insert_note, wait_for_replay
from tests.support.postgres import parse_lsn

WAL_PAGE_SIZE = 8192


def emit_message(server, byte_count):
    server.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', {byte_count}))")


@pytest.mark.parametrize("wal_recycle", ["off", "on"], ids=["control", "recycled"])
def test_append_ignores_stale_standby(sources, wal_recycle):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    settings = {"wal_keep_size": 0, "min_wal_size": "16MB", "wal_recycle": wal_recycle}
    standby = sources.start_standby(backup_directory, primary, settings)
    for _ in range(4):
        emit_message(primary, 3_000_000)
        primary.run_sql("CHECKPOINT")
        wait_for_replay(standby, insert_note(primary, "first"))
        standby.run_sql("CHECKPOINT")
    # The last commit must be in the standby's last page.
    while parse_lsn(lsn := insert_note(primary, "first")) % WAL_PAGE_SIZE > WAL_PAGE_SIZE // 2:
        emit_message(primary, 1000)
    wait_for_replay(standby, lsn)
    standby.stop()
    insert_note(primary, "second")
    sources.append_wal(primary.wal_directory)
    commit_lsn = sources.get_commit_lsn()

    sources.append_wal(standby.wal_directory, f"--until-lsn={lsn}")
    option = f"--wal-directory={standby.wal_directory}"
    message = sources.read_refusal("wal append", option)
    assert "is not proven" in message and "diverged" not in message
    assert sources.get_commit_lsn() == commit_lsn
