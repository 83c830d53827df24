"""A planted replay bug on a compute's database. Each hook affects one delta in 64."""

import json

import pytest

from tests.support.cluster import wait_until

pytestmark = pytest.mark.expects_events(
    "corruption_found",
    "corruption_repaired",
    "image_failed",
    "mismatched_page_replaced",
    "replay_mismatch_found",
)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512", has_hooks=True)
    cluster.activate_hook("defect.shard.skip_audit")
    return cluster


def list_findings(cluster):
    command = ["--json", "scrub", "db", "--report-only", "--rate-mib=1000"]
    return json.loads(cluster.run(*command, check=False).stdout)["findings"]


def test_next_change_after_a_checkpoint_exposes_wrong_pages_and_replaces_them(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(autovacuum="off", full_page_writes="on")
    compute.run_sql(
        "CREATE TABLE account (note text) WITH (fillfactor = 10)",
        "INSERT INTO account SELECT repeat('x', 450) FROM generate_series(1, 1500)",
    )
    with compute.open_session() as session:
        lock_rows = "SELECT FROM account FOR UPDATE"
        session.run_sql(lock_rows)
        cluster.activate_hook("defect.replay.skip_delta")
        session.run_sql(lock_rows, "CHECKPOINT", lock_rows)
        wait_until(
            lambda: "evidence=previous_lsn" in str(list_findings(cluster)),
            "the background verifier has quarantined a page",
        )
    cluster.deactivate_hook("defect.replay.skip_delta")
    compute.stop()
    assert start_compute().run_sql("SELECT count(*) FROM account") == [(1500,)]


def write_pages_that_replay_gets_wrong(cluster, compute):
    with compute.open_session() as session:
        insert = "INSERT INTO account SELECT repeat('x', 1000) FROM generate_series(1, {})"
        session.run_sql("CREATE TABLE filler (note text)")
        session.run_sql("CREATE TABLE account (note text)", insert.format(1))
        cluster.activate_hook("defect.replay.write_wrong_byte")
        # Later pages evict the earlier ones, which the compute compares with the store's.
        session.run_sql(insert.format(5000), "CHECKPOINT")
    metric_name = 'residuals_created_total{cause="unexplained"}'
    wait_until(lambda: compute.read_metric(metric_name) > 0, "a comparison has failed")


def test_clean_stop_reports_and_replaces_the_pages_that_the_compute_has_found_different(
    cluster, create_database, start_compute
):
    create_database()
    compute = start_compute(cache_mib=1, autovacuum="off")
    write_pages_that_replay_gets_wrong(cluster, compute)
    # This evicts the rest of the table, and its own wrong pages are never read.
    compute.run_sql(
        "INSERT INTO filler SELECT repeat('x', 1000) FROM generate_series(1, 5000)",
        "CHECKPOINT",
    )
    compute.stop()
    wait_until(lambda: list_findings(cluster), "a wrong page is quarantined")
    # A wrong hint bit is no difference, and can hide a row.
    assert start_compute().run_sql("SELECT DISTINCT note FROM account") == [("x" * 1000,)]


def test_page_that_the_compute_has_found_different_is_quarantined(
    cluster, create_database, start_compute
):
    create_database()
    write_pages_that_replay_gets_wrong(cluster, start_compute(cache_mib=1, autovacuum="off"))
    wait_until(lambda: list_findings(cluster), "a wrong page is quarantined")


@pytest.mark.parametrize("exit_name", ["next_change", "clean_stop"])
def test_wrong_page_is_found_without_memory_pressure_and_leaves_its_quarantine(
    cluster, create_database, start_compute, exit_name
):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql("CREATE TABLE account (note text)")
    compute.stop()  # The hook must affect no written page of a catalog.
    compute = start_compute(autovacuum="off")
    insert = "INSERT INTO account SELECT repeat('x', 1000) FROM generate_series(1, {})"
    compute.run_sql(insert.format(1), "SELECT FROM account FOR UPDATE")
    cluster.activate_hook("defect.replay.write_wrong_byte")
    compute.run_sql(insert.format(2000), "CHECKPOINT")
    wait_until(
        lambda: "evidence=written_page" in str(list_findings(cluster)), "a page is quarantined"
    )
    assert compute.read_metric("evicted_pages_total") == 0
    if exit_name == "clean_stop":
        compute.stop()
    else:
        # One row of each page, because the hook would also damage a record after the page's image.
        explain = (
            "EXPLAIN (ANALYZE, WAL, FORMAT JSON) "
            "SELECT FROM account WHERE (ctid::text::point)[1] = 1 FOR UPDATE"
        )
        wait_until(
            lambda: compute.run_sql("CHECKPOINT", explain)[0][0][0]["Plan"]["WAL FPI"] >= 2000 / 7,
            "each page has an image",
        )
        compute.kill()
    cluster.deactivate_hook("defect.replay.write_wrong_byte")
    assert start_compute().run_sql("SELECT DISTINCT note FROM account") == [("x" * 1000,)]
