"""`metadata recover --force` continues from a copy of the store that predates a recovery."""

import shutil
import subprocess

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    make_recovery_arguments,
    open_client,
    read_command_lines,
    recover_without_controller,
)
from tests.faults.test_recovery_sources import lose_etcd, wait_for_retention
from tests.support.cluster import wait_until


@pytest.mark.parametrize(
    "has_earlier_recovery",
    [False, True],
)
def test_recovery_continues_from_an_older_copy(start_cluster, load_database, has_earlier_recovery):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    load_database(cluster)
    cluster.stop()
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    if has_earlier_recovery:
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
    else:
        cluster.start()
    cluster.verify_database("db")

    cluster.stop()
    shutil.rmtree(cluster.directory / "objects")
    copy_directory.rename(cluster.directory / "objects")
    cluster.run("metadata", "recover", "--force", "--timeout=30")
    cluster.verify_database("db")


def test_log_server_names_the_generation_that_the_copy_lacks(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    cluster.run("metadata", "recover")
    append_pages(cluster, "db", wal)
    leader_name = cluster.show_database("db")["log"]["leader"]
    command_lines = read_command_lines(cluster)
    lose_etcd(cluster)
    shutil.rmtree(cluster.directory / "objects")
    copy_directory.rename(cluster.directory / "objects")

    cluster.start_node("etcd-1")
    cluster.run(*make_recovery_arguments(cluster), "--timeout=0", check=False)
    result = subprocess.run(
        command_lines[leader_name], capture_output=True, timeout=60, check=False
    )
    assert b"metadata recover --min-generation=2" in result.stderr
    lose_etcd(cluster)
    report = recover_without_controller(cluster, command_lines, "--min-generation=5")
    assert report["generation"] == 5
    cluster.start()
    assert_pages_match(cluster, "db", wal)


def test_copy_whose_log_is_released_is_refused(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.3")
    wal = create_loaded_database(cluster, "db", "--retention=0")
    lose_etcd(cluster)
    store_directory = cluster.directory / "objects"
    copy_directory = shutil.copytree(store_directory, cluster.directory / "copy")
    cluster.run("metadata", "recover")
    (lease,) = cluster.run_json("database", "retention", "db")["leases"]
    cluster.run("database", "release-lease", "db", f"--lsn={lease['lsn']}", "--holder=recovery")

    def is_log_released():
        append_pages(cluster, "db", wal, chunk_count=20)
        wait_for_retention(cluster, wal)
        with open_client(cluster) as client:
            return client.open_database("db").get_log_status().first_index > 10

    wait_until(is_log_released, "the log is released", 120)
    cluster.kill_all_nodes()
    current_directory = store_directory.rename(cluster.directory / "current")
    copy_directory.rename(store_directory)
    errors = cluster.run("metadata", "recover", "--force", check=False).stderr.decode()
    assert "outdated" in errors and "etcd is left unchanged" in errors, errors
    shutil.rmtree(store_directory)
    current_directory.rename(store_directory)
    cluster.start()
    assert_pages_match(cluster, "db", wal)
