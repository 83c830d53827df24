"""Requests whose replies grow with the history of their keys."""

import contextlib
import time
from dataclasses import dataclass

import pytest
from pagestore import Credentials, ErrorCode, PageKey, PagestoreError

from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio
from tests.support.wal_generator import RELATION, WalGenerator, make_key
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.encoder import encode_payload
from tests.support.wire.frames import Frame, encode_frame
from tests.support.wire.messages import Error, ReadTarget, ReadTiming, Refusal, Request


@dataclass(frozen=True)
class FsmSlotUpdate:
    lsn: int
    heap_block: int
    value: int


@dataclass(frozen=True)
class FsmUpdatesResponse:
    result: list[list[FsmSlotUpdate] | Error] | Refusal
    route_epoch: int
    route_revision: int
    timing: ReadTiming | None


@dataclass(frozen=True)
class GetFsmUpdates(Request[FsmUpdatesResponse], frame_type=302):
    target: ReadTarget
    keys: list[PageKey]
    after_lsn: int
    slots: list[int]
    includes_overwritten: bool = True
    is_background: bool = False
    checks_evidence_only: bool = False


@dataclass(frozen=True)
class VersionDescription:
    lsn: int
    kind: int
    byte_count: int
    record_type: str
    source: str
    quarantine: str


@dataclass(frozen=True)
class ExplainResponse:
    result: list[list[VersionDescription] | Error] | Refusal
    route_epoch: int
    route_revision: int
    timing: ReadTiming | None


@dataclass(frozen=True)
class Explain(Request[ExplainResponse], frame_type=303):
    target: ReadTarget
    keys: list[PageKey]


def make_fsm_request(target, keys):
    return GetFsmUpdates(target, keys, 0, list(range(2048)))


@pytest.mark.parametrize("make_request", [make_fsm_request, Explain])
def test_histories_of_many_keys_are_refused_within_the_memory_budget(
    start_cluster, create_client, make_request
):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    for block in range(100):
        for item_number in range(1, 227):
            wal.append_heap_insert(RELATION, block, item_number)
    lsn = database.open_writer().append(wal.take_chunk())
    assert database.get_page(make_key(0), lsn).is_present
    route, node = database.get_route(), cluster.get_node("shard-1")
    shard = route.map.find_owner(make_key(0), lsn)
    target = ReadTarget(route.database_id, shard.id, shard.range, route.map.version, lsn)
    credentials = Credentials.load_directory(cluster.directory / "credentials")

    with contextlib.closing(ConnectionPool(credentials)) as pool:

        def send_request(key_count):
            request = make_request(target, [make_key(0)] * key_count)
            return pool.send_request(node.address, request).result

        (history,) = send_request(1)
        assert len(history) > 100
        with pytest.raises(PagestoreError, match="request one key at a time") as refusal:
            send_request(4096)
    assert refusal.value.code == ErrorCode.INVALID_ARGUMENT
    assert read_peak_memory_ratio(node.pid) <= MEMORY_CAP_FACTOR


def test_fsm_updates_stay_within_the_memory_budget(start_cluster, create_client):
    cluster = start_cluster(
        "--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"
    )
    cluster.run("database", "create", "db", "--shards=1")
    database, generator = create_client(cluster).open_database("db"), WalGenerator()
    for block in range(2000):
        generator.append_heap_insert(RELATION, block, 1, bytes(6600))
        for item_number in range(2, 40):
            generator.append_heap_insert(RELATION, block, item_number)
    lsn = database.open_writer().append(generator.take_chunk())
    assert database.get_page(make_key(0), lsn).is_present
    route, node = database.get_route(), cluster.get_node("shard-1")
    shard = route.map.find_owner(make_key(0), lsn)
    target = ReadTarget(route.database_id, shard.id, shard.range, route.map.version, lsn)
    request = GetFsmUpdates(
        target, [make_key(0)] * 64, 0, list(range(2048)), includes_overwritten=False
    )
    payload = encode_payload(GetFsmUpdates, request)
    frames = (Frame(request.frame_type, index, payload, 30_000_000) for index in range(1, 9))
    content = b"".join(map(encode_frame, frames))
    pool = ConnectionPool(Credentials.load_directory(cluster.directory / "credentials"))

    with contextlib.ExitStack() as stack:
        for _ in range(4):
            stack.enter_context(pool.open_connection(node.address)).sendall(content)
        time.sleep(10)
        assert 0 < read_peak_memory_ratio(node.pid) <= MEMORY_CAP_FACTOR
