"""`metadata recover --force` keeps etcd if the loss of a backup has included the markers."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, append_pages, create_loaded_database, open_client
from tests.faults.test_recovery_sources import wait_for_retention
from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    "damage",
    [
        "outdated_backup",
        "outdated_metadata_prefix",
        "missing_backup_and_markers",
    ],
)
def test_unusable_backup_leaves_etcd_unchanged(start_cluster, damage):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.3")
    wal = create_loaded_database(cluster, "db", "--retention=0")
    wait_for_retention(cluster, wal)
    metadata_directory = cluster.directory / "objects/metadata"
    node_names = [node.name for node in cluster.list_nodes() if node.role != "etcd"]
    cluster.pause_node(*node_names)
    copy_directory = shutil.copytree(metadata_directory, cluster.directory / "copy")
    layer_paths = list(cluster.directory.glob("objects/databases/1/shards/*.layer"))
    cluster.resume_node(*node_names)

    def is_copy_outdated():
        append_pages(cluster, "db", wal, chunk_count=20)
        wait_for_retention(cluster, wal)
        with open_client(cluster) as client:
            is_released = client.open_database("db").get_log_status().first_index > 10
        return is_released and not any(path.exists() for path in layer_paths)

    wait_until(is_copy_outdated, "the first layers are collected and the log is released", 120)
    cluster.kill_all_nodes()
    if damage == "outdated_metadata_prefix":
        shutil.rmtree(metadata_directory)
        copy_directory.rename(metadata_directory)
    else:
        shutil.rmtree(metadata_directory / "databases")
        if damage == "outdated_backup":
            (copy_directory / "databases").rename(metadata_directory / "databases")
        else:
            shutil.rmtree(metadata_directory / "markers")

    errors = cluster.run("metadata", "recover", "--force", check=False).stderr.decode()
    assert "etcd is left unchanged" in errors, errors
