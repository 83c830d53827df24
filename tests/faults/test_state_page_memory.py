"""Small records that each create a state page must stay within the memory cap."""

import struct
import time

import pytest

from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key

MEMORY_OPTIONS = ("--memory-mib=512", "--log-server-options=memory-mib=512")


def append_records(wal, kind):
    if kind in ("sparse_commits", "large_sparse_commit"):
        id_count = 1000 if kind == "sparse_commits" else 1_100_000
        for first_index in range(0, 1_100_000, id_count):
            ids = range(2048 * (first_index + 1), 2048 * (first_index + id_count + 1), 2048)
            main_data = struct.pack(f"<QII{id_count}I", 0, 2, id_count, *ids)
            wal.append_main_data(1, 0x80, main_data, 1000)
        return
    for index in range(130_000):
        if kind == "tablespace":
            wal.append_main_data(5, 0x00, struct.pack("<Ix", 20_000 + index))
        elif kind == "relation_map":
            wal.append_main_data(7, 0x00, struct.pack("<IIII", 20_000 + index, 1663, 4, 0))
        elif kind == "vm_clear":  # A heap delete, in block 0 of its own relation.
            reference = struct.pack("<BBHIIII", 0, 0, 0, 1663, 5, 20_000 + index, 0)
            wal.append_record(10, 0x10, reference + struct.pack("<BBIHBB", 255, 8, 1000, 1, 0, 1))
        elif kind == "prepare":
            wal.append_main_data(1, 0x10, struct.pack("<III84x", 0x57F94534, 96, 1000 + index))


@pytest.mark.parametrize(
    "kind",
    ["tablespace", "relation_map", "vm_clear", "prepare", "sparse_commits", "large_sparse_commit"],
)
def test_state_pages_stay_within_memory_cap(start_cluster, create_client, kind):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster, 120).open_database("db")
    writer, wal = database.open_writer(), WalGenerator()
    wal.append_page_image(make_key(0))
    append_records(wal, kind)
    lsn = writer.append(wal.take_chunk())
    assert count_wrong_pages(database, wal.pages, lsn) == 0
    time.sleep(4)  # The measurement includes the flush, unless load delays it.
    ratios = {node.name: read_peak_memory_ratio(node.pid) for node in cluster.list_nodes()}
    assert max(ratios.values()) <= MEMORY_CAP_FACTOR, f"peak memory by budget: {ratios}"
