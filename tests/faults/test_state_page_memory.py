"""Small records that each create a state page must be refused, or stay within the memory cap."""

import struct
import time

import pytest
from pagestore import PagestoreError

from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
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
        elif kind == "prepare":
            wal.append_main_data(1, 0x10, struct.pack("<III84x", 0x57F94534, 96, 1000 + index))


@open_bug("bug-state-records-exhaust-memory", is_race=True)
@pytest.mark.parametrize(
    "kind", ["tablespace", "relation_map", "prepare", "sparse_commits", "large_sparse_commit"]
)
def test_state_pages_stay_within_memory_cap(start_cluster, create_client, kind):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster, 120).open_database("db")
    writer, wal = database.open_writer(), WalGenerator()
    wal.append_page_image(make_key(0))
    append_records(wal, kind)
    try:
        lsn = writer.append(wal.take_chunk())
        assert count_wrong_pages(database, wal.pages, lsn) == 0
        time.sleep(4)  # The measurement includes the flush, unless load delays it.
    except PagestoreError as error:
        check_promise("smaller chunks" in str(error), f"the chunk caused a failure: {error}")
    ratios = {node.name: read_peak_memory_ratio(node.pid) for node in cluster.list_nodes()}
    check_promise(max(ratios.values()) <= MEMORY_CAP_FACTOR, f"peak memory by budget: {ratios}")
