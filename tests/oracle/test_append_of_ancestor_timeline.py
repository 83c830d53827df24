"""A repeated `wal append` does nothing, also after the log has passed a promotion."""

import pytest

from tests.oracle.sources import insert_note, promote_server, wait_for_replay
from tests.support.open_bugs import check_promise, open_bug

PROMOTED_CASE = pytest.param(True, marks=open_bug("bug-append-refuses-ancestor-timeline"))


@pytest.mark.parametrize("promotes_standby", [False, PROMOTED_CASE], ids=["control", "promoted"])
def test_repeated_append_does_nothing(sources, promotes_standby):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    standby = sources.start_standby(backup_directory, primary)
    wait_for_replay(standby, insert_note(primary, "first"))
    if promotes_standby:
        promote_server(standby)
        insert_note(standby, "second")
    sources.append_wal(standby.wal_directory)
    commit_lsn = sources.get_commit_lsn()

    option = f"--wal-directory={backup_directory / 'pg_wal'}"
    result = sources.run_command("wal append", option, check=False)

    assert sources.get_commit_lsn() == commit_lsn
    check_promise(result.returncode == 0, result.stderr.decode())
