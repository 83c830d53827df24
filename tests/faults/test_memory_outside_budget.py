"""Valid WAL without a large record that takes a server beyond a small memory budget."""

import pytest
from pagestore import Fork, ForkId, Relation

from tests.faults.test_log_limits import XLOG_NOOP
from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import TABLESPACE_OID, XLOG_MANAGER, WalGenerator, make_key

MEMORY_OPTIONS = ("--memory-mib=128", "--log-server-options=memory-mib=128")


def check_peak_memory(cluster, role):
    ratio = max(read_peak_memory_ratio(node.pid) for node in cluster.list_nodes(role))
    check_promise(ratio <= MEMORY_CAP_FACTOR, f"a {role} has used {ratio:.2f} times its budget")


@pytest.mark.parametrize(
    "has_pages",
    [
        False,
        pytest.param(True, marks=open_bug("bug-chunk-in-parts-has-no-decoded-limit")),
    ],
)
def test_chunk_of_small_records_fits_the_memory_budget(start_cluster, create_client, has_pages):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 120).open_database("db").open_writer(), WalGenerator()
    for index in range(160):
        if has_pages:
            for block in range(64 * index, 64 * (index + 1)):
                wal.append_page_image(make_key(block))
        else:
            wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, bytes(1 << 20))
    writer.append(wal.take_chunk())
    check_peak_memory(cluster, "log-server")


def test_retained_drops_fit_the_memory_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=128")
    cluster.run("database", "create", "db", "--shards=64")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    writer = database.open_writer()
    for index in range(1, 501):
        numbers = range(16384 + 2000 * index, 16384 + 2000 * (index + 1))
        relations = [Relation(TABLESPACE_OID, 5, number) for number in numbers]
        wal.append_commit(1000 + index, relations)
        lsn = writer.append(wal.take_chunk())
        # Waits until the shards have ingested the drops.
        database.get_block_counts(
            [ForkId(relation, Fork.MAIN) for relation in relations[:256]], lsn
        )
        check_peak_memory(cluster, "shard-server")
