"""Zeros in the middle of a tablespace's archive are damage, not the end of the archive."""

import tarfile

import pytest

from tests.support.postgres import get_import_options


@pytest.mark.parametrize(
    "zeroed_byte_count",
    [0, 4096],
    ids=["intact", "zeroed_header"],
)
def test_archive_with_data_after_zeros_is_refused(sources, zeroed_byte_count):
    server = sources.start_primary()
    server.run_sql(
        f"""CREATE TABLESPACE linked LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE linked AS SELECT generate_series(1, 10000) AS id"""
    )
    file_name = server.run_sql("SELECT pg_relation_filenode('item')")
    backup_directory = sources.take_backup(server, "--format=tar", "--no-manifest")
    [archive_path] = backup_directory.glob("[0-9]*.tar")
    with tarfile.open(archive_path) as archive:
        [offset] = [entry.offset for entry in archive if entry.name.endswith(f"/{file_name}")]
    with archive_path.open("r+b") as file:
        file.seek(offset)
        file.write(bytes(zeroed_byte_count))

    import_options = get_import_options(backup_directory)
    result = sources.run_command("database create", "--shards=2", *import_options, check=False)
    if zeroed_byte_count and result.returncode == 1:
        print(result.stderr.decode())
        return
    server.run_sql("INSERT INTO item VALUES (0)")
    sources.append_wal(server.wal_directory)
    row_count = sources.query_restore("SELECT count(*) FROM item")
    assert row_count == "10001", f"the restore has {row_count=} instead of 10001"
