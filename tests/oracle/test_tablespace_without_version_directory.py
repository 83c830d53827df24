"""In a backup through pg_backup_start, a tablespace has no version directory."""

import shutil

import pytest
from pagestore import PagestoreError, Relation

from tests.oracle.sources import DATABASE_NAME, NOTES_QUERY, insert_note
from tests.support.postgres import (
    PostgresServer,
    get_import_options,
    grant_to_server_user,
    parse_lsn,
)
from tests.support.wal_generator import make_key

pytestmark = pytest.mark.expects_events("database_not_readable")


def take_manual_backup(server, backup_directory, copy_script):
    server.run_sql(f"""
        SELECT pg_backup_start('test', true);
        {copy_script}
        SELECT labelfile, spcmapfile FROM pg_backup_stop(false) \\gset
        SELECT rtrim(:'labelfile', E'\\n') \\g {backup_directory}/backup_label
        SELECT rtrim(:'spcmapfile', E'\\n') \\g {backup_directory}/tablespace_map""")
    (backup_directory / "postmaster.pid").unlink()


def run_import(sources, backup_directory):
    import_options = get_import_options(backup_directory)
    return sources.run_command("database create", "--shards=2", *import_options, check=False)


@pytest.mark.parametrize("is_dropped", [False, True])
def test_backup_with_wal_may_span_the_drop_of_a_linked_tablespace(sources, is_dropped):
    server, location = sources.start_primary(), sources.create_directory()
    server.run_sql(f"CREATE TABLESPACE linked LOCATION '{location}'")
    backup_directory, target_directory = sources.make_path(), sources.make_path()
    copy_script = f"""
        \\! cp -a {server.data_directory} {backup_directory}
        {"DROP TABLESPACE linked;" if is_dropped else ""}
        \\! cp -a {location} {target_directory}"""
    take_manual_backup(server, backup_directory, copy_script)
    (link_path,) = backup_directory.glob("pg_tblspc/*")
    link_path.unlink()
    link_path.symlink_to(target_directory)
    (backup_directory / "tablespace_map").write_text(f"{link_path.name} {target_directory}\n")
    insert_note(server, "first")
    shutil.copytree(server.wal_directory, backup_directory / "pg_wal", dirs_exist_ok=True)

    result = run_import(sources, backup_directory)
    grant_to_server_user(backup_directory)
    grant_to_server_user(target_directory)
    with PostgresServer(backup_directory) as recovered_server:
        recovered_server.start()
        assert recovered_server.run_sql(NOTES_QUERY) == "first"
    assert result.returncode == 0, result.stderr.decode()
    sources.append_wal(server.wal_directory)
    assert sources.query_restore() == "first"


@pytest.mark.parametrize("has_files", [True, False])
def test_backup_with_an_empty_directory_instead_of_a_link_is_refused(
    sources, create_client, has_files
):
    server = sources.start_primary()
    path = server.run_sql(f"""
        CREATE TABLESPACE linked LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE linked AS SELECT generate_series(1, 10000) AS id;
        SELECT pg_relation_filepath('item')""")
    oids = [int(part) for part in path.split("/") if part.isdecimal()]
    backup_directory = sources.make_path()
    # The ALTER defers the comparison with pg_tablespace, as any write during the checkpoint does.
    copy_script = f"""
        ALTER TABLESPACE linked SET (seq_page_cost = 2);
        CHECKPOINT;
        \\! cp -aL {server.data_directory} {backup_directory}"""
    take_manual_backup(server, backup_directory, copy_script)
    for segment_path in backup_directory.glob("pg_wal/0*"):
        segment_path.unlink()
    if not has_files:
        shutil.rmtree(*backup_directory.glob("pg_tblspc/*/PG_*"))

    result = run_import(sources, backup_directory)
    if result.returncode == 1:
        assert not has_files and b"pg_tblspc" in result.stderr
        return
    lsn = insert_note(server, "first")
    sources.wait_for_log(sources.start_follower(server), lsn)
    database = create_client(sources.cluster).open_database(DATABASE_NAME)
    key = make_key(0, Relation(*oids))
    if has_files:
        assert database.get_page(key, parse_lsn(lsn)).is_present
    else:
        with pytest.raises(PagestoreError, match='"linked"'):
            database.get_page(key, parse_lsn(lsn))
