"""The libraries never report success for WAL that they drop."""

import pytest
from pagestore import ErrorCode, PagestoreError, cut_wal_chunks

from tests.support import postgres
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


def find_record_end(segment, max_offset):
    *_, chunk = cut_wal_chunks(segment[:max_offset], get_start_lsn(segment), SEGMENT_SIZE)
    return chunk.start_lsn + len(chunk.content)


@pytest.mark.parametrize("is_recycled", [False, True])
def test_zeros_after_a_whole_record_are_accepted_and_end_the_stream(cluster, segments, is_recycled):
    start_lsn, end_lsn = (
        get_start_lsn(segments[2]),
        find_record_end(segments[2], 10 * PAGE_SIZE - 8),
    )
    content = segments[2][: end_lsn - start_lsn].ljust(10 * PAGE_SIZE, b"\0")
    content += (segments[0] if is_recycled else bytes(SEGMENT_SIZE))[len(content) :]
    assert find_record_end(content, SEGMENT_SIZE) == end_lsn > start_lsn + 9 * PAGE_SIZE
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        slice_size = PAGE_SIZE + 1  # Cuts page headers at every offset.
        for offset in range(0, SEGMENT_SIZE, slice_size):
            saved_lsn = driver.append_bytes(content[offset : offset + slice_size])
        assert saved_lsn == end_lsn
        with pytest.raises(PagestoreError, match="pass end_lsn"):
            driver.append_bytes(segments[2][end_lsn - start_lsn :][:200])
        assert driver.run_command("open_writer") == [end_lsn]
        assert driver.append_bytes(segments[2][end_lsn - start_lsn :]) > end_lsn


@pytest.mark.parametrize("library", ["cpp", "python"])
@pytest.mark.parametrize("is_recycled", [False, True])
def test_unfinished_segment_needs_its_end(cluster, segments, library, is_recycled):
    written_size = next(
        size
        for size in range(10 * PAGE_SIZE, SEGMENT_SIZE, PAGE_SIZE)
        if find_record_end(segments[2], size) % PAGE_SIZE != 0
    )
    tail = segments[0] if is_recycled else bytes(SEGMENT_SIZE)
    content = segments[2][:written_size] + tail[written_size:]
    start_lsn, end_lsn = get_start_lsn(content), find_record_end(content, written_size)
    inner_lsn = find_record_end(content, written_size // 2)
    assert end_lsn < start_lsn + written_size, "the last record is torn"
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:

        def append_until(first_lsn, stated_lsn):
            wal = content[first_lsn - start_lsn :]
            if library == "cpp":
                return driver.append_bytes(wal, stated_lsn)
            chunks = cut_wal_chunks(wal, first_lsn, SEGMENT_SIZE, end_lsn=stated_lsn)
            return first_lsn + sum(len(chunk.content) for chunk in chunks)

        driver.run_command("open_writer")
        assert append_until(start_lsn, inner_lsn) == inner_lsn
        assert append_until(inner_lsn, start_lsn + written_size) == end_lsn
        assert append_until(end_lsn, inner_lsn) == end_lsn
        for stated_lsn in (None, end_lsn + 1, start_lsn + written_size + PAGE_SIZE):
            driver.run_command("open_writer")
            with pytest.raises(PagestoreError) as caught:
                append_until(end_lsn, stated_lsn)
            assert caught.value.code == ErrorCode.INVALID_WAL


@pytest.mark.parametrize("name", DAMAGED_STREAMS)
def test_python_chunks_end_with_an_error_before_later_wal(segments, name):
    content = b"".join(DAMAGED_STREAMS[name](segments))
    causes = {"repeated_segment": "from an older segment", "missing_segment": "gap or overlap"}
    with pytest.raises(PagestoreError, match=causes.get(name, "page header is all zeros")):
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
    with pytest.raises(PagestoreError, match="torn record.*continuation_size="):
        list(cut_wal_chunks(bytes(content), start_lsn, SEGMENT_SIZE))


@pytest.mark.parametrize("timeline", [2, 0])
def test_python_accepts_a_former_timeline_after_the_stated_end(segments, timeline):
    # The WAL of timeline 2 ends in the middle of the first page of a recycled segment.
    content = bytes(PAGE_SIZE // 2) + segments[0][PAGE_SIZE:]
    lsn = get_start_lsn(segments[0]) + PAGE_SIZE // 2
    assert not list(cut_wal_chunks(content, lsn, SEGMENT_SIZE, timeline=timeline, end_lsn=lsn))
