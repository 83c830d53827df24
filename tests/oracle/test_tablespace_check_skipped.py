"""A tar backup lacks an in-place tablespace, and pg_tablespace changes during it."""

import pytest

from tests.oracle.sources import get_flush_lsn, insert_note, wait_for_replay
from tests.oracle.test_import_input import read_validation_refusal
from tests.oracle.test_incomplete_backups import CREATE_TABLESPACE
from tests.support.postgres import get_import_options

pytestmark = pytest.mark.expects_events("database_not_readable")


def take_tar_backup(sources, sql_before, sql_during):
    """Returns the primary, and its backup without WAL."""
    primary = sources.start_primary({"wal_log_hints": "on"})
    primary.run_sql(
        f"""CREATE TABLESPACE first LOCATION '{sources.create_directory()}';
        CREATE TABLE filler TABLESPACE first AS SELECT generate_series(1, 100000);
        {sql_before} GRANT ALL ON TABLESPACE first TO PUBLIC"""
    )
    proxy, backup = sources.start_proxy(primary, 2000), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=none", "--format=tar"]
    command = sources.start_program("pg_basebackup", "-d", proxy.conninfo, "-D", backup, *options)
    assert proxy.has_paused.wait(60)
    primary.run_sql(f"{sql_during}; CHECKPOINT")
    proxy.may_resume.set()
    assert command.wait(60) == 0
    return primary, backup


def expect_restore_refusals(sources):
    target = f"--lsn={sources.get_commit_lsn()}"
    directory = sources.make_path()
    assert '"embedded"' in sources.read_refusal(
        "restore", target, f"--output-directory={directory}"
    )
    assert not (directory / "global/pg_control").exists()
    options = [f"--{name}={sources.make_path()}" for name in ("overlay-directory", "mount-point")]
    assert '"embedded"' in sources.read_refusal("mount", target, *options)
    output_option = f"--output-directory={sources.make_path()}"
    assert '"embedded"' in sources.read_refusal("export", target, output_option)


def test_tar_backup_without_its_tablespace_is_refused(sources):
    primary, backup = take_tar_backup(sources, CREATE_TABLESPACE, "SELECT 1")
    assert '"embedded"' in read_validation_refusal(sources, backup, primary)


def test_changed_catalog_defers_the_refusal_to_the_end_of_the_backup(sources):
    primary, backup = take_tar_backup(sources, CREATE_TABLESPACE, "TABLE pg_tablespace")
    result = sources.run_command("database create", "--shards=2", *get_import_options(backup))
    assert b"tablespace_absent_from_base_backup" in result.stderr
    with pytest.raises(RuntimeError, match="not empty"):
        primary.run_sql("DROP TABLESPACE embedded")
    insert_note(primary, "first")
    with pytest.raises(RuntimeError, match='"embedded"'):
        sources.append_wal(primary.wal_directory)
    expect_restore_refusals(sources)


def test_restore_finds_a_row_that_the_backup_lacks(sources):
    """The copy has the relation map from before a rewrite of the catalog, and not the new file."""
    primary = sources.start_primary()
    data, backup = primary.data_directory, sources.make_path()
    primary.run_sql(
        f"""{CREATE_TABLESPACE} SELECT pg_backup_start('test', true);
        \\! cp -R {data} {backup} && rm -r {backup}/pg_tblspc/* {backup}/postmaster.pid
        VACUUM FULL pg_tablespace;
        \\! cp {data}/global/1213 {backup}/global
        SELECT labelfile FROM pg_backup_stop(false) \\g {backup}/backup_label"""
    )
    assert (backup / "global/1213").stat().st_size == 0
    (backup / "tablespace_map").touch()
    sources.import_backup(backup)
    with pytest.raises(RuntimeError, match='"embedded"'):
        sources.append_wal(primary.wal_directory)
    expect_restore_refusals(sources)


def test_tablespace_may_be_created_during_a_backup_without_wal(sources):
    primary, backup = take_tar_backup(sources, "", CREATE_TABLESPACE)
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore("TABLE item") == "7"
    sources.run_command("verify", f"--lsn={sources.get_commit_lsn()}")


def test_standby_backup_may_have_the_row_of_a_dropped_tablespace(sources):
    primary = sources.start_primary()
    primary.run_sql(f"{CREATE_TABLESPACE} DROP TABLE item; CHECKPOINT")
    standby = sources.start_standby(
        sources.take_backup(primary), primary, {"bgwriter_lru_maxpages": 0}
    )
    primary.run_sql("DROP TABLESPACE embedded")
    wait_for_replay(standby, get_flush_lsn(primary))
    sources.import_backup(sources.take_backup(standby, "--format=tar", "--wal-method=none"))
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore("SELECT count(*) FROM pg_tablespace") == "2"
