"""A layer that is lost for good fails reads with `corruption`, also beside a warm replica."""

import contextlib
import shutil
import time

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.faults.test_recovery_sources import wait_for_retention
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.sdk_driver import SdkDriver
from tests.support.stored_objects import list_objects, wait_for_log_removal
from tests.support.wal_generator import WalGenerator, make_key

RETRY_SECONDS = 10
# The secondary attaches, and the primary's repair fails. The restart can also start a migration,
# whose second replica is temporary. Reads for this long replace it by a warm replica.
STABLE_SECONDS = 5


@pytest.mark.parametrize(
    "damage, library, replica_count",
    [
        ("zeroed", "cpp", 2),
        ("missing", "python", 2),
        ("missing", "cpp", 1),
        ("missing", "cpp", 2),
    ],
)
def test_library_reports_corruption(start_cluster, create_client, damage, library, replica_count):
    cluster = start_cluster(
        "--controllers=1",
        f"--shard-servers={replica_count}",
        "--workers=1",
        "--memory-mib=256",
        "--log-server-options=memory-mib=128",
        "--controller-options=warm-replica-reads=1,collection-interval=0.5",
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    database = create_client(cluster, RETRY_SECONDS).open_database("db")
    wal, writer = WalGenerator(), database.open_writer()
    for block in range(2048):
        wal.append_page_image(make_key(block))
        if block % 128 == 127:
            writer.append(wal.take_chunk())
    wait_for_retention(cluster, wal)
    wait_until(lambda: database.get_log_status().first_index > 1, "the log is released")
    wait_for_log_removal(cluster, database.get_log_status().first_index)

    nodes = cluster.list_nodes("shard-server")
    cluster.kill_node(*(node.name for node in nodes))
    for node in nodes:
        shutil.rmtree(node.data_directory)
    for path in list_objects(cluster, "layer"):
        if damage == "missing":
            path.unlink()
        else:
            path.write_bytes(bytes(path.stat().st_size))
    cluster.start()

    def has_stable_replica_count():
        times = []
        while not times or times[-1] - times[0] < STABLE_SECONDS:
            with contextlib.suppress(PagestoreError):
                database.get_pages([make_key(block) for block in range(100)], wal.end_lsn)
            if len(cluster.show_database("db")["shards"][0]["replicas"]) != replica_count:
                return False
            times.append(time.monotonic())
        return True

    wait_until(has_stable_replica_count, f"{replica_count=} lasts for {STABLE_SECONDS} s")

    start_time = time.monotonic()
    with pytest.raises(PagestoreError) as failure:
        if library == "python":
            reader = create_client(cluster, RETRY_SECONDS).open_database("db")
            reader.get_page(make_key(1), wal.end_lsn)
        else:
            with SdkDriver(cluster, "db", RETRY_SECONDS) as driver:
                driver.run_command(f"get_pages {wal.end_lsn} 1")
    elapsed_seconds = time.monotonic() - start_time
    check_promise(
        failure.value.code == ErrorCode.CORRUPTION and elapsed_seconds < RETRY_SECONDS,
        f"after {elapsed_seconds:.1f} s: {failure.value}",
    )
