"""A scrub report without a database has the error of each worker's last pass."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_scrub import inject_open_error
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.stored_objects import list_objects, parse_object_id


@pytest.mark.parametrize("has_full_pass", [False, True])
def test_report_has_the_error_of_the_last_pass(start_cluster, has_full_pass):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    assert_pages_match(cluster, "db", wal)
    flush_shard(cluster, wal.end_lsn)
    if has_full_pass:
        cluster.run("scrub")  # Replaces the wait for the periodic pass.
    api = HttpClient.connect(cluster)

    def has_worker_with(field_name):
        return any(worker[field_name] for worker in api.call("GET", "/v1/scrub")["workers"])

    with inject_open_error(cluster, max(list_objects(cluster, "layer"), key=parse_object_id)):
        api.call("POST", "/v1/scrub", {"database": "db"})
        wait_until(lambda: not has_worker_with("is_running"), "the passes have finished")
    assert cluster.run("scrub", "db", "--report-only", check=False).returncode == 1
    check_promise(has_worker_with("error"), "the last pass has skipped a layer without an error")
