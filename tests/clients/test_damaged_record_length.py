"""A record of the last written page whose length is too high is not an unfinished record."""

import pytest
from pagestore import ErrorCode, PagestoreError, cut_wal_chunks

from tests.clients.test_damaged_page_timeline import append_with_command, append_with_library
from tests.clients.test_wal_stream_end import PAGE_SIZE, SEGMENT_SIZE, get_start_lsn
from tests.support import postgres


@pytest.fixture(scope="module")
def segment():
    """Has plain and compressed page images, origins and top-level transaction IDs."""
    with postgres.create_scratch_directory() as directory:
        arguments = directory / "data", {"wal_level": "logical"}, ["--wal-segsize=1"]
        with postgres.PostgresServer.initialize(*arguments) as server:
            server.start()
            server.run_sql("CREATE TABLE items (id serial PRIMARY KEY, note text)")
            server.run_sql("SELECT pg_replication_origin_create('test')")
            server.run_sql("SELECT pg_switch_wal()")
            for compression in ["off", "pglz", "off"]:
                server.run_sql("CHECKPOINT")
                server.run_sql(
                    "SELECT pg_replication_origin_session_setup('test'); "
                    f"SET wal_compression = {compression}; BEGIN; SAVEPOINT first; "
                    "INSERT INTO items (note) SELECT repeat('x', generate_series(1, 400, 20)); "
                    "UPDATE items SET id = -id WHERE id > 0; COMMIT"
                )
            name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
            return (server.wal_directory / name).read_bytes()


def list_record_ranges(segment):
    """Returns the start and end offsets of the records that follow another within one page."""
    start_lsn = get_start_lsn(segment)
    return [
        (record.start_lsn - start_lsn, record.start_lsn - start_lsn + len(record.content))
        for record in cut_wal_chunks(segment, start_lsn, SEGMENT_SIZE, chunk_bytes=1)
        if 0 < record.start_lsn % PAGE_SIZE <= PAGE_SIZE - len(record.content)
    ]


def damage_last_record(segment, start_offset, end_offset):
    content = bytearray(segment[:end_offset])
    content[start_offset + 2] ^= 3  # Adds 192 KiB to the length.
    return bytes(content)


@pytest.mark.parametrize("padded_size", [0, SEGMENT_SIZE])
def test_python_reports_a_damaged_length_of_any_record(segment, padded_size):
    record_ranges = list_record_ranges(segment)
    assert len(record_ranges) > 200
    cause = "page header is all zeros" if padded_size else "corrupt record.*CRC is that of size="
    for record_range in record_ranges:
        content = damage_last_record(segment, *record_range).ljust(padded_size, b"\0")
        with pytest.raises(PagestoreError, match=cause):
            list(cut_wal_chunks(content, get_start_lsn(segment), SEGMENT_SIZE))


def test_python_accepts_content_that_ends_within_any_record(segment):
    for start_offset, end_offset in list_record_ranges(segment):
        start_lsn = get_start_lsn(segment) + start_offset
        for offset in range(start_offset, end_offset):
            assert not list(cut_wal_chunks(segment[start_offset:offset], start_lsn, SEGMENT_SIZE))


@pytest.mark.parametrize("writer", ["command", "cpp"])
@pytest.mark.parametrize("padded_size", [SEGMENT_SIZE, 0])
def test_cpp_reports_a_damaged_length_in_the_last_page(
    cluster, create_client, segment, tmp_path, writer, padded_size
):
    record_range = list_record_ranges(segment)[10]
    content = damage_last_record(segment, *record_range).ljust(padded_size, b"\0")
    cluster.run("database", "create", "db", "--shards=1")
    if writer == "command":
        end_lsn = get_start_lsn(segment) + record_range[1]
        assert append_with_command(cluster, tmp_path, content, end_lsn=end_lsn).returncode == 1
        result = cluster.run("wal", "append", "db", f"--wal-directory={tmp_path}", check=False)
        assert result.returncode == 1
        assert append_with_command(cluster, tmp_path, content).returncode == 1
        assert append_with_command(cluster, tmp_path, segment, end_lsn=end_lsn).returncode == 0
    else:
        assert append_with_library(cluster, create_client, writer, content) == ErrorCode.INVALID_WAL
