"""The Python client against a cluster of real processes."""

import concurrent.futures
import dataclasses
import itertools
import random

import pytest
from pagestore import (
    Client,
    Credentials,
    ErrorCode,
    Fork,
    ForkId,
    PageKey,
    PagestoreError,
    Relation,
    cut_wal_chunks,
    format_lsn,
    parse_lsn,
)
from pagestore.messages import WalChunk

from tests.support import postgres
from tests.support.wire import proxy
from tests.support.wire.crc32c import compute_crc32c
from tests.support.wire.messages import AppendPart

TABLE = Relation(1663, 5, 16384)
INDEX = Relation(1663, 5, 16387)
SEGMENT_SIZE = 16 << 20
FIRST_LSN = 2 * SEGMENT_SIZE
WORKLOAD = """
SELECT pg_switch_wal();
CHECKPOINT;
CREATE TABLE items (id int PRIMARY KEY, count int);
INSERT INTO items SELECT generate_series(1, 8000), 0;
SELECT pg_switch_wal();
UPDATE items SET count = 1 WHERE id % 3 = 0;
VACUUM items;
UPDATE items SET count = 2 WHERE id % 4 = 0;
"""


def record_wal(script):
    """Returns the segments from FIRST_LSN."""
    with postgres.create_scratch_directory() as directory:
        with postgres.PostgresServer.initialize(directory / "data", {}) as server:
            server.start()
            server.run_sql(script)
        return b"".join(path.read_bytes() for path in sorted(server.wal_directory.glob("0*"))[1:])


@pytest.fixture(scope="module")
def wal():
    """Has the whole history of TABLE and INDEX."""
    return record_wal(WORKLOAD)


@pytest.fixture
def chunks(wal):
    return list(cut_wal_chunks(wal, FIRST_LSN, SEGMENT_SIZE, chunk_bytes=32 << 10))


@pytest.fixture
def connect(cluster):
    """Returns a function that makes a client, by default with the scope cluster-admin."""
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=2")
    addresses = [node.address for node in cluster.list_nodes("controller")]
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    clients = []

    def create_client(**changes):
        clients.append(Client(addresses, dataclasses.replace(credentials, **changes)))
        return clients[-1]

    yield create_client
    for client in clients:
        client.close()


def get_error_code(function, *arguments):
    with pytest.raises(PagestoreError) as caught:
        function(*arguments)
    return caught.value.code


def read_relations(database, lsn):
    forks = [ForkId(relation, fork) for relation in (TABLE, INDEX) for fork in Fork]
    keys = [
        PageKey(fork.relation, fork.fork, block)
        for fork, count in zip(forks, database.get_block_counts(forks, lsn), strict=True)
        for block in range(count or 0)
    ]
    return dict(zip(keys, database.get_pages(keys, lsn), strict=True))


def compare_with_command_line(cluster, pages, lsn):
    for key in random.Random(lsn).sample(sorted(pages), min(len(pages), 4)):
        options = [f"--relation={key.relation}", f"--fork={key.fork.name.lower()}"]
        options += [f"--block={key.block}", f"--lsn={format_lsn(lsn)}"]
        assert pages[key].content == cluster.run("page", "get", "db", *options).stdout


def test_appends_and_reads_continue_during_splits(cluster, connect, chunks):
    database = connect().open_database("db")
    idle_database = connect().open_database("db")
    writer = database.open_writer()
    split_index = len(chunks) // 2
    lsns = [writer.append(chunk) for chunk in chunks[:split_index]]
    pages_by_lsn = {}
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        splits = [
            executor.submit(cluster.run, "shard", "split", "db", f"--shard={shard_id}")
            for shard_id in (1, 2)
        ]
        for chunk in chunks[split_index:-1]:
            lsns.append(writer.append(chunk))
            pages_by_lsn[lsns[-1]] = read_relations(database, lsns[-1])
        while not splits[-1].done():
            assert read_relations(database, lsns[-1]) == pages_by_lsn[lsns[-1]]
    assert all(split.result() for split in splits)
    lsn = writer.append(chunks[-1])

    assert idle_database.get_route().map.version == 1
    pages = read_relations(idle_database, lsn)
    assert len(idle_database.get_route().map.shards) == 6
    assert {key.fork for key in pages} == {Fork.MAIN, Fork.FSM, Fork.VM}
    compare_with_command_line(cluster, pages, lsn)
    for old_lsn, old_pages in itertools.islice(pages_by_lsn.items(), 0, None, 10):
        assert read_relations(idle_database, old_lsn) == old_pages
        compare_with_command_line(cluster, old_pages, old_lsn)
    size = cluster.run_json("page", "size", "db", f"--relation={TABLE}")
    assert database.get_block_count(ForkId(TABLE), lsn) == size["block_count"]
    assert database.get_block_count(ForkId(TABLE, Fork.INIT), lsn) is None
    assert not database.get_page(PageKey(TABLE, Fork.MAIN, 10**6), lsn).is_present
    assert parse_lsn(cluster.show_database("db")["commit_lsn"]) == database.get_commit_lsn() == lsn
    cluster.verify_database("db")


@pytest.mark.parametrize("fault", ["kill_node", "pause_node"])
def test_calls_survive_the_failure_of_each_role(cluster, connect, chunks, fault):
    database = connect().open_database("db")
    writer = database.open_writer()
    lsn = [writer.append(chunk) for chunk in chunks[:-2]][-1]
    expected_pages = read_relations(database, lsn)
    route = database.get_route()
    getattr(cluster, fault)(cluster.find_active_controller(), route.shards[0].replicas[0].node_name)
    assert read_relations(database, lsn) == expected_pages
    getattr(cluster, fault)(database.get_route().log.leader_name)
    lsn = [writer.append(chunk) for chunk in chunks[-2:]][-1]
    pages = read_relations(database, lsn)
    cluster.resume_node(*(node.name for node in cluster.list_nodes()))
    compare_with_command_line(cluster, pages, lsn)
    cluster.verify_database("db")


def test_refused_appends_change_nothing(connect, wal, chunks):
    database = connect().open_database("db")
    old_writer = database.open_writer()
    lsn = old_writer.append(chunks[0])
    writer = database.open_writer()
    assert get_error_code(old_writer.append, chunks[1]) == ErrorCode.FENCED
    torn_chunk = WalChunk(chunks[1].start_lsn, chunks[1].content[:-8])
    assert get_error_code(writer.append, torn_chunk) == ErrorCode.INVALID_WAL
    assert get_error_code(writer.append, chunks[1]) == ErrorCode.INVALID_WAL

    writer = database.open_writer()
    assert writer.initial_cursor.end_lsn == lsn
    [chunk] = cut_wal_chunks(wal[lsn - FIRST_LSN :][:100_001], lsn, SEGMENT_SIZE)
    assert writer.append(chunk) == lsn + len(chunk.content) > lsn + 90_000


def test_stream_may_start_within_a_record_and_a_record_may_span_segments(
    cluster, connect, tmp_path
):
    wal = record_wal("SELECT pg_logical_emit_message(true, '', repeat('m', 17000000));" * 2)
    writer = connect().open_database("db").open_writer()
    lsn = [writer.append(chunk) for chunk in cut_wal_chunks(wal, FIRST_LSN)][-1]

    for offset in range(0, len(wal), SEGMENT_SIZE):
        name = f"00000001{(FIRST_LSN + offset) // SEGMENT_SIZE:016X}"
        (tmp_path / name).write_bytes(wal[offset : offset + SEGMENT_SIZE])
    cluster.run("database", "create", "other", "--shards=1")
    append = ["wal", "append", "other", f"--wal-directory={tmp_path}"]
    end_lsn = postgres.format_lsn(lsn)
    assert f"valid records end at {end_lsn}," in cluster.run(*append, check=False).stderr.decode()
    summary = cluster.run_json(*append, f"--until-lsn={end_lsn}")
    assert parse_lsn(summary["end_lsn"]) == lsn > FIRST_LSN + SEGMENT_SIZE


def test_large_record_is_sent_again_to_a_new_leader(start_cluster):
    script = "SELECT pg_logical_emit_message(true, '', repeat('m', 40000000));"
    wal = record_wal(f"SELECT pg_switch_wal(); {script}")
    cluster = start_cluster(*proxy.CLUSTER_OPTIONS)
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=2")
    offsets = []

    def count_part(request, _request_id):
        offsets.append(request.offset)
        if len(offsets) == 20:
            cluster.kill_node(database.get_route().log.leader_name)
        return request

    with (
        proxy.FrameProxy(cluster, AppendPart, count_part) as client_network,
        Client(cluster.list_seed_addresses(), None) as client,
    ):
        database = client_network.call_function(client.open_database, "db")
        writer = database.open_writer()
        lsn = [writer.append(chunk) for chunk in cut_wal_chunks(wal, FIRST_LSN)][-1]
    assert offsets.count(0) == 2
    assert parse_lsn(cluster.show_database("db")["commit_lsn"]) == lsn > FIRST_LSN + 40_000_000
    cluster.verify_database("db")


def test_record_that_was_overwritten_after_a_crash_is_passed(connect):
    with postgres.create_scratch_directory() as directory:
        with postgres.PostgresServer.initialize(directory / "data", {}) as server:
            server.start()
            message = "SELECT pg_logical_emit_message(true, '', repeat('m', 40000000))"
            server.run_sql(f"SELECT pg_switch_wal(); CHECKPOINT; {message}")
            server.crash()
            max(server.wal_directory.glob("0*")).unlink()
            server.start()
            end_lsn = server.mark_lsn()
        wal = b"".join(path.read_bytes() for path in sorted(server.wal_directory.glob("0*"))[1:])
    assert wal[2 * SEGMENT_SIZE + 2] & 8, "the third segment starts with the overwrite flag"
    writer = connect().open_database("db").open_writer()
    assert [writer.append(chunk) for chunk in cut_wal_chunks(wal, FIRST_LSN)][-1] > end_lsn


def test_tokens_and_certificates_are_checked(cluster, connect, tmp_path):
    cluster.run("database", "create", "other", "--shards=3")
    client = connect()
    summaries = client.list_databases()
    assert [(s.name, s.active_shard_count) for s in summaries] == [("db", 2), ("other", 3)]
    assert get_error_code(client.open_database, "missing") == ErrorCode.NOT_FOUND

    token = cluster.run("token", "create", "--database=db", "--scope=read").stdout.decode()
    reader = connect(token=token)
    assert get_error_code(reader.open_database("db").open_writer) == ErrorCode.PERMISSION_DENIED
    assert get_error_code(reader.open_database, "other") == ErrorCode.PERMISSION_DENIED
    assert get_error_code(connect(token="x").list_databases) == ErrorCode.UNAUTHENTICATED
    cluster.run("credentials", "init", f"--authority={tmp_path}/foreign")
    foreign_client = connect(ca_file=tmp_path / "foreign/ca.crt")
    assert get_error_code(foreign_client.list_databases) == ErrorCode.UNAUTHENTICATED


def test_crc32c_equals_the_bitwise_definition():
    assert compute_crc32c(b"123456789") == 0xE3069283
    content = random.Random(1).randbytes(70_001)
    for size in [*range(300), 8192, 8196, 8197, 8232, len(content)]:
        expected_crc = postgres.compute_crc32c(content[:size])
        assert compute_crc32c(content[:size]) == expected_crc
        middle = size // 3
        assert (
            compute_crc32c(content[middle:size], compute_crc32c(content[:middle])) == expected_crc
        )
