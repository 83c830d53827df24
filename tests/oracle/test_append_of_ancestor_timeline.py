"""A repeated `wal append` does nothing, also after the log has passed a promotion."""

import pytest

from tests.oracle.sources import insert_note, promote_server, wait_for_replay


@pytest.mark.parametrize("promotes_standby", [False, True], ids=["control", "promoted"])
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
    assert result.returncode == 0, result.stderr


@pytest.mark.parametrize("has_diverged", [False, True])
def test_former_primary_is_accepted_only_if_the_log_has_all_its_wal(sources, has_diverged):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    standby = sources.start_standby(backup_directory, primary)
    wait_for_replay(standby, insert_note(primary, "first"))
    if has_diverged:
        promote_server(standby)
        insert_note(primary, "abandoned")
        primary.stop()
    else:
        primary.stop()
        promote_server(standby)
    standby.run_sql("SELECT pg_switch_wal()")
    insert_note(standby, "second")
    sources.append_wal(standby.wal_directory)

    result = sources.run_command("wal append", *primary.get_wal_options(), check=False)
    assert result.returncode == has_diverged, result.stderr
    assert (b"diverged history" in result.stderr) == has_diverged
    assert sources.query_restore() == "first,second"
