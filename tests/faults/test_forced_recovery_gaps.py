"""`metadata recover --force` accepts an older copy of the store, and loses no database."""

import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.faults.test_recovery_sources import wait_for_retention
from tests.support.cluster import wait_until


@pytest.mark.parametrize("has_same_term", [False, True])
def test_older_copy_that_lacks_a_database_is_accepted(start_cluster, has_same_term):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    store_directory = cluster.directory / "objects"
    node_names = [node.name for node in cluster.list_nodes() if node.role != "etcd"]
    cluster.pause_node(*node_names)
    copy_directory = shutil.copytree(store_directory, cluster.directory / "copy")
    cluster.resume_node(*node_names)
    if not has_same_term:
        cluster.restart_node("controller-1")
    newer_wal = create_loaded_database(cluster, "newer")
    newer_id = cluster.show_database("newer")["id"]
    cluster.stop()
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)
    errors = cluster.run("cluster", "up", check=False).stderr
    assert b"continue from this copy with `metadata recover --force`" in errors

    result = cluster.run("metadata", "recover", "--force", check=False)
    assert f"--adopt {newer_id}=" in result.stderr.decode()
    cluster.run("metadata", "recover", "--force", f"--adopt={newer_id}=newer")
    assert_pages_match(cluster, "db", wal)
    assert_pages_match(cluster, "newer", newer_wal)


@pytest.mark.parametrize("is_outdated", [False, True])
def test_backup_from_before_a_log_release_loses_no_database(start_cluster, is_outdated):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.3")
    wal = create_loaded_database(cluster, "db", "--retention=3600")
    backup_directory = cluster.directory / "objects/metadata/databases/1"
    cluster.kill_node("controller-1")
    # The shard has not published yet, so this backup names no layer.
    outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
    cluster.start()

    def list_archive_objects():
        # Omits the temporary files of uploads, which disappear without a release.
        return list(cluster.directory.glob("objects/databases/1/log/*/0*"))

    append_pages(cluster, "db", wal, chunk_count=60)
    archive_path = min(wait_until(list_archive_objects, "the log is archived"))
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_for_retention(cluster, wal)
    wait_until(lambda: not archive_path.exists(), "the log is released")
    cluster.kill_all_nodes()
    if is_outdated:
        shutil.rmtree(backup_directory)
        shutil.copytree(outdated_directory, backup_directory)

    result = cluster.run("metadata", "recover", "--force", check=False)
    errors = result.stderr.decode()
    assert ("etcd is left unchanged" in errors) if is_outdated else result.returncode == 0, errors
    cluster.start()
    assert_pages_match(cluster, "db", wal)
    if is_outdated:
        # The scrub also replaces a backup that the running controller takes for stored.
        wait_for_retention(cluster, wal)
        cluster.pause_node("controller-1")
        shutil.rmtree(backup_directory)
        outdated_directory.rename(backup_directory)
        cluster.resume_node("controller-1")
        cluster.run("scrub", "--rate-mib=200")
        cluster.run("metadata", "recover", "--force")
        assert_pages_match(cluster, "db", wal)
