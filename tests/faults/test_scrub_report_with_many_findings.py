"""After a restart, one database's quarantines fill a worker's list of 1,024 findings."""

import json

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_reporting import GAUGE_NAME
from tests.support.altered_wal import ROW_TEXT
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["create_database", "source"]

MAX_FINDING_COUNT = 1024


@open_bug("bug-scrub-report-omits-quarantine")
def test_report_lists_more_than_1024_quarantines(create_database, source):
    def wait_for_quarantines():
        wait_until(
            lambda: cluster.sum_metric(GAUGE_NAME) > MAX_FINDING_COUNT,
            f"{GAUGE_NAME} exceeds {MAX_FINDING_COUNT}",
        )

    database = create_database()
    cluster = database.cluster
    # Each row has its own page. A WAL page header divides ROW_TEXT in a few of them.
    source.run_sql(f"""
        CREATE TABLE account (note text) WITH (fillfactor = 10, autovacuum_enabled = off);
        INSERT INTO account SELECT '{ROW_TEXT}' || repeat('x', 450) FROM generate_series(1, 1200)
    """)
    database.alter_logged_rows()
    database.append_evidence()
    wait_for_quarantines()
    cluster.restart_node("shard-1")
    wait_for_quarantines()
    result = cluster.run("--json", "scrub", "db", "--report-only", check=False)
    finding_count = len(json.loads(result.stdout)["findings"])
    check_promise(finding_count > MAX_FINDING_COUNT, f"the report has {finding_count=}")
