"""`metadata recover` can be run again after an attempt with a wrong --object-store."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, make_recovery_arguments


@pytest.mark.parametrize("first_store", ["own", "outdated_copy", "other_cluster"])
def test_recovery_succeeds_with_the_right_store(start_cluster, load_database, first_store):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    load_database(cluster)
    store_directory = cluster.directory / "objects"
    if first_store == "outdated_copy":
        cluster.stop()
        store_directory = shutil.copytree(store_directory, cluster.directory / "copy")
        cluster.start()
    elif first_store == "other_cluster":
        other = start_cluster(*SMALL_CLUSTER, "--plaintext")
        other.run("database", "create", "other", "--shards=1")
        other.stop()
        store_directory = other.directory / "objects"
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Waits for a backup.
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    arguments = [*make_recovery_arguments(cluster)[:-1], f"--object-store={store_directory}"]
    first_result = cluster.run(*arguments, "--timeout=0", check=False)
    assert b"waiting for the log servers" in first_result.stderr

    result = cluster.run("metadata", "recover", check=False)
    assert result.returncode == 0, result.stderr.decode()
    cluster.verify_database("db")
