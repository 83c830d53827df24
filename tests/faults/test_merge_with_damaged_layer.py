"""A merge that is the first to read a damaged block causes its repair."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, append_pages, assert_pages_match
from tests.support.cluster import wait_until
from tests.support.stored_objects import flip_bit, list_objects, run_scrub
from tests.support.wal_generator import WalGenerator


@pytest.mark.parametrize("runs_scrub", [False, True])
def test_merge_succeeds_with_a_repairable_layer(start_cluster, runs_scrub):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1")
    wal = WalGenerator()
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    cluster.run("shard", "migrate", "db", "--shard=1")  # Causes a flush.
    wait_until(lambda: list_objects(cluster, "manifest"), "a manifest is stored")
    assert_pages_match(cluster, "db", wal)

    for path in list_objects(cluster, "layer"):
        flip_bit(path, 9000)
    if runs_scrub:
        assert run_scrub(cluster)["unrepaired_count"] == 0
    cluster.run("shard", "merge", "db", "--shard=1", "--with=2")
    assert cluster.sum_metric("pagestore_integrity_findings_total") > 0
    assert_pages_match(cluster, "db", wal)
