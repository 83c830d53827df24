"""`wal append` does nothing with the pg_wal of a standby that is behind the log."""

import pytest

from tests.oracle.sources import insert_note, wait_for_replay
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn

WAL_PAGE_SIZE = 8192
OPEN_BUG = open_bug("bug-stale-standby-taken-as-diverged", is_race=True)
RECYCLED_CASE = pytest.param("on", marks=OPEN_BUG)


def emit_message(server, byte_count):
    server.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', {byte_count}))")


@pytest.mark.parametrize("wal_recycle", ["off", RECYCLED_CASE], ids=["control", "recycled"])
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

    option = f"--wal-directory={standby.wal_directory}"
    result = sources.run_command("wal append", option, check=False)

    assert sources.get_commit_lsn() == commit_lsn
    check_promise(result.returncode == 0, result.stderr.decode())
