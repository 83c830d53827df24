"""Scans on the event loops for pages, and lookups that need no shard."""

import os

import pytest

from tests.compute.test_store_faults import pause_role
from tests.support.cluster import wait_until

ROW_COUNT = 40_000
SCAN = "select count(*), sum(id) from item where filler = repeat('x', 900)"
SCAN_RESULT = [(ROW_COUNT, ROW_COUNT * (ROW_COUNT + 1) // 2)]


def start_with_cold_table(create_database, start_compute, cache_mib):
    create_database("--data-checksums")
    loader = start_compute(autovacuum="off")
    loader.run_sql(
        "create table item as select id, repeat('x', 900) filler"
        f" from generate_series(1, {ROW_COUNT}) id"
    )
    loader.stop()
    return start_compute(cache_mib=cache_mib, autovacuum="off", shared_buffers="1MB")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--shard-servers=3", "--workers=2", "--memory-mib=1024", has_hooks=True)


def test_scan_fetches_each_page_once_and_outside_the_loop_of_commits(
    create_database, start_compute
):
    compute = start_with_cold_table(create_database, start_compute, cache_mib=256)
    with compute.open_session() as session:
        [(page_count,)] = session.run_sql("select pg_relation_size('item') / 8192")
        fetched_count = compute.read_metric("fetched_pages_total")
        offloaded_count = compute.read_metric("offloaded_pages_total")
        assert session.run_sql(SCAN) == SCAN_RESULT
    assert (
        page_count <= compute.read_metric("fetched_pages_total") - fetched_count < 1.1 * page_count
    )
    assert compute.read_metric("offloaded_pages_total") - offloaded_count > 0.9 * page_count


def test_scans_follow_splits_and_the_loss_of_a_server(cluster, create_database, start_compute):
    compute = start_with_cold_table(create_database, start_compute, cache_mib=4)

    def scan_table():
        compute.drop_kernel_cache()
        assert compute.run_sql(SCAN) == SCAN_RESULT

    scan_table()
    for shard_id in (1, 2):
        cluster.run("shard", "split", "db", f"--shard={shard_id}")
        scan_table()
    cluster.kill_node(cluster.list_nodes("shard-server")[0].name)
    scan_table()
    assert compute.read_metric("failed_store_reads_total") == 0
    assert compute.read_metric("replacements_total") == 0


def test_lookups_need_no_shard_after_the_prefetch_of_sizes(cluster, create_database, start_compute):
    create_database()
    compute = start_compute(autovacuum="off")
    wait_until(lambda: compute.read_metric("sizes_prefetched") == 1, "the sizes are prefetched")
    directory = compute.mount_point / "base/1"
    with pause_role(cluster, "shard-server"):
        # pg_class and its free space map in template1, which no process has opened.
        assert all((directory / name).stat().st_size > 0 for name in ("1259", "1259_fsm"))


def test_start_waits_for_no_size_and_a_failed_lookup_is_repeated(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(autovacuum="off")
    [(path,)] = compute.run_sql("create table t as select 1", "select pg_relation_filepath('t')")
    compute.stop()
    cluster.activate_hook("hold.compute.before_size_prefetch")
    compute = start_compute("--store-timeout=5", autovacuum="off")
    with pause_role(cluster, "shard-server"), pytest.raises(OSError, match="Input/output error"):
        (compute.mount_point / path).stat()
    wait_until(lambda: os.path.exists(compute.mount_point / path), "the size is readable")
    assert (compute.mount_point / path).stat().st_size == 8192
