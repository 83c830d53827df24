"""Records the frames of a session with a real cluster: one in hexadecimal on each line.

Usage: make record-frames
"""

import contextlib
import sys
import tempfile
from collections.abc import Callable
from pathlib import Path
from unittest import mock

from pagestore import Client, Fork, ForkId, PageKey, PagestoreError, Relation, cut_wal_chunks
from pagestore.frames import PROBE_REQUEST_ID, PROTOCOL_VERSION, Frame, encode_frame, read_frame
from pagestore.messages import OpenWriter

from tests.support.cluster import Cluster
from tests.support.postgres import PostgresServer, create_scratch_directory

FRAMES_FILE = Path(__file__).parent / f"fixtures/frames-{PROTOCOL_VERSION}.txt"


def run_session(cluster: Cluster, client: Client, segment: bytes) -> None:
    """Causes each request, an error, a refusal, an absent page, and replies with a newer map."""
    relation = Relation(1663, 1, 6117)  # The first that initdb logs.
    chunks = cut_wal_chunks(segment, len(segment), len(segment), chunk_bytes=500)
    client.list_databases()
    with contextlib.suppress(PagestoreError):
        client.open_database("absent-ü")
    database, idle_database = client.open_database("db"), client.open_database("db")
    # The library no longer sends this request, which released clients do.
    database._routes.call_leader(OpenWriter(database.get_route().database_id))
    writer = database.open_writer()
    writer.append(next(chunks))
    cluster.run("shard", "split", "db", "--shard=1")
    with mock.patch("pagestore.writer._MAX_WHOLE_CHUNK_BYTES", 0):
        lsn = writer.append(next(chunks))
    idle_database.get_pages([PageKey(relation, Fork.MAIN, block) for block in (0, 300)], lsn)
    database.get_block_counts([ForkId(relation, fork) for fork in Fork], lsn)
    database.get_log_status()
    client.open_database("db")


def record_frames(program: Path) -> list[bytearray]:
    frames: list[bytearray] = []

    def record_request(frame: Frame) -> bytes:
        if frame.request_id < PROBE_REQUEST_ID:
            frames.append(bytearray(encode_frame(frame)))
        return encode_frame(frame)

    def record_reply(read_bytes: Callable[[int], bytes]) -> Frame:
        def record_bytes(byte_count: int) -> bytes:
            frames[-1] += (content := read_bytes(byte_count))
            return content

        frames.append(bytearray())
        frame = read_frame(record_bytes)
        if frame.request_id >= PROBE_REQUEST_ID:
            frames.pop()
        return frame

    with create_scratch_directory() as directory:
        server = PostgresServer.initialize(directory / "data", {})
        segment = min(server.wal_directory.glob("0*")).read_bytes()
    with Cluster(Path(tempfile.mkdtemp())) as cluster:
        cluster.program = program
        cluster.start("--plaintext", "--controllers=1", "--shard-servers=2")
        cluster.run("database", "create", "db", "--shards=1")
        with (
            mock.patch("pagestore.connection.encode_frame", record_request),
            mock.patch("pagestore.connection.read_frame", record_reply),
            mock.patch("pagestore.announcer.WriterAnnouncer.add_writer"),
            Client(cluster.list_nodes("controller")[0].address, None) as client,
        ):
            run_session(cluster, client, segment)
    return frames


if __name__ == "__main__":
    recorded_frames = record_frames(Path(sys.argv[1]).resolve())
    FRAMES_FILE.write_text("".join(f"{frame.hex()}\n" for frame in recorded_frames))
