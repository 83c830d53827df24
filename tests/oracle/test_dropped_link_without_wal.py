"""A backup through pg_backup_start, whose WAL is archived, spans the drop of a tablespace."""

import shutil

import pytest

from tests.oracle.sources import NOTES_QUERY, insert_note
from tests.oracle.test_tablespace_without_version_directory import run_import, take_manual_backup
from tests.support.postgres import PostgresServer, grant_to_server_user


@pytest.mark.parametrize("is_dropped", [False, True])
def test_backup_without_wal_may_span_the_drop_of_a_linked_tablespace(sources, is_dropped):
    server, location = sources.start_primary(), sources.create_directory()
    server.run_sql(f"CREATE TABLESPACE linked LOCATION '{location}'")
    backup_directory, target_directory = sources.make_path(), sources.make_path()
    # The ALTER defers the comparison with pg_tablespace, as any write during the checkpoint does.
    copy_script = f"""
        ALTER TABLESPACE linked SET (seq_page_cost = 2);
        CHECKPOINT;
        \\! cp -a {server.data_directory} {backup_directory}
        {"DROP TABLESPACE linked;" if is_dropped else ""}
        \\! cp -a {location} {target_directory}"""
    take_manual_backup(server, backup_directory, copy_script)
    (link_path,) = backup_directory.glob("pg_tblspc/*")
    link_path.unlink()
    link_path.symlink_to(target_directory)
    (backup_directory / "tablespace_map").write_text(f"{link_path.name} {target_directory}\n")
    insert_note(server, "first")
    for segment_path in backup_directory.glob("pg_wal/0*"):
        segment_path.unlink()

    result = run_import(sources, backup_directory)
    shutil.copytree(server.wal_directory, backup_directory / "pg_wal", dirs_exist_ok=True)
    grant_to_server_user(backup_directory)
    grant_to_server_user(target_directory)
    with PostgresServer(backup_directory) as recovered_server:
        recovered_server.start()
        assert recovered_server.run_sql(NOTES_QUERY) == "first"
    assert result.returncode == 0, result.stderr.decode()
    sources.append_wal(server.wal_directory)
    assert sources.query_restore() == "first"
