"""In a backup through pg_backup_start, a tablespace's link leads to an empty mount point."""

import pytest
from pagestore import PagestoreError, Relation

from tests.oracle.sources import DATABASE_NAME, insert_note
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import make_key

pytestmark = pytest.mark.expects_events("database_not_readable")


@pytest.mark.parametrize("has_files", [True, False])
def test_backup_without_tablespace_files_is_refused(sources, create_client, has_files):
    server, location = sources.start_primary(), sources.create_directory()
    path = server.run_sql(f"""
        CREATE TABLESPACE linked LOCATION '{location}';
        CREATE TABLE item TABLESPACE linked AS SELECT generate_series(1, 10000) AS id;
        SELECT pg_relation_filepath('item')""")
    oids = [int(part) for part in path.split("/") if part.isdecimal()]
    backup_directory, target_directory = sources.make_path(), sources.make_path()
    # The ALTER defers the comparison with pg_tablespace, as any write during the checkpoint does.
    server.run_sql(f"""
        SELECT pg_backup_start('test', true);
        ALTER TABLESPACE linked SET (seq_page_cost = 2);
        CHECKPOINT;
        \\! cp -a {server.data_directory} {backup_directory}
        \\! cp -a {location} {target_directory}
        SELECT labelfile, spcmapfile FROM pg_backup_stop(false) \\gset
        SELECT rtrim(:'labelfile', E'\\n') \\g {backup_directory}/backup_label
        SELECT rtrim(:'spcmapfile', E'\\n') \\g {backup_directory}/tablespace_map""")
    for segment_path in backup_directory.glob("pg_wal/0*"):
        segment_path.unlink()
    (backup_directory / "postmaster.pid").unlink()
    link_path = backup_directory / f"pg_tblspc/{oids[0]}"
    link_path.unlink()
    link_path.symlink_to(target_directory if has_files else sources.create_directory())

    sources.import_backup(backup_directory)
    lsn = insert_note(server, "first")
    sources.wait_for_log(sources.start_follower(server), lsn)
    database = create_client(sources.cluster).open_database(DATABASE_NAME)
    key = make_key(0, Relation(*oids))
    if has_files:
        assert database.get_page(key, parse_lsn(lsn)).is_present, "a page with rows is absent"
    else:
        with pytest.raises(PagestoreError, match='"linked"'):
            database.get_page(key, parse_lsn(lsn))
