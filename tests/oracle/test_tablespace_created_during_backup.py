"""A plain backup that spans CREATE TABLESPACE has a link to the source's live directory."""

import hashlib

import pytest

from tests.oracle.sources import insert_note
from tests.support.postgres import grant_to_server_user


@pytest.mark.parametrize("has_dangling_link", [False, True])
def test_import_ignores_the_live_directory_of_a_new_tablespace(sources, has_dangling_link):
    server = sources.start_primary()
    early_location, early_copy = sources.create_directory(), sources.create_directory()
    # The server sends this tablespace first, so the proxy pauses it before it lists pg_tblspc.
    server.run_sql(
        f"""CREATE TABLESPACE early LOCATION '{early_location}';
        CREATE TABLE filler TABLESPACE early AS SELECT generate_series(1, 200000)"""
    )
    proxy, backup_directory = sources.start_proxy(server), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=fetch"]
    options.append(f"--tablespace-mapping={early_location}={early_copy}")
    backup = sources.start_program(
        "pg_basebackup", "-d", proxy.conninfo, "-D", backup_directory, *options
    )
    assert proxy.has_paused.wait(60)
    server.run_sql(
        f"""CREATE TABLESPACE late LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE late AS SELECT 7 AS id"""
    )
    proxy.may_resume.set()
    assert backup.wait(60) == 0
    assert len(list(backup_directory.glob("pg_tblspc/*"))) == 2
    if has_dangling_link:  # As on another machine.
        links = backup_directory.glob("pg_tblspc/*")
        [link] = [link for link in links if link.readlink() != early_copy]
        link.unlink()
        link.symlink_to(sources.make_path())
        grant_to_server_user(backup_directory)
    first_lsn = insert_note(server, "first")
    server.run_sql("INSERT INTO item VALUES (8); CREATE DATABASE other TABLESPACE late; CHECKPOINT")

    # A tablespace that the backup has copied must still match the manifest.
    extra_path = next(early_copy.glob("*/*")) / "99999"
    extra_path.touch()
    grant_to_server_user(early_copy)
    backup_option = f"--from-base-backup={backup_directory}"
    refusal = sources.read_refusal("database create", "--shards=2", backup_option)
    assert "99999 is present on disk but not in backup_manifest" in refusal
    extra_path.unlink()

    sources.import_backup(backup_directory)
    sources.append_wal(server.wal_directory)
    assert sources.query_restore("SELECT sum(id) FROM item") == "15"
    assert sources.query_restore("SELECT sum(id) FROM item", first_lsn) == "7"
    restored_directory = sources.restore_database(first_lsn)
    assert list(restored_directory.glob("pg_tblspc/*/*/*/pg_filenode.map")) == []


@pytest.mark.expects_events("database_not_readable")
@pytest.mark.parametrize("has_table", [False, True])
def test_earlier_tablespace_that_the_manifest_omits_must_be_empty(sources, has_table):
    server, location = sources.start_primary(), sources.create_directory()
    server.run_sql(f"CREATE TABLESPACE early LOCATION '{location}'")
    if has_table:
        server.run_sql("CREATE TABLE item TABLESPACE early AS SELECT 7")
    mapping_option = f"--tablespace-mapping={location}={sources.create_directory()}"
    manifest_path = sources.take_backup(server, mapping_option) / "backup_manifest"
    lines = manifest_path.read_text().splitlines(keepends=True)[:-1]
    text = "".join(line for line in lines if "pg_tblspc" not in line)
    digest = hashlib.sha256(text.encode()).hexdigest()
    manifest_path.write_text(f'{text}"Manifest-Checksum": "{digest}"}}\n')
    sources.import_backup(manifest_path.parent)
    sources.run_command("wal append", *server.get_wal_options(), check=False)

    if has_table:
        refusal = sources.read_refusal("restore", f"--output-directory={sources.make_path()}")
        assert "the base backup lacks pg_tblspc/" in refusal
    else:
        query = "CREATE TABLE item TABLESPACE early AS SELECT 7; TABLE item"
        assert sources.query_restore(query) == "7"
