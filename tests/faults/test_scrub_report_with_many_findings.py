"""`scrub` lists every quarantine entry, beyond a worker's 1,024 recent findings too."""

import json

import pytest

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_reporting import GAUGE_NAME
from tests.support.altered_wal import ROW_TEXT
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]

MAX_FINDING_COUNT = 1024


@pytest.mark.parametrize("shard_count, row_count", [(1, 1200), (4, 3000)])
def test_report_lists_more_than_1024_quarantines(create_database, source, shard_count, row_count):
    def list_finding_names(option):
        result = cluster.run("--json", "scrub", "db", option, check=False)
        assert result.returncode == 1
        return sorted(finding["name"] for finding in json.loads(result.stdout)["findings"])

    database = create_database(shard_count=shard_count)
    cluster = database.cluster
    # Each row has its own page. A WAL page header divides ROW_TEXT in a few of them.
    source.run_sql(f"""
        CREATE TABLE account (note text) WITH (fillfactor = 10, autovacuum_enabled = off);
        INSERT INTO account SELECT '{ROW_TEXT}' || repeat('x', 450)
            FROM generate_series(1, {row_count})
    """)
    database.alter_logged_rows()
    database.append_evidence()
    wait_until(lambda: cluster.sum_metric(GAUGE_NAME) > MAX_FINDING_COUNT, "many pages have failed")
    names = list_finding_names("--rate-mib=1000")
    assert len(names) == cluster.sum_metric(GAUGE_NAME) >= 0.98 * row_count
    cluster.restart_node("shard-1")
    wait_until(lambda: cluster.sum_metric(GAUGE_NAME) == len(names), "the entries are loaded")
    assert list_finding_names("--report-only") == names
