"""`scrub --report-only` lists an earlier process's quarantine while a requested pass runs."""

import time

import pytest

from tests.faults.test_quarantine_reporting import GAUGE_NAME, create_database, database, source
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise

__all__ = ["create_database", "database", "source"]


@pytest.mark.parametrize("is_pass_running", [False, True])
def test_report_lists_quarantine_after_a_restart(database, is_pass_running):
    cluster = database.cluster
    cluster.restart_node("shard-1")
    wait_until(lambda: cluster.sum_metric(GAUGE_NAME) == 1, f"{GAUGE_NAME} is 1")
    if is_pass_running:
        cluster.start_command("scrub", "--rate-mib=1")
        time.sleep(1)  # The report is the same before, during and after the pass.
    result = cluster.run("scrub", "db", "--report-only", check=False)
    check_promise(b"1 findings, 0 repaired" in result.stdout, result.stdout.decode())
