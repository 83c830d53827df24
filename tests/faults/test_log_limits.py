"""Valid appends that would take a log worker's time, memory, index or bulk permit."""

import contextlib
import functools
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from pagestore import Credentials, ErrorCode, PagestoreError, Relation
from pagestore.errors import TRANSIENT_CODES
from pagestore.messages import WalChunk

from tests.security import wire
from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio, wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import (
    DATABASE_MANAGER,
    TABLESPACE_OID,
    XLOG_MANAGER,
    WalGenerator,
    make_key,
)
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import ERROR_TYPE, read_frame
from tests.support.wire.messages import Append, AppendPart

MEMORY_OPTIONS = ("--memory-mib=512", "--log-server-options=memory-mib=512")
MULTIXACT_MANAGER, ZERO_OFFSET_PAGE, ZERO_MEMBER_PAGE = 6, 0x00, 0x10
XLOG_NOOP = 0x20
PART_BYTES = 1 << 20


def open_new_writer(cluster, client, name):
    cluster.run("database", "create", name, "--shards=1")
    return client.open_database(name).open_writer()


def check_peak_memory(cluster):
    for node in cluster.list_nodes("log-server") + cluster.list_nodes("shard-server"):
        assert read_peak_memory_ratio(node.pid) <= MEMORY_CAP_FACTOR, node.name


def test_drop_in_many_tablespaces_blocks_no_log_worker(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    client = create_client(cluster, 60)
    writers = [open_new_writer(cluster, client, name) for name in ("first", "second", "other")]
    wal = WalGenerator()
    for index in range(200_000):
        wal.append_fork_creation(Relation(TABLESPACE_OID, 5, 20_000 + index))
    oids = range(20_000, 520_000)
    wal.append_main_data(DATABASE_MANAGER, 0x20, struct.pack("<II500000I", 6, len(oids), *oids))
    chunk = wal.take_chunk()
    writers[0].append(chunk)
    writers[1].append(chunk)
    writers[2].append(WalGenerator().make_chunk())


@pytest.mark.parametrize("info", [ZERO_OFFSET_PAGE, ZERO_MEMBER_PAGE])
def test_chunk_that_initializes_a_gigabyte_of_pages_is_refused(start_cluster, create_client, info):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    writer, wal = open_new_writer(cluster, create_client(cluster), "db"), WalGenerator()
    wal.append_page_image(make_key(0))
    for page_number in range(130_000):
        wal.append_main_data(MULTIXACT_MANAGER, info, struct.pack("<I", page_number))
    with pytest.raises(PagestoreError, match="smaller chunks") as error:
        writer.append(wal.take_chunk())
    assert error.value.code == ErrorCode.INVALID_WAL
    check_peak_memory(cluster)


def test_decoded_size_of_a_chunk_in_parts_is_limited(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    writer, wal = open_new_writer(cluster, create_client(cluster), "db"), WalGenerator()
    for _ in range(300):
        wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, bytes(1 << 20))
    cluster.pause_node("controller-1")  # Each failover would restart the chunk.
    with pytest.raises(PagestoreError, match="besides its largest record"):
        writer.append(wal.take_chunk())
    cluster.resume_node("controller-1")
    check_peak_memory(cluster)


def test_small_pipelined_appends_do_not_fill_the_index(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=128")
    open_new_writer(cluster, create_client(cluster), "db")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    directory = cluster.directory / "credentials"
    context = wire.create_tls_context(directory / "ca.crt")
    token = (directory / "token").read_text().strip()
    route = database.get_route()

    def encode_append(sequence):
        wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, bytes(4))
        request = Append(route.database_id, route.map.version, 1, sequence, 0, wal.take_chunk())
        return wire.make_frame(Append.frame_type, encode_payload(Append, request), sequence)

    def send_appends(frames):
        database.get_commit_lsn()  # Follows a change of the leader.
        connection = wire.Connection(database.get_route().get_leader_address(), context, token)
        with contextlib.closing(connection), connection.socket.makefile("rb") as replies:
            connection.socket.sendall(b"".join(frames))
            return all(read_frame(replies.read).type != ERROR_TYPE for _ in frames)

    # The worker's limit is 83,886 entries.
    for first_sequence in range(1, 100_000, 500):
        frames = [encode_append(first_sequence + index) for index in range(500)]
        wait_until(functools.partial(send_appends, frames), "500 appends are acknowledged")
    assert database.open_writer().initial_cursor.end_lsn == wal.end_lsn


def test_writer_cannot_keep_the_bulk_permit(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    client = create_client(cluster, 90)
    _, other_writer = (open_new_writer(cluster, client, name) for name in ("holder", "other"))
    for name in ("log-2", "log-3"):
        cluster.run("node", "drain", name)  # log-1 then leads both logs.
    route = create_client(cluster).open_database("holder").get_route()
    pool = ConnectionPool(Credentials.load_directory(cluster.directory / "credentials"))
    chunk = WalGenerator().make_chunk(3000)
    is_finished = threading.Event()

    def send_part(offset, byte_count):
        part = WalChunk(chunk.start_lsn, chunk.content[offset : offset + byte_count])
        request = AppendPart(route.database_id, route.map.version, 1, 1, offset, False, part)
        deadline = time.monotonic() + 5
        while time.monotonic() < deadline:
            try:
                return pool.send_request(route.get_leader_address(), request, 5)
            except PagestoreError as error:
                if error.code not in TRANSIENT_CODES:
                    return None  # The permit is revoked.
            time.sleep(0.05)

    def send_single_bytes(offset):
        while not is_finished.wait(1):
            send_part(0, 1)
            send_part(offset, 1)
            offset += 1

    for offset in range(0, 19 * PART_BYTES, PART_BYTES):
        send_part(offset, PART_BYTES)
    with contextlib.closing(pool), ThreadPoolExecutor() as executor:
        sender = executor.submit(send_single_bytes, 19 * PART_BYTES)
        try:
            other_writer.append(chunk)
        finally:
            is_finished.set()
        sender.result()
