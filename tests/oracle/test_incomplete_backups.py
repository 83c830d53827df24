"""A backup that lacks data is never restored as if it were complete."""

import shutil

import pytest

from tests.oracle.sources import insert_note
from tests.oracle.test_import_input import read_import_refusal, read_validation_refusal
from tests.support.postgres import grant_to_server_user

pytestmark = pytest.mark.expects_events("database_not_readable")

CREATE_TABLESPACE = """CREATE TABLESPACE embedded LOCATION '';
    CREATE TABLE item TABLESPACE embedded AS SELECT 7 AS id;"""


@pytest.mark.parametrize("wal_method", ["fetch", "none"])
def test_tar_backup_without_its_in_place_tablespace_is_refused(sources, wal_method):
    primary = sources.start_primary()
    options = ["--format=tar", f"--wal-method={wal_method}"]
    for script in (CREATE_TABLESPACE, "VACUUM FULL pg_tablespace"):
        primary.run_sql(script)
        backup = sources.take_backup(primary, *options)
        if wal_method == "none":
            error = read_validation_refusal(sources, backup, primary)
        else:
            error = read_import_refusal(sources, backup)
        assert '"embedded"' in error and "--format=plain" in error
    primary.run_sql("DROP TABLE item; DROP TABLESPACE embedded")
    sources.import_backup(sources.take_backup(primary, *options))


@pytest.mark.parametrize("is_dropped", [False, True], ids=["created", "dropped"])
def test_backup_may_lack_a_tablespace_that_its_wal_changes(sources, is_dropped):
    primary = sources.start_primary()
    data, backup = primary.data_directory, sources.make_path()
    if is_dropped:
        primary.run_sql(CREATE_TABLESPACE)
    drop_tablespace = "DROP TABLE item; DROP TABLESPACE embedded;"
    primary.run_sql(
        f"""SELECT pg_backup_start('test', true);
        {drop_tablespace if is_dropped else CREATE_TABLESPACE + "CHECKPOINT;"}
        \\! cp -R {data} {backup}
        SELECT labelfile FROM pg_backup_stop(false) \\g {backup}/backup_label"""
    )
    (backup / "postmaster.pid").unlink()
    (backup / "tablespace_map").touch()
    for path in backup.glob("pg_tblspc/*"):
        shutil.rmtree(path)
    shutil.copytree(primary.wal_directory, backup / "pg_wal", dirs_exist_ok=True)
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    query = "SELECT count(*) FROM pg_tablespace" if is_dropped else "TABLE item"
    assert sources.query_restore(query) == ("2" if is_dropped else "7")


@pytest.mark.parametrize("lost_path", ["", "pg_xact/0000", "pg_multixact/members/0000"])
def test_backup_without_wal_that_spans_a_checkpoint_is_checked(sources, lost_path):
    primary = sources.start_primary()
    create_multixact = """BEGIN; SELECT FROM event FOR KEY SHARE;
        SAVEPOINT s; UPDATE event SET note = note; COMMIT"""
    insert_note(primary, "first")
    primary.run_sql(create_multixact)
    backup_directory = sources.take_backup(primary, "--wal-method=none", "--no-manifest")
    # pg_control is copied last. A copy of this one stands for a checkpoint during the backup.
    primary.run_sql(
        f"""SELECT pg_backup_start('test', true);
        \\! cp -R {primary.data_directory}/base {primary.data_directory}/global {backup_directory}
        CHECKPOINT;
        \\! cp {primary.data_directory}/global/pg_control {backup_directory}/global
        SELECT labelfile FROM pg_backup_stop(false) \\g {backup_directory}/backup_label"""
    )
    primary.run_sql(create_multixact)
    # Changes both halves of the page of pg_xact, which hides that the backup lacked it.
    primary.run_sql(
        "DO $$BEGIN FOR i IN 1..17000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$"
    )
    insert_note(primary, "second")
    if lost_path:
        (backup_directory / lost_path).unlink()
        error = read_validation_refusal(sources, backup_directory, primary)
        assert f"{lost_path} is missing" in error
    else:
        sources.import_backup(backup_directory)
        sources.append_wal(primary.wal_directory)
        assert sources.query_restore() == "first,second"
        sources.cluster.verify_database("shop")


def test_lost_segment_is_refused_although_the_wal_writes_its_first_page(sources):
    primary = sources.start_primary()
    insert_note(primary, "first")
    path = primary.run_sql("SELECT pg_relation_filepath('event')")
    backup = sources.make_path()
    primary.run_sql(
        f"""SELECT pg_backup_start('test', true);
        \\! cp -R {primary.data_directory} {backup}
        INSERT INTO event SELECT 'later' FROM generate_series(1, 500);
        SELECT labelfile FROM pg_backup_stop(false) \\g {backup}/backup_label"""
    )
    (backup / "postmaster.pid").unlink()
    shutil.copytree(primary.wal_directory, backup / "pg_wal", dirs_exist_ok=True)
    shutil.copy(backup / path, backup / f"{path}.1")
    assert "is missing or truncated" in read_import_refusal(sources, backup)


def test_only_written_page_of_an_index_build_may_be_torn(sources):
    primary = sources.start_primary()
    # A sorted GiST build starts with zeros in place of the root.
    (primary.data_directory / "base/5/99999").write_bytes(bytes(8192 + 4096) + b"?" * 4096)
    grant_to_server_user(primary.data_directory / "base/5/99999")
    sources.import_backup(sources.take_backup(primary))
    sources.append_wal(primary.wal_directory)
    assert "corruption" in sources.read_refusal("page get", "--relation=1663/5/99999", "--block=1")
