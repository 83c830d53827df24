"""The store is a copy from before a merge that the journals have."""

import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
)
from tests.faults.test_recovery_outcomes import archive_logs
from tests.support.wal_generator import WalGenerator

RECOVERY_ARGUMENTS = ("metadata", "recover", "--force")


def create_branch(cluster):
    """Returns the stream of "db", a branch with four shards."""
    cluster.run("database", "create", "parent", "--shards=4", "--stripe-size=4")
    wal = WalGenerator()
    append_pages(cluster, "parent", wal, chunk_count=2)
    cluster.run("database", "branch", "db", "--from=parent")
    archive_logs(cluster, "parent")
    return wal


def merge_after_copy(cluster, has_later_entry):
    """Leaves the cluster stopped, with the copy as its store."""
    store_directory, copy_directory = cluster.directory / "objects", cluster.directory / "copy"
    cluster.stop()
    shutil.copytree(store_directory, copy_directory)
    cluster.start()
    cluster.run("shard", "merge", "db", "--shard=1", "--with=2")
    if has_later_entry:
        cluster.run("shard", "split", "db", "--shard=4")
    cluster.stop()
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)


def test_successor_of_a_merged_branch_has_the_inherited_pages(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_branch(cluster)
    merge_after_copy(cluster, has_later_entry=True)
    for name in ("log-2", "log-3"):
        cluster.erase_disk(name)
    cluster.run(*RECOVERY_ARGUMENTS, "--from-archive")
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("has_later_entry", [False, True])
def test_merged_shard_without_layers_needs_the_archive(start_cluster, has_later_entry):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_branch(cluster)
    merge_after_copy(cluster, has_later_entry)
    result = cluster.run(*RECOVERY_ARGUMENTS, check=False)
    assert result.returncode == 1 and b"no layers of that shard" in result.stderr

    report = cluster.run_json(*RECOVERY_ARGUMENTS, "--from-archive")
    rows = {row["name"]: row for row in report["databases"]}
    assert "a shard without layers" in rows["db"]["warning"] and "parent-lost-1" not in rows
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    cluster.run(*RECOVERY_ARGUMENTS)
    assert_pages_match(cluster, "db", wal)
