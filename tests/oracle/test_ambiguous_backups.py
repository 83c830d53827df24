"""Valid backups without WAL whose files are equal to those of an incomplete backup."""

import shutil

from tests.oracle.sources import NOTES_QUERY, insert_note
from tests.oracle.test_freeze_during_backup import (
    consume_ids,
    freeze_databases,
    start_primary,
    take_paused_backup,
)
from tests.oracle.test_incomplete_backups import CREATE_TABLESPACE
from tests.oracle.test_stale_two_phase_file import move_next_id_to_segment_end


def check_backup_is_accepted(sources, primary, backup):
    insert_note(primary, "first")
    complete_backup = shutil.copytree(backup, sources.make_path(), symlinks=True)
    shutil.copytree(primary.wal_directory, complete_backup / "pg_wal", dirs_exist_ok=True)
    assert sources.start_copy(complete_backup).run_sql(NOTES_QUERY) == "first"
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first"


def test_tablespace_may_be_dropped_just_after_the_first_checkpoint(sources):
    """Builds the files of a tar backup, since pg_basebackup cannot be paused at that point."""
    primary = sources.start_primary({"bgwriter_lru_maxpages": 0})
    backup = sources.make_path()
    primary.run_sql(
        f"""{CREATE_TABLESPACE} DROP TABLE item; CHECKPOINT;
        SELECT pg_backup_start('test', true);
        DROP TABLESPACE embedded;
        \\! cp -R {primary.data_directory} {backup} && rm {backup}/postmaster.pid
        SELECT labelfile FROM pg_backup_stop(false) \\g {backup}/backup_label"""
    )
    shutil.rmtree(backup / "pg_wal")
    (backup / "tablespace_map").touch()
    check_backup_is_accepted(sources, primary, backup)


def test_truncation_may_empty_pg_xact_during_a_backup_without_a_manifest(sources):
    def run_during_backup():
        primary.run_sql(consume_ids(200))
        freeze_databases(primary)

    primary = start_primary(sources, {})
    move_next_id_to_segment_end(primary)
    backup = take_paused_backup(sources, primary, run_during_backup, ends_with_checkpoint=False)
    assert not list((backup / "pg_xact").iterdir())
    (backup / "backup_manifest").unlink()
    check_backup_is_accepted(sources, primary, backup)
