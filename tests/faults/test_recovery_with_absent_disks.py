"""`metadata recover` while the disks of a log that has moved since its backup are not mounted."""

import contextlib
import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    create_loaded_database,
    list_backups,
)
from tests.support.cluster import wait_until
from tests.support.wal_generator import count_wrong_pages


def has_saved_members(cluster, member_names):
    with contextlib.suppress(FileNotFoundError):  # The backup has been replaced.
        contents = [path.read_bytes() for path in list_backups(cluster, "databases/1")]
        return contents and all(
            name.encode() in content for name in member_names for content in contents
        )
    return False


def recover_without_disks(
    start_cluster, has_outdated_copy, starts_before_recovery, loses_backup=False
):
    """Returns the cluster, whose disks have returned, and the WAL of its database."""
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    former_directory = cluster.directory / "data/log-2"
    cluster.kill_all_nodes()
    first_backups = {path: path.read_bytes() for path in list_backups(cluster, "databases/1")}
    outdated_directory = shutil.copytree(former_directory, cluster.directory / "outdated")
    cluster.start("--log-servers=5")
    for name in ("log-2", "log-3"):
        cluster.run("node", "drain", name)
    member_names = cluster.show_database("db")["log"]["members"]
    if starts_before_recovery:
        wait_until(lambda: has_saved_members(cluster, member_names), "the backup has the members")

    cluster.kill_all_nodes()
    for name in member_names:
        (cluster.directory / "data" / name).rename(cluster.directory / f"{name}.unmounted")
    if starts_before_recovery:
        cluster.start()
        cluster.run("node", "undrain", "shard-1")  # Waits for a backup of the cluster.
        cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    if loses_backup:  # Stands for a stop before the backup of the new members.
        for path in list_backups(cluster, "databases/1"):
            path.unlink()
        for path, content in first_backups.items():
            path.write_bytes(content)
    if has_outdated_copy:
        shutil.rmtree(former_directory)
        outdated_directory.rename(former_directory)
    recovery = cluster.start_command("metadata", "recover")
    is_waiting = any("the members of its log are unknown" in line for line in recovery.stderr)
    if is_waiting:
        recovery.kill()
    assert recovery.wait(60) == 0 or is_waiting
    assert is_waiting or starts_before_recovery

    cluster.kill_all_nodes()
    for name in member_names:
        cluster.erase_disk(name)
        (cluster.directory / f"{name}.unmounted").rename(cluster.directory / "data" / name)
    if is_waiting:
        cluster.run("metadata", "recover")
    else:
        cluster.start()
    return cluster, wal


@pytest.mark.parametrize("starts_before_recovery", [False, True])
@pytest.mark.parametrize("has_outdated_copy", [False, True])
def test_log_resumes_when_its_disks_return(
    start_cluster, has_outdated_copy, starts_before_recovery
):
    cluster, wal = recover_without_disks(start_cluster, has_outdated_copy, starts_before_recovery)
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("has_outdated_copy", [False, True])
def test_returning_disks_keep_a_log_whose_move_has_no_backup(
    start_cluster, create_client, has_outdated_copy
):
    cluster, wal = recover_without_disks(start_cluster, has_outdated_copy, True, loses_backup=True)
    database = create_client(cluster, 8).open_database("db")
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
