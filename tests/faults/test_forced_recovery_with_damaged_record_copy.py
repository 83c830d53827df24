"""`metadata recover --force` keeps an etcd that has the only usable retention window."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database, flip_last_bit


@pytest.mark.parametrize("is_damaged", [False, True])
def test_retention_window_survives(start_cluster, is_damaged):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    backup_directory = cluster.directory / "objects/metadata/databases/1"
    outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
    cluster.run("database", "set-retention", "db", "--retention=999999")
    cluster.kill_all_nodes()
    shutil.rmtree(backup_directory)
    outdated_directory.rename(backup_directory)
    if is_damaged:
        for path in cluster.directory.glob("objects/databases/1/record/*"):
            flip_last_bit(path)

    result = cluster.run("metadata", "recover", "--force", check=False)
    errors = result.stderr.decode()
    assert result.returncode == 0 or "etcd is left unchanged" in errors, errors
    cluster.start()
    assert cluster.run_json("database", "retention", "db")["retention_seconds"] == 999999
