"""The libraries never report success for WAL that they drop."""

import pytest
from pagestore import ErrorCode, PagestoreError, cut_wal_chunks

from tests.support import postgres
from tests.support.open_bugs import BrokenPromiseError, open_bug
from tests.support.sdk_driver import SdkDriver

PAGE_SIZE = 8192
SEGMENT_SIZE = 1 << 20
# Each has valid WAL after bytes that look like the end of the WAL.
DAMAGED_STREAMS = {
    "repeated_segment": lambda s: [s[0], *s],
    "missing_segment": lambda s: [s[0], *s[2:]],
    "zeroed_page": lambda s: [
        s[0],
        s[1][: 10 * PAGE_SIZE] + bytes(PAGE_SIZE) + s[1][11 * PAGE_SIZE :],
        *s[2:],
    ],
    "zeroed_page_in_last_call": lambda s: [s[0], bytes(PAGE_SIZE) + s[1][PAGE_SIZE:]],
    "leading_zeros": lambda s: [bytes(SEGMENT_SIZE), *s],
}


@pytest.fixture(scope="module")
def segments():
    """Five complete segments of a stock server."""
    with postgres.create_scratch_directory() as directory:
        data_directory = directory / "data"
        with postgres.PostgresServer.initialize(data_directory, {}, ["--wal-segsize=1"]) as server:
            server.start()
            server.run_sql("CREATE TABLE items AS SELECT generate_series(1, 200000) AS id")
        return [path.read_bytes() for path in sorted(server.wal_directory.glob("0*"))[-8:-3]]


def get_start_lsn(segment):
    return int.from_bytes(segment[8:16], "little")


def test_cpp_writer_refuses_wal_after_an_apparent_end(cluster, segments):
    for name, damage_stream in DAMAGED_STREAMS.items():
        cluster.run("database", "create", name, "--shards=1")
        with SdkDriver(cluster, name) as driver:
            driver.run_command("open_writer")
            with pytest.raises(PagestoreError) as caught:
                for segment in damage_stream(segments):
                    driver.append_bytes(segment)
            assert caught.value.code == ErrorCode.INVALID_WAL, name


@pytest.mark.parametrize("is_recycled", [False, True])
def test_unfinished_segment_is_accepted_and_ends_the_stream(cluster, segments, is_recycled):
    written_size = 10 * PAGE_SIZE
    tail = segments[0] if is_recycled else bytes(SEGMENT_SIZE)
    content = segments[2][:written_size] + tail[written_size:]
    start_lsn = get_start_lsn(content)
    *_, last_chunk = cut_wal_chunks(content, start_lsn, SEGMENT_SIZE)
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        slice_size = PAGE_SIZE + 1  # Cuts page headers at every offset.
        for offset in range(0, SEGMENT_SIZE, slice_size):
            end_lsn = driver.append_bytes(content[offset : offset + slice_size])
        assert end_lsn == last_chunk.start_lsn + len(last_chunk.content)
        assert start_lsn + written_size - PAGE_SIZE < end_lsn
        with pytest.raises(PagestoreError, match="other content after"):
            driver.append_bytes(segments[2][end_lsn - start_lsn :][:200])
        assert driver.run_command("open_writer") == [end_lsn]
        assert driver.append_bytes(segments[2][end_lsn - start_lsn :]) > end_lsn


@pytest.mark.parametrize("name", DAMAGED_STREAMS)
def test_python_chunks_end_with_an_error_before_later_wal(segments, name):
    content = b"".join(DAMAGED_STREAMS[name](segments))
    with pytest.raises(PagestoreError, match="has a gap"):
        list(cut_wal_chunks(content, get_start_lsn(segments[0]), SEGMENT_SIZE))


def test_python_chunks_end_with_an_error_at_a_damaged_record_length(segments):
    start_lsn = get_start_lsn(segments[0])
    _, *records = cut_wal_chunks(segments[0], start_lsn, SEGMENT_SIZE, chunk_bytes=1)
    record_offset = next(
        record.start_lsn - start_lsn
        for record in records
        if record.start_lsn % PAGE_SIZE + len(record.content) > PAGE_SIZE
    )
    content = bytearray(segments[0][: (record_offset // PAGE_SIZE + 2) * PAGE_SIZE])
    content[record_offset + 3] ^= 1  # Adds 16 MiB.
    with pytest.raises(PagestoreError, match="torn record.*remaining_bytes="):
        list(cut_wal_chunks(bytes(content), start_lsn, SEGMENT_SIZE))


@pytest.mark.parametrize(
    "timeline", [2, pytest.param(0, marks=open_bug("bug-python-chunker-lacks-timeline"))]
)
def test_python_accepts_a_former_timeline_after_the_last_page(segments, timeline):
    # The WAL of timeline 2 ends in the middle of the first page of a recycled segment.
    content = bytes(PAGE_SIZE // 2) + segments[0][PAGE_SIZE:]
    start_lsn = get_start_lsn(segments[0]) + PAGE_SIZE // 2
    try:
        assert not list(cut_wal_chunks(content, start_lsn, SEGMENT_SIZE, timeline=timeline))
    except PagestoreError as error:
        raise BrokenPromiseError(error) from error
