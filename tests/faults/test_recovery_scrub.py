"""Checks of stored layers after `metadata recover`, with a further fault."""

import contextlib
import json

import pytest

from tests.faults.recovering import SMALL_CLUSTER, keep_database_backup
from tests.faults.test_recovery_with_damage import recover_metadata
from tests.faults.test_unnoticed_damage import LayeredDatabase
from tests.support.open_bugs import check_promise
from tests.support.stored_objects import flip_bit, list_objects, run_scrub


@pytest.fixture
def database(start_cluster):
    """A pass at scrub-rate-mib=1 reaches young_layer after about 16 s."""
    options = (
        "--memory-mib=256",
        "--log-server-options=memory-mib=128",
        "--shard-server-options=scrub-rate-mib=1",
    )
    return LayeredDatabase(start_cluster(*SMALL_CLUSTER, *options))


def create_empty_databases(cluster, database_count):
    for index in range(database_count):
        cluster.run("database", "create", f"empty{index}", "--shards=2")


def recover_with_damaged_layer(database):
    """Recovers to a manifest that precedes a repair of young_layer."""
    cluster = database.cluster
    saved_paths = list_objects(cluster, "manifest")
    flip_bit(database.young_layer, 100_000)
    with keep_database_backup(cluster):
        assert [finding["repaired_from"] for finding in run_scrub(cluster)["findings"]] == ["log"]
    for path in list_objects(cluster, "manifest") - saved_paths:
        path.unlink()
    recover_metadata(cluster)


def release_recovery_lease(cluster):
    """Replaces the wait for the lease's expiry."""
    (lease,) = cluster.run_json("database", "retention", "db")["leases"]
    cluster.run("database", "release-lease", "db", f"--lsn={lease['lsn']}", "--holder=recovery")


@contextlib.contextmanager
def inject_open_error(cluster, path):
    """Makes open() of path fail with ELOOP, which the directory store treats as an outage."""
    saved_path = path.rename(cluster.directory / "saved_object")
    path.symlink_to(path)
    yield
    saved_path.replace(path)


def has_skipped_object(cluster, path):
    return any(
        "scrub_incomplete" in line and path.name in line
        for log_file in cluster.directory.glob("logs/shard-*.log")
        for line in log_file.read_text().splitlines()
    )


def list_findings(cluster):
    report = cluster.run("--json", "scrub", "--report-only", check=False)
    return json.loads(report.stdout)["findings"]


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_undone_repair_is_repeated_before_the_release(database, restarts_controller):
    recover_with_damaged_layer(database)
    release_recovery_lease(database.cluster)
    if restarts_controller:
        database.cluster.restart_node("controller-1")
    database.release_log()
    check_promise(database.can_read_pages(database.wal.pages), "a repaired page is lost")


@pytest.mark.parametrize("database_count", [0, 30])
def test_scrub_command_reports_skipped_data(database, database_count):
    cluster = database.cluster
    create_empty_databases(cluster, database_count)
    cluster.kill_all_nodes()
    recover_metadata(cluster)
    with inject_open_error(cluster, database.young_layer):
        result = cluster.run("scrub", "--rate-mib=8", check=False)
    assert has_skipped_object(cluster, database.young_layer)
    check_promise(result.returncode == 1, "scrub has skipped a layer and reports success")
