"""Records the frames of a session with a real cluster: one in hexadecimal on each line.

Usage: make record-frames
"""

import contextlib
import socket
import sys
import tempfile
from pathlib import Path

from pagestore import Fork, PageKey, PagestoreError, Relation, cut_wal_chunks
from pagestore.keys import SIZE_BLOCK
from pagestore.native import PROTOCOL_VERSION
from pagestore.route import DatabaseRoute

from tests.support.cluster import Cluster
from tests.support.postgres import PostgresServer, create_scratch_directory
from tests.support.wire import messages
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.frames import Frame, encode_frame

FRAMES_FILE = Path(__file__).parent / f"fixtures/frames-{PROTOCOL_VERSION}.txt"


class RecordingPool(ConnectionPool):
    def __init__(self) -> None:
        super().__init__(None)
        self.frames: list[bytes] = []

    def exchange_frames(self, connection: socket.socket, request: Frame) -> Frame:
        reply = super().exchange_frames(connection, request)
        self.frames += [encode_frame(request), encode_frame(reply)]
        return reply


def read_key(pool: ConnectionPool, route: DatabaseRoute, key: PageKey, lsn: int) -> None:
    shard = route.map.find_owner(key, lsn)
    target = messages.ReadTarget(route.database_id, shard.id, shard.range, route.map.version, lsn)
    address = route.list_replica_addresses(shard)[0]
    if key.block == SIZE_BLOCK:
        pool.send_request(address, messages.GetSizes(target, [key]))
    else:
        pool.send_request(address, messages.GetPages(target, [key]))


def run_session(cluster: Cluster, pool: ConnectionPool, segment: bytes) -> None:
    """Causes each request, an error, a refusal, an absent page, and replies with a newer map."""
    relation = Relation(1663, 1, 6117)  # The first that initdb logs.
    chunks = cut_wal_chunks(segment, len(segment), len(segment), chunk_bytes=500)
    controller = cluster.list_nodes("controller")[0].address
    pool.send_request(controller, messages.ListDatabases(""))
    with contextlib.suppress(PagestoreError):
        pool.send_request(controller, messages.GetRoute("absent-ü"))
    route = pool.send_request(controller, messages.GetRoute("db"))
    leader, database_id = route.get_leader_address(), route.database_id
    epoch = pool.send_request(leader, messages.OpenWriter(database_id)).writer_epoch
    writer = pool.send_request(leader, messages.OpenWriter(database_id, epoch))
    header = database_id, route.map.version, writer.writer_epoch
    pool.send_request(leader, messages.Append(*header, 1, 0, next(chunks)))
    cluster.run("shard", "split", "db", "--shard=1")
    lsn = pool.send_request(leader, messages.AppendPart(*header, 2, 0, True, next(chunks))).end_lsn
    pool.send_request(leader, messages.GetLogStatus(database_id))
    keys = [PageKey(relation, Fork.MAIN, block) for block in (0, 300)]
    read_key(pool, route, keys[0], lsn)
    route = pool.send_request(controller, messages.GetRoute("db"))
    for key in keys + [PageKey(relation, fork, SIZE_BLOCK) for fork in Fork]:
        read_key(pool, route, key, lsn)


def record_frames(program: Path) -> list[bytes]:
    with create_scratch_directory() as directory:
        server = PostgresServer.initialize(directory / "data", {})
        segment = min(server.wal_directory.glob("0*")).read_bytes()
    with Cluster(Path(tempfile.mkdtemp())) as cluster, contextlib.closing(RecordingPool()) as pool:
        cluster.program = program
        cluster.start("--plaintext", "--controllers=1", "--shard-servers=2")
        cluster.run("database", "create", "db", "--shards=1")
        run_session(cluster, pool, segment)
    return pool.frames


if __name__ == "__main__":
    recorded_frames = record_frames(Path(sys.argv[1]).resolve())
    FRAMES_FILE.write_text("".join(f"{frame.hex()}\n" for frame in recorded_frames))
