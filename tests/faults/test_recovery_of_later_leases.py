"""`metadata recover` keeps the leases and the retention that only a lost backup had."""

import shutil

import pytest
from pagestore import format_lsn

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
)
from tests.faults.test_recovery_sources import lose_etcd

WINDOW_SECONDS = 30 * 86400


def change_retention_and_lose_etcd(start_cluster, backup_state):
    """Returns the cluster and the WAL, whose end is the only LSN that is still leased."""
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    released_option = f"--lsn={format_lsn(wal.end_lsn)}"
    cluster.run("database", "lease", "db", released_option, "--duration=86400")
    append_pages(cluster, "db", wal)
    backup_directory = cluster.directory / "objects/metadata/databases/1"
    cluster.kill_node("controller-1")
    outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
    cluster.start()
    cluster.run("database", "set-retention", "db", f"--retention={WINDOW_SECONDS}")
    cluster.run("database", "release-lease", "db", released_option)
    cluster.run("database", "lease", "db", f"--lsn={format_lsn(wal.end_lsn)}", "--duration=86400")
    lose_etcd(cluster)
    if backup_state != "current":
        shutil.rmtree(backup_directory)
    if backup_state == "outdated":
        outdated_directory.rename(backup_directory)
    return cluster, wal


def assert_changes_are_recovered(cluster, wal, *options):
    (database,) = cluster.run_json("metadata", "recover", *options)["databases"]
    retention = cluster.run_json("database", "retention", database["name"])
    lsns = [lease["lsn"] for lease in retention["leases"] if lease["holder"] != "recovery"]
    assert lsns == [format_lsn(wal.end_lsn)]
    assert retention["retention_seconds"] == WINDOW_SECONDS
    assert_pages_match(cluster, database["name"], wal)


def damage_record_copy(cluster):
    (path,) = cluster.directory.glob("objects/databases/1/record/*")
    flip_last_bit(path)
    return path


@pytest.mark.parametrize("backup_state", ["outdated", "missing"])
def test_changes_survive_the_loss_of_their_backup(start_cluster, backup_state):
    cluster, wal = change_retention_and_lose_etcd(start_cluster, backup_state)
    assert_changes_are_recovered(cluster, wal, *["--adopt=1=db"] * (backup_state == "missing"))


def test_current_backup_needs_no_readable_record_copy(start_cluster):
    cluster, wal = change_retention_and_lose_etcd(start_cluster, "current")
    damage_record_copy(cluster)
    assert_changes_are_recovered(cluster, wal)


def test_outdated_backup_is_refused_until_a_damaged_record_copy_is_removed(start_cluster):
    cluster, wal = change_retention_and_lose_etcd(start_cluster, "outdated")
    path = damage_record_copy(cluster)
    result = cluster.run("metadata", "recover", check=False)
    assert result.returncode != 0 and f"record/{path.name}".encode() in result.stderr
    path.unlink()
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_recovery_does_not_shorten_a_lease_that_was_just_extended(start_cluster):
    def get_expiry_time():
        leases = cluster.run_json("database", "retention", "db")["leases"]
        (lease,) = (lease for lease in leases if lease["holder"] != "recovery")
        return lease["expiry_unix_time_ms"]

    cluster = start_cluster(*SMALL_CLUSTER)
    lsn_option = f"--lsn={format_lsn(create_loaded_database(cluster, 'db').end_lsn)}"
    cluster.run("database", "lease", "db", lsn_option, "--duration=86400")
    first_expiry_time = get_expiry_time()
    while (expiry_time := get_expiry_time()) == first_expiry_time:
        cluster.run("database", "lease", "db", lsn_option, "--duration=86400")
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert get_expiry_time() >= expiry_time
