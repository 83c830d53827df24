"""A primary must not report a page that differs from the store's only in unlogged state."""

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("exit_name", ["kill", "stop"])
@pytest.mark.expects_events("mismatched_page_replaced")
def test_insertion_into_a_page_that_pg_surgery_has_emptied(
    create_database, start_compute, exit_name
):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql("create extension pg_surgery", "create table item as select 1 id")
    compute.stop()  # The first batch of the next comparison must include the page.
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "select heap_force_kill('item', array['(0,1)'::tid])",
        "vacuum (truncate off) item",
        "insert into item values (9)",
        "checkpoint",
    )
    wait_until(lambda: compute.read_metric("verified_pages_total") > 0, "the page is compared")
    if exit_name == "kill":
        compute.kill()
    else:
        compute.stop()
    assert "replay_mismatch_found" not in compute.read_log()
    assert start_compute().run_sql("table item") == [(9,)]
