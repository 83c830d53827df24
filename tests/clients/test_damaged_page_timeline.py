"""A flipped bit in the timeline of a WAL page, which no CRC covers, must not enter the log."""

import pytest
from pagestore import ErrorCode, PagestoreError, cut_wal_chunks

from tests.clients.test_wal_stream_end import PAGE_SIZE, SEGMENT_SIZE, get_start_lsn
from tests.support import postgres
from tests.support.sdk_driver import SdkDriver

# Page indexes in the segment.
FIRST_PAGE, PAGE_WITHIN_RECORD, PAGE_WITH_RECORDS = 0, 4, 30


@pytest.fixture(scope="module")
def segment():
    """A segment with a small record, one of ten pages, many small ones and a switch."""
    with postgres.create_scratch_directory() as directory:
        data_directory = directory / "data"
        with postgres.PostgresServer.initialize(data_directory, {}, ["--wal-segsize=1"]) as server:
            server.start()
            server.run_sql("SELECT pg_switch_wal()")
            for size, count in [(1, 1), (10 * PAGE_SIZE, 1), (500, 1000)]:
                server.run_sql(
                    f"SELECT pg_logical_emit_message(true, 'test', repeat('x', {size})) "
                    f"FROM generate_series(1, {count})"
                )
            name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
            return (server.wal_directory / name).read_bytes()


@pytest.fixture(scope="module")
def continued_segment():
    """A segment that starts with over 64 pages of the preceding segment's last record."""
    with postgres.create_scratch_directory() as directory:
        data_directory = directory / "data"
        with postgres.PostgresServer.initialize(data_directory, {}, ["--wal-segsize=1"]) as server:
            server.start()
            server.run_sql("SELECT pg_switch_wal()")
            for size in [SEGMENT_SIZE + 64 * PAGE_SIZE, 3 * PAGE_SIZE]:
                server.run_sql(f"SELECT pg_logical_emit_message(true, 'test', repeat('x', {size}))")
            name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
            return (server.wal_directory / name).read_bytes()


def flip_timeline_bit(segment, page_index):
    content = bytearray(segment)
    content[page_index * PAGE_SIZE + 4] ^= 2  # From timeline 1 to 3.
    return bytes(content)


def set_page_timelines(segment, timelines):
    """Returns a segment with one written page for each of timelines."""
    content = bytearray(segment[: len(timelines) * PAGE_SIZE])
    content[4::PAGE_SIZE] = timelines
    return bytes(content).ljust(SEGMENT_SIZE, b"\0")


def find_end_lsn(content, timeline=1):
    """Returns the end of the last whole record in the written pages of a segment."""
    start_lsn, size = get_start_lsn(content), len(content.rstrip(b"\0"))
    *_, chunk = cut_wal_chunks(content[:size], start_lsn, SEGMENT_SIZE, timeline=timeline)
    return chunk.start_lsn + len(chunk.content)


def append_with_command(cluster, wal_directory, content, timeline=1, end_lsn=None):
    name = f"{timeline:08X}{get_start_lsn(content) // SEGMENT_SIZE:016X}"
    (wal_directory / name).write_bytes(content)
    end_option = f"--until-lsn={postgres.format_lsn(end_lsn)}" if end_lsn else "--complete-segments"
    options = [f"--wal-directory={wal_directory}", end_option]
    return cluster.run("wal", "append", "db", *options, check=False)


def append_with_library(
    cluster, create_client, library, content, timeline=0, end_lsn=None, name="db"
):
    """Returns the error code, or None after a success."""
    try:
        if library == "cpp":
            with SdkDriver(cluster, name) as driver:
                driver.run_command(f"open_writer {timeline}")
                driver.append_bytes(content, end_lsn)
        else:
            writer = create_client(cluster).open_database(name).open_writer(timeline or 1)
            options = {"timeline": writer.initial_cursor.timeline, "end_lsn": end_lsn}
            for chunk in cut_wal_chunks(content, get_start_lsn(content), SEGMENT_SIZE, **options):
                writer.append(chunk)
    except PagestoreError as error:
        return error.code
    return None


@pytest.mark.parametrize("page_index", [FIRST_PAGE, PAGE_WITHIN_RECORD, PAGE_WITH_RECORDS])
def test_intact_segment_is_accepted_after_a_damaged_copy(
    cluster, create_client, segment, tmp_path, page_index
):
    start_lsn = get_start_lsn(segment)
    cluster.run("database", "create", "db", "--shards=1")
    for content, exit_status in [(flip_timeline_bit(segment, page_index), 1), (segment, 0)]:
        result = append_with_command(cluster, tmp_path, content)
        assert result.returncode == exit_status, result.stderr
    assert create_client(cluster).open_database("db").get_commit_lsn() == start_lsn + SEGMENT_SIZE


@pytest.mark.parametrize("library", ["cpp", "python"])
@pytest.mark.parametrize("page_index", [FIRST_PAGE, PAGE_WITHIN_RECORD, PAGE_WITH_RECORDS])
def test_library_omits_no_wal_without_an_error(
    cluster, create_client, segment, library, page_index
):
    content = flip_timeline_bit(segment, page_index)
    cluster.run("database", "create", "db", "--shards=1")
    error_code = append_with_library(cluster, create_client, library, content)
    assert error_code == ErrorCode.INVALID_WAL
    writer = create_client(cluster).open_database("db").open_writer()
    assert writer.initial_cursor.timeline == (0 if page_index == FIRST_PAGE else 1)


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_empty_log_starts_only_on_the_stated_timeline(cluster, create_client, segment, library):
    content = set_page_timelines(segment, [3])[:PAGE_SIZE]
    cluster.run("database", "create", "db", "--shards=1")
    for timeline, error_code in [
        (0, ErrorCode.INVALID_WAL),
        (2, ErrorCode.INVALID_WAL),
        (7, ErrorCode.INVALID_WAL),
        (3, None),
    ]:
        assert append_with_library(cluster, create_client, library, content, timeline) == error_code


@pytest.mark.parametrize("writer", ["command", "cpp", "python"])
@pytest.mark.parametrize("timeline", [1, 3])
@pytest.mark.parametrize("has_end_lsn", [False, True])
def test_lower_timeline_of_the_last_page_is_reported(
    cluster, create_client, segment, tmp_path, writer, timeline, has_end_lsn
):
    content = set_page_timelines(segment, [timeline] * PAGE_WITH_RECORDS + [timeline ^ 1])
    intact_content = set_page_timelines(segment, [timeline] * (PAGE_WITH_RECORDS + 1))
    end_lsn = find_end_lsn(intact_content, timeline)
    arguments = content, timeline, end_lsn if has_end_lsn else None
    cluster.run("database", "create", "db", "--shards=1")
    if writer == "command":
        result = append_with_command(cluster, tmp_path, *arguments)
        assert result.returncode == 1
        assert f"has no WAL at offset {PAGE_WITH_RECORDS * PAGE_SIZE}" in result.stderr.decode()
        result = cluster.run("wal", "append", "db", f"--wal-directory={tmp_path}", check=False)
        assert result.returncode == 1
    else:
        error_code = append_with_library(cluster, create_client, writer, *arguments)
        assert error_code == ErrorCode.INVALID_WAL
    result = append_with_command(cluster, tmp_path, intact_content, timeline, end_lsn)
    assert result.returncode == 0, result.stderr
    assert create_client(cluster).open_database("db").get_commit_lsn() == end_lsn


@pytest.mark.parametrize("page_distance", [0, 10], ids=["end_of_first_record", "before_it"])
def test_command_refuses_a_damaged_timeline_up_to_the_first_record(
    cluster, create_client, continued_segment, tmp_path, page_distance
):
    start_lsn = get_start_lsn(continued_segment)
    first_chunk = next(cut_wal_chunks(continued_segment, start_lsn, SEGMENT_SIZE, chunk_bytes=1))
    page_index = (len(first_chunk.content) - 1) // PAGE_SIZE - page_distance
    content = flip_timeline_bit(continued_segment, page_index)
    cluster.run("database", "create", "db", "--shards=1")
    result = append_with_command(cluster, tmp_path, content)
    cause = b"timeline decreases" if page_distance else b"unexpected timeline"
    assert result.returncode == 1 and cause in result.stderr, result
    result = append_with_command(cluster, tmp_path, continued_segment)
    assert result.returncode == 0, result.stderr
    assert create_client(cluster).open_database("db").get_commit_lsn() == start_lsn + SEGMENT_SIZE


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_zero_pages_do_not_prove_the_end_of_a_later_timeline(
    cluster, create_client, segment, library
):
    content = set_page_timelines(segment, [3] * PAGE_WITH_RECORDS)
    *_, chunk = cut_wal_chunks(content, get_start_lsn(content), SEGMENT_SIZE)
    end_lsn = chunk.start_lsn + len(chunk.content)
    assert end_lsn == find_end_lsn(content, 3)
    cluster.run("database", "create", "db", "--shards=1")
    assert append_with_library(cluster, create_client, library, content, 3) == ErrorCode.INVALID_WAL
    assert append_with_library(cluster, create_client, library, content, 3, end_lsn) is None


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_segment_of_an_older_timeline_is_refused(cluster, create_client, library):
    with postgres.create_scratch_directory() as directory:
        data_directory = directory / "data"
        with postgres.PostgresServer.initialize(data_directory, {}, ["--wal-segsize=1"]) as server:
            server.start()
            segments = []
            for _ in range(3):
                server.run_sql("SELECT pg_logical_emit_message(true, 'test', 'x')")
                name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
                segments.append((server.wal_directory / name).read_bytes())
    cluster.run("database", "create", "db", "--shards=1")
    content = set_page_timelines(segments[1], [2])
    assert append_with_library(cluster, create_client, library, content, 2) is None
    assert (
        append_with_library(cluster, create_client, library, segments[2]) == ErrorCode.INVALID_WAL
    )
    content = set_page_timelines(segments[2], [2])
    assert append_with_library(cluster, create_client, library, content) is None
