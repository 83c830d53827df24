"""VACUUM FREEZE truncates pg_commit_ts after the last checkpoint within a backup."""

import shutil

import pytest

from tests.oracle.sources import NOTES_QUERY, insert_note
from tests.oracle.test_freeze_during_backup import consume_ids, freeze_databases, start_primary
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize("freezes", [False, pytest.param(True)], ids=["control", "freeze"])
def test_restore_before_the_checkpoint_after_a_truncation(sources, freezes):
    primary = start_primary(sources, {"track_commit_timestamp": "on"})
    insert_note(primary, "first")
    proxy, backup = sources.start_proxy(primary, 2000), sources.make_path()
    command = sources.start_program(
        "pg_basebackup",
        f"--dbname={proxy.conninfo}",
        f"--pgdata={backup}",
        "--checkpoint=fast",
        "--no-sync",
        "--wal-method=none",
        f"--tablespace-mapping={primary.tablespace}={sources.make_path()}",
    )
    assert proxy.has_paused.wait(60)
    primary.run_sql(consume_ids(27000))  # A segment of pg_commit_ts has 26,208 IDs.
    primary.run_sql("CHECKPOINT")
    if freezes:
        freeze_databases(primary)
    proxy.may_resume.set()
    assert command.wait(120) == 0
    assert (backup / "pg_commit_ts/0000").exists() != freezes
    insert_note(primary, "second")
    complete_backup = shutil.copytree(backup, sources.make_path(), symlinks=True)
    shutil.copytree(primary.wal_directory, complete_backup / "pg_wal", dirs_exist_ok=True)
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.start_copy(complete_backup).run_sql(NOTES_QUERY) == "first,second"

    options = [f"--lsn={sources.get_commit_lsn()}", f"--output-directory={sources.make_path()}"]
    result = sources.run_command("restore", *options, check=False)
    check_promise(result.returncode == 0, result.stderr.decode())
    assert sources.query_restore() == "first,second"
