"""`metadata recover --force` keeps a current etcd that has a database's only usable metadata."""

import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
    list_backups,
)
from tests.faults.test_recovery_sources import recover_databases, wait_for_retention
from tests.support.cluster import wait_until


@pytest.mark.parametrize("damage", ["flipped_bit", "outdated"])
def test_unusable_database_backup_leaves_etcd_unchanged(start_cluster, damage):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.3")
    wal = create_loaded_database(cluster, "db", "--retention=0")
    wait_for_retention(cluster, wal)
    cluster.kill_all_nodes()
    if damage == "flipped_bit":
        for path in list_backups(cluster, "databases/1"):
            flip_last_bit(path)
    else:
        backup_directory = cluster.directory / "objects/metadata/databases/1"
        outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
        layer_paths = list(cluster.directory.glob("objects/databases/1/shards/*.layer"))
        cluster.start()

        def are_layers_replaced():
            append_pages(cluster, "db", wal)
            wait_for_retention(cluster, wal)
            return not any(path.exists() for path in layer_paths)

        wait_until(are_layers_replaced, "the first layers are collected", 180)
        cluster.kill_all_nodes()
        shutil.rmtree(backup_directory)
        outdated_directory.rename(backup_directory)

    result = cluster.run("metadata", "recover", "--force", check=False)
    assert b"etcd is left unchanged" in result.stderr, result
    cluster.start()
    cluster.run("scrub", "--rate-mib=200")
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Waits for a backup.
    assert recover_databases(cluster, "--force")[1]["warning"] == ""
    assert_pages_match(cluster, "db", wal)
