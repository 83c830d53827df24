"""No command serves a database whose base backup lacks a tablespace as if it were complete."""

import pytest
from pagestore import Fork, ForkId, PagestoreError, Relation

from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.oracle.test_incomplete_backups import CREATE_TABLESPACE
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import make_key

pytestmark = pytest.mark.expects_events("database_not_readable")


def import_standby_backup(sources, primary):
    standby = sources.start_standby(sources.take_backup(primary), primary)
    backup_directory = sources.take_backup(standby, "--format=tar", "--wal-method=none")
    sources.run_command("database create", "--shards=2", f"--from-base-backup={backup_directory}")


@pytest.fixture
def missing_table(sources):
    """Returns the three OIDs of a table that the database lacks, and an LSN."""
    primary = sources.start_primary()
    primary.run_sql(CREATE_TABLESPACE)
    path = primary.run_sql("SELECT pg_relation_filepath('item')")
    import_standby_backup(sources, primary)
    lsn = insert_note(primary, "first")
    sources.wait_for_log(sources.start_follower(primary), lsn)
    return [part for part in path.split("/") if part.isdecimal()], lsn


def test_export_and_page_commands_are_refused(sources, missing_table):
    oids, lsn = missing_table
    relation_option = f"--relation={'/'.join(oids)}"
    for arguments in (
        ["export", f"--output-directory={sources.make_path()}"],
        ["page get", relation_option, "--block=0"],
        ["page size", relation_option],
    ):
        result = sources.run_command(*arguments, f"--lsn={lsn}", check=False)
        assert result.returncode == 1
        assert b'"embedded"' in result.stderr


def test_export_writes_the_other_files_before_it_fails(sources, missing_table):
    directory = sources.make_path()
    options = [f"--lsn={missing_table[1]}", f"--output-directory={directory}"]
    assert '"embedded"' in sources.read_refusal("export", *options)
    assert (directory / "base/5/1259").stat().st_size > 0


def test_library_read_is_refused(sources, missing_table, create_client):
    relation, lsn = Relation(*map(int, missing_table[0])), parse_lsn(missing_table[1])
    database = create_client(sources.cluster).open_database(DATABASE_NAME)
    with pytest.raises(PagestoreError, match='"embedded"'):
        database.get_page(make_key(0, Relation(1663, 5, 1259)), lsn)
    with pytest.raises(PagestoreError, match='"embedded"'):
        database.get_page(make_key(0, relation), lsn)
    with pytest.raises(PagestoreError, match='"embedded"'):
        database.get_pages([make_key(0, relation), make_key(1, relation)], lsn)
    with pytest.raises(PagestoreError, match='"embedded"'):
        database.get_block_count(ForkId(relation, Fork.MAIN), lsn)


def test_file_copy_from_the_missing_tablespace_is_refused(sources, create_client):
    primary = sources.start_primary()
    primary.run_sql(f"{CREATE_TABLESPACE} CREATE DATABASE moved OID 50000 TABLESPACE embedded")
    import_standby_backup(sources, primary)
    primary.run_sql("ALTER DATABASE moved SET TABLESPACE pg_default")
    lsn = insert_note(primary, "first")
    sources.wait_for_log(sources.start_follower(primary), lsn)
    database = create_client(sources.cluster).open_database(DATABASE_NAME)
    with pytest.raises(PagestoreError, match='"embedded"'):
        database.get_page(make_key(0, Relation(1663, 50000, 1259)), parse_lsn(lsn))
