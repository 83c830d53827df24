"""The gauge, the API and `scrub` report a quarantine for as long as it exists."""

import pytest

from tests.faults.test_quarantine import (
    advance_retention,
    create_database,
    source,
    wait_for_publication,
)
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]

GAUGE_NAME = "pagestore_storage_quarantine_entries"


@pytest.fixture
def database(create_database):
    database = create_database("--controller-options=collection-interval=0.5")
    lsn = database.append_altered_record()
    database.append_evidence()
    database.wait_for_quarantine(lsn)
    wait_for_publication(database.cluster, lsn)  # The rebuild of a failed key starts with a flush.
    return database


def test_quarantine_is_reported_after_a_restart_without_a_read(database):
    cluster = database.cluster
    cluster.restart_node("shard-1")
    wait_until(lambda: cluster.sum_metric(GAUGE_NAME) == 1, f"{GAUGE_NAME} is 1")
    assert HttpClient.connect(cluster).call("GET", "/v1/quarantine")["entry_count"] == 1
    result = cluster.run("scrub", "db", "--report-only", check=False)
    assert b"1 findings, 0 repaired" in result.stdout
    assert result.returncode == 1


@pytest.mark.parametrize("remedy", ["deletion", "vacuum_full", "vacuum_full_and_restart"])
def test_scrub_succeeds_after_the_quarantine_has_ended(database, source, remedy):
    cluster = database.cluster
    assert cluster.run("scrub", "--rate-mib=1000", check=False).returncode == 1
    if remedy == "deletion":
        cluster.run("database", "delete", "db")
    else:
        source.run_sql("VACUUM FULL account")
        advance_retention(database, database.append_wal())
    if remedy == "vacuum_full_and_restart":
        cluster.restart_node("shard-1")
        cluster.run("node", "wait", "shard-1")

    def is_cleared():
        result = cluster.run("scrub", "--rate-mib=1000", check=False)
        return (result.returncode, cluster.sum_metric(GAUGE_NAME)) == (0, 0)

    wait_until(is_cleared, f"scrub succeeds and {GAUGE_NAME} is 0")
