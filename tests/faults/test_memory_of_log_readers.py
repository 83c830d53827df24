"""The memory that concurrent readers of the stored log take on a log server."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from pagestore import Credentials

from tests.faults.recovering import open_client
from tests.faults.test_log_limits import XLOG_NOOP
from tests.faults.test_memory_outside_budget import check_peak_memory
from tests.security import wire
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import XLOG_MANAGER, WalGenerator
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.frames import HEADER_BYTES

SUBSCRIBE, AWAIT_LOG = 207, 420


def receive_frame_size(file):
    header = file.read(HEADER_BYTES)
    assert header, "the log server has closed the connection"
    return len(file.read(int.from_bytes(header[4:8], "little")))


def make_subscription(route):
    """Subscribes the only shard from the start of the log, as after a failover."""
    shard = (route.database_id, 1, 0, 2**32 - 1, route.map.stripe_size_pages)
    return wire.make_frame(SUBSCRIBE, wire.encode(*shard, 0, 0, 0, 0, 0, 0, 0))


def test_catch_up_of_many_databases_fits_the_budget(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS, "--plaintext", "--log-server-options=memory-mib=128")
    names, page_count = [f"db-{index}" for index in range(60)], 360
    with ThreadPoolExecutor(8) as executor:
        list(
            executor.map(lambda name: cluster.run("database", "create", name, "--shards=1"), names)
        )
    chunk, requests = WalGenerator().make_chunk(page_count), b""
    with open_client(cluster) as client:
        databases = [client.open_database(name) for name in names]
        cluster.kill_node("shard-1")
        for database in databases:
            database.open_writer().append(chunk)
            database.open_writer()  # Its entry tells the followers of the commit.
            requests += make_subscription(database.get_route())
    check_peak_memory(cluster, "log-server")
    address = cluster.get_node("log-1").address

    with wire.open_socket(address) as stalled, wire.open_socket(address) as healthy:
        stalled.sendall(requests)
        healthy.sendall(requests)
        with healthy.makefile("rb") as file:
            for _ in databases:
                while receive_frame_size(file) < page_count * 8000:
                    pass
        check_peak_memory(cluster, "log-server")


def test_readers_of_a_large_record_fit_the_budget(start_cluster, create_client):
    record_bytes, reader_count = 60 << 20, 12
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=480")
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, random.Random(1).randbytes(record_bytes))
    writer = database.open_writer()  # Its close would be the last entry.
    writer.append(wal.take_chunk())
    route, index = database.get_route(), database.get_log_status().commit_position.index
    address = cluster.get_node(route.log.leader_name).address
    pool = ConnectionPool(Credentials.load_directory(cluster.directory / "credentials"))
    request = wire.make_frame(AWAIT_LOG, wire.encode(route.database_id, index, 1))

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(reader_count) as executor:
        readers = [stack.enter_context(pool.open_connection(address)) for _ in range(reader_count)]
        for reader in readers:
            reader.sendall(request)
        files = [stack.enter_context(reader.makefile("rb")) for reader in readers]
        reply_sizes = list(executor.map(receive_frame_size, files))
    check_peak_memory(cluster, "log-server")
    assert min(reply_sizes) > record_bytes


def test_slow_reader_of_a_large_record_does_not_block_other_databases(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=384")
    client, names_by_leader = create_client(cluster, 120), {}
    for name in "abcd":
        cluster.run("database", "create", name, "--shards=1")
        leader_name = client.open_database(name).get_route().log.leader_name
        if (other_name := names_by_leader.setdefault(leader_name, name)) != name:
            break
    client.open_database(other_name).open_writer().append(WalGenerator().make_chunk(1700))
    database, wal = client.open_database(name), WalGenerator()
    wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, random.Random(1).randbytes(60 << 20))
    writer = database.open_writer()  # Its close would be the last entry.
    writer.append(wal.take_chunk())
    route, index = database.get_route(), database.get_log_status().commit_position.index
    token = cluster.run_json("token", "create", "--scope=read", f"--database={name}")["token"]
    pool = ConnectionPool(Credentials(cluster.directory / "credentials/ca.crt", token))
    stop_event = threading.Event()

    def read_slowly(reader):
        with contextlib.suppress(OSError):
            while not stop_event.wait(0.025) and reader.recv(16384):
                pass

    with (
        pool.open_connection(cluster.get_node(leader_name).address) as reader,
        ThreadPoolExecutor(1) as executor,
    ):
        reader.sendall(wire.make_frame(AWAIT_LOG, wire.encode(route.database_id, index, 1)))
        assert reader.recv(1)
        executor.submit(read_slowly, reader)
        try:
            cluster.verify_database(other_name)
        finally:
            stop_event.set()
