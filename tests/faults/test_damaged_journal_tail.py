"""One empty log disk, and damage to the last acknowledged append on another."""

import os
from pathlib import Path

import pytest
from pagestore import PagestoreError

from tests.support.wal_generator import WalGenerator


def damage_append(directory, pattern, damage):
    path = next(path for path in directory.rglob("segment-*") if pattern in path.read_bytes())
    content = bytearray(path.read_bytes())
    offset = content.index(pattern)
    frame_offset = content.rindex(b"PSJL", 0, offset)
    if damage == "missing_segment":
        path.unlink()
    elif damage == "truncated_segment":
        os.truncate(path, frame_offset)
    else:
        content[offset if damage == "payload_bit" else frame_offset + 9] ^= 1
        path.write_bytes(content)


@pytest.mark.parametrize(
    "damage", [None, "payload_bit", "header_bit", "truncated_segment", "missing_segment"]
)
def test_log_never_restarts_below_its_acknowledged_lsn(start_cluster, create_client, damage):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    for _ in range(10):
        writer.append(wal.make_chunk())
    cluster.run("node", "wait", "log-1")
    cluster.run("node", "wait", "log-2")
    cluster.kill_node("log-3")
    chunk = wal.make_chunk()
    acknowledged_lsn = writer.append(chunk)
    cluster.pause_node("controller-1")  # No election follows the append.
    cluster.kill_node("log-1", "log-2")
    cluster.resume_node("controller-1")
    cluster.erase_disk("log-1")
    if damage:
        directory = Path(cluster.get_node("log-2").data_directory)
        damage_append(directory, chunk.content[-64:-16], damage)
    cluster.start()

    database = create_client(cluster, retry_seconds=5 if damage else 60).open_database("db")
    if damage:
        with pytest.raises(PagestoreError):
            database.open_writer()
    else:
        assert database.open_writer().initial_cursor.end_lsn == acknowledged_lsn
