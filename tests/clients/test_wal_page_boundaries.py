"""The libraries, where the last record ends with a WAL page."""

import functools
import struct

import pytest
from pagestore import ErrorCode, Fork, PageKey, PagestoreError, Relation, cut_wal_chunks

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import RELATION, WalGenerator, make_key

PAGE_SIZE = 8192
SEGMENT_SIZE = 1 << 20
# Ends with the LSN that PostgreSQL reports after a record that fills its page.
FILL_PAGE = """CREATE FUNCTION fill_page() RETURNS pg_lsn LANGUAGE plpgsql AS $$
    DECLARE lsn pg_lsn; free_size int;
    BEGIN LOOP
        lsn = pg_current_wal_insert_lsn();
        free_size = 8192 - (lsn - '0/0') % 8192;
        IF free_size = 8192 - 24 THEN RETURN lsn; END IF;
        PERFORM pg_logical_emit_message(false, '', repeat('x', greatest(free_size - 54, 300)));
    END LOOP; END $$;
    SELECT pg_switch_wal(); SELECT fill_page()"""


@pytest.fixture(scope="module")
def segment():
    """The start LSN and content of a segment with a switch, and such an LSN within it."""
    with postgres.create_scratch_directory() as directory:
        data_directory = directory / "data"
        with postgres.PostgresServer.initialize(data_directory, {}, ["--wal-segsize=1"]) as server:
            server.start()
            lsn = postgres.parse_lsn(server.run_sql(FILL_PAGE).split()[-1])
            name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
        return lsn - lsn % SEGMENT_SIZE, (server.wal_directory / name).read_bytes(), lsn


def test_python_chunks_end_before_a_page_of_a_former_timeline(segment):
    start_lsn, content, lsn = segment
    end_offset = lsn - lsn % PAGE_SIZE - start_lsn
    content = bytearray(content)
    for offset in range(0, end_offset, PAGE_SIZE):
        struct.pack_into("<I", content, offset + 4, 2)
    with pytest.raises(PagestoreError, match="pass end_lsn"):
        list(cut_wal_chunks(bytes(content), start_lsn, SEGMENT_SIZE, timeline=2))
    chunks = cut_wal_chunks(bytes(content), start_lsn, SEGMENT_SIZE, timeline=2, end_lsn=lsn)
    assert sum(len(chunk.content) for chunk in chunks) == end_offset


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_read_at_the_lsn_after_a_page_header(cluster, create_client, segment, library):
    start_lsn, content, page_insert_lsn = segment
    end_offset = page_insert_lsn - page_insert_lsn % PAGE_SIZE - start_lsn
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster).open_database("db")
    key = PageKey(Relation(1663, 5, 99999), Fork.MAIN, 0)
    with SdkDriver(cluster, "db") as driver:

        def can_read_page(lsn):
            try:
                if library == "cpp":
                    return driver.run_command(f"get_pages {lsn} 0")
                return database.get_page(key, lsn)
            except PagestoreError as error:  # On a loaded machine, the shard can lag.
                assert error.code == ErrorCode.TIMEOUT
                return False

        driver.run_command("open_writer")
        for wal_bytes, lsn in (
            (content[:end_offset], page_insert_lsn),
            (content[end_offset:], start_lsn + SEGMENT_SIZE + 40),
        ):
            assert driver.append_bytes(wal_bytes) == lsn - lsn % PAGE_SIZE
            wait_until(functools.partial(can_read_page, lsn), f"lsn={lsn} is readable")


@pytest.mark.parametrize("library", ["cpp", "python"])
@pytest.mark.expects_events("corruption_found", "image_failed")
def test_failed_page_is_reported_at_the_lsn_after_a_page_header(cluster, create_client, library):
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    wal.append_heap_insert(RELATION, 0, 1)
    wal.append_row_lock(RELATION, 0, 9)  # The page has no such item.
    header_size, noop_info = 29, 0x20
    wal.append_main_data(0, noop_info, bytes(-wal.end_lsn % PAGE_SIZE - header_size))
    lsn = database.open_writer().append(wal.take_chunk()) + 24
    assert lsn % PAGE_SIZE == 24
    with SdkDriver(cluster, "db") as driver:
        read_page = {
            "cpp": lambda: driver.run_command(f"get_pages {lsn} 0"),
            "python": lambda: database.get_page(make_key(0), lsn),
        }[library]

        def reports_corruption():
            with pytest.raises(PagestoreError) as failure:
                read_page()
            return failure.value.code == ErrorCode.CORRUPTION

        wait_until(reports_corruption, "the read reports the failed replay")
