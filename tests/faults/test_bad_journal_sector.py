"""Reads of one block of a journal segment fail with EIO."""

import pytest

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, move_data_directory, wait_for_log_servers
from tests.support.wal_generator import WalGenerator


@pytest.mark.parametrize("is_scrubbed", [True, False])
def test_segment_with_a_bad_sector_is_replaced(disks, start_cluster, create_client, is_scrubbed):
    cluster = start_cluster(*SIZE_OPTIONS)
    file_system = disks.mount_faulty_file_system("log-1")
    move_data_directory(cluster, "log-1", file_system.mount_point)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 60).open_database("db").open_writer(), WalGenerator()
    chunk = wal.make_chunk()
    wait_for_log_servers(cluster)
    cluster.pause_node("log-3")  # So log-1 must store the append.
    writer.append(chunk)
    cluster.resume_node("log-3")
    paths = file_system.mount_point.rglob("segment-*")
    path = next(path for path in paths if chunk.content[-64:-16] in path.read_bytes())
    file_system.add_bad_sector(path)

    if is_scrubbed:
        findings = cluster.run_json("scrub", "--rate-mib=200")["findings"]
        assert findings
        assert all(finding["repaired_from"] for finding in findings)
    cluster.restart_node("log-1")
    cluster.run("node", "wait", "log-1")
    wait_until(lambda: not path.exists(), "the segment's file is removed")
    cluster.kill_node("log-2")
    assert writer.append(wal.make_chunk()) == wal.end_lsn
