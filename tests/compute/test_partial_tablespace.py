"""A tablespace that a valid import lacks, as release 0.2.1 or earlier could store it."""

from types import SimpleNamespace

import pytest

from tests.mount.mounting import Mount
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.support.compute import Compute
from tests.support.postgres import grant_to_server_user

__all__ = ["sources"]

REFUSAL = r'lacked pg_tblspc/\d+ of the tablespace \\?"archive'


def import_without_tablespace(sources):
    """Returns the source. The backup's manifest agrees with it, so no validation reads catalogs."""
    primary = sources.start_primary({"autovacuum": "off"})
    primary.run_sql(f"""CREATE TABLESPACE archive LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE archive AS SELECT generate_series(1, 2000) AS id;
        CHECKPOINT""")
    [link] = (primary.data_directory / "pg_tblspc").iterdir()
    moved_link = link.rename(sources.make_path())
    sources.import_backup(sources.take_backup(primary))
    moved_link.rename(link)
    return primary


def append_statement(sources, primary, statement):
    primary.run_sql(statement)
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'note')}")


def test_table_with_only_the_rows_of_later_wal_is_not_served(sources, scratch_directory):
    primary = import_without_tablespace(sources)
    append_statement(sources, primary, "INSERT INTO item VALUES (2001); CHECKPOINT")

    with pytest.raises(RuntimeError, match=REFUSAL):
        sources.query_restore("SELECT count(*) FROM item")
    database = SimpleNamespace(cluster=sources.cluster, name=DATABASE_NAME)
    with (
        Mount(database, f"--lsn={sources.get_commit_lsn()}", scratch_directory) as mount,
        pytest.raises(RuntimeError, match=REFUSAL),
    ):
        mount.start()
    commit_lsn = sources.get_commit_lsn()
    for options in (["--replace-writer"], ["--read-only"]):
        with (
            Compute(sources.cluster, DATABASE_NAME, sources.make_path()) as compute,
            pytest.raises(RuntimeError, match=REFUSAL),
        ):
            compute.start(*options)
        assert sources.get_commit_lsn() == commit_lsn
    directory = sources.make_path()
    sources.run_command("export", f"--lsn={commit_lsn}", f"--output-directory={directory}")
    assert list(directory.glob("pg_tblspc/*/*/5/*"))

    append_statement(sources, primary, "DROP TABLE item")
    assert sources.query_restore() == "note,note"


def test_missing_tablespace_without_later_writes_fails_only_its_tables(sources):
    append_statement(sources, import_without_tablespace(sources), "SELECT")
    assert sources.query_restore() == "note"
    with pytest.raises(RuntimeError, match="could not open file"):
        sources.query_restore("SELECT count(*) FROM item")


def test_orphaned_fork_of_a_dropped_tablespace_is_accepted(sources):
    primary = sources.start_primary()
    location = sources.create_directory()
    primary.run_sql(f"CREATE TABLESPACE archive LOCATION '{location}'")
    primary.run_sql("CREATE TABLE item (id int) TABLESPACE archive")
    [directory] = location.glob("*/5")
    orphan_path = directory / "99999"
    orphan_path.write_bytes(bytes(8192))
    grant_to_server_user(orphan_path)
    backup_directory = sources.take_backup(
        primary, f"--tablespace-mapping={location}={sources.create_directory()}"
    )
    sources.import_backup(backup_directory)
    orphan_path.unlink()
    append_statement(sources, primary, "DROP TABLE item; DROP TABLESPACE archive")
    assert list(sources.restore_database().glob("pg_tblspc/*/*/5/99999"))
