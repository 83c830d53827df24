"""The memory that one valid record with large effects takes."""

import random
import struct

from pagestore import Fork, ForkId

from tests.faults.test_log_limits import XLOG_NOOP
from tests.faults.test_memory_outside_budget import MEMORY_OPTIONS, check_peak_memory
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import open_bug
from tests.support.wal_generator import (
    RELATION,
    TABLESPACE_OID,
    TRANSACTION_MANAGER,
    XLOG_MANAGER,
    WalGenerator,
    count_wrong_pages,
    make_key,
)


def test_millions_of_drops_fit_the_budget_of_a_shard_server(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=512")
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    image_lsn = wal.append_page_image(make_key(0))
    drop_count = 3_000_000
    main_data = struct.pack("<QII", 0, 4, drop_count) + b"".join(
        struct.pack("<III", TABLESPACE_OID, 5, number) for number in range(1, drop_count + 1)
    )
    wal.append_main_data(TRANSACTION_MANAGER, 0x80, main_data, 1000)
    lsn = database.open_writer().append(wal.take_chunk())
    wait_until(
        lambda: cluster.sum_metric("pagestore_storage_written_bytes_total") > 10 * drop_count,
        "the barriers are flushed",
        timeout_seconds=180,
    )
    assert not database.get_block_counts([ForkId(RELATION, Fork.MAIN)], lsn)[0]
    assert count_wrong_pages(database, wal.pages, image_lsn) == 0
    check_peak_memory(cluster, "shard-server")


@open_bug("bug-large-record-exceeds-memory-budget")
def test_large_prepared_transaction_fits_the_budget_of_a_log_server(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 120).open_database("db").open_writer(), WalGenerator()
    byte_count = 140 << 20
    header = struct.pack("<III", 0x57F94534, byte_count + 4, 1000)
    wal.append_main_data(TRANSACTION_MANAGER, 0x10, header.ljust(byte_count, b"\0"))
    writer.append(wal.take_chunk())
    check_peak_memory(cluster, "log-server")


def test_raw_wal_of_an_incompressible_record_fits_the_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 120).open_database("db").open_writer(), WalGenerator()
    wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, random.Random(1).randbytes(200 << 20))
    writer.append(wal.take_chunk())
    check_peak_memory(cluster, "log-server")
