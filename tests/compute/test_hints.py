"""The store keeps no hint bits, so a compute sets them in the pages that it fetches."""

import pytest

from tests.compute.test_eviction import SETTINGS, create_filler, evict_pages
from tests.support.cluster import wait_until

# The pages keep enough free space that no scan prunes them.
CHANGES = [
    "create table item with (fillfactor = 80) as select generate_series(1, 20000) id; "
    "alter table item reset (fillfactor)",
    "delete from item where id % 500 = 0",
    "begin",
    "insert into item select generate_series(1, 10)",
    "delete from item where id % 500 = 1",
    "rollback",
]
EXPECTED_ROWS = [(19960,)]


def count_dirtied_pages(compute):
    statement = "explain (analyze, buffers, format json) select count(*) from item"
    return compute.run_sql(statement)[0][0][0]["Plan"]["Shared Dirtied Blocks"]


@pytest.fixture(params=[(), ("--data-checksums",)], ids=["plain", "checksums"])
def compute(request, create_database, start_compute):
    create_database(*request.param)
    return start_compute(cache_mib=1, max_prepared_transactions=2, **SETTINGS)


def test_scan_after_a_restart_changes_no_page(compute, start_compute):
    compute.run_sql(*CHANGES)
    compute = start_compute(**SETTINGS)
    assert count_dirtied_pages(compute) == 0
    assert compute.run_sql("select count(*) from item") == EXPECTED_ROWS


def test_scan_after_an_eviction_changes_no_page(compute):
    create_filler(compute)
    compute.run_sql(*CHANGES, "checkpoint")
    assert compute.run_sql("select count(*) from item") == EXPECTED_ROWS
    compute.run_sql("checkpoint")
    evict_pages(compute)
    wait_until(
        lambda: compute.read_metric('residuals{cause="kernel_cache"}') == 0, "the pages are dropped"
    )
    fetched_count = compute.read_metric("fetched_pages_total")
    assert count_dirtied_pages(compute) == 0
    assert compute.read_metric("fetched_pages_total") - fetched_count >= 80
    assert compute.run_sql("select count(*) from item") == EXPECTED_ROWS


def test_running_and_prepared_transactions_get_no_hints(compute, start_compute):
    create_filler(compute)
    compute.run_sql(CHANGES[0])
    with compute.open_session() as session:
        # The subtransaction has ended, but its parent has not.
        session.run_sql("begin", "savepoint s", CHANGES[1], "release s")
        compute.run_sql("checkpoint")
        evict_pages(compute)
        assert compute.run_sql("select count(*) from item") == [(20000,)]
        session.run_sql("prepare transaction 'p'")
    compute = start_compute(max_prepared_transactions=2)
    assert compute.run_sql("select count(*) from item") == [(20000,)]
    assert compute.run_sql("commit prepared 'p'", "select count(*) from item") == EXPECTED_ROWS
