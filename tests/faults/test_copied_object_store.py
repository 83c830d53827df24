"""A move of the object store after which one node still uses the other copy."""

import shutil
from pathlib import Path

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
)


def copy_object_store(cluster):
    cluster.stop()
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    cluster.start()
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Waits for a backup.
    return copy_directory


def assert_stray_node_exits(cluster, process):
    assert process.wait(60) == 1
    assert "outdated copy" in (cluster.directory / "logs/stray.extra").read_text()


@pytest.mark.parametrize("damage_backup", [None, flip_last_bit, Path.unlink])
def test_server_on_the_other_copy_publishes_nothing(start_cluster, damage_backup):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db", "--stripe-size=4")
    copy_directory = copy_object_store(cluster)
    for path in copy_directory.glob("metadata/cluster/0*") if damage_backup else []:
        damage_backup(path)
    copied_paths = set(copy_directory.rglob("*"))
    process = cluster.start_extra_node(
        cluster.get_node("shard-1"), "stray", f"--object-store={copy_directory}"
    )
    cluster.kill_node("shard-1", "shard-2")
    append_pages(cluster, "db", wal)
    assert_stray_node_exits(cluster, process)
    assert set(copy_directory.rglob("*")) == copied_paths
    cluster.start()
    assert_pages_match(cluster, "db", wal)


def test_server_exits_if_its_copy_was_still_current_at_its_start(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    cluster.stop()
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    shutil.rmtree(copy_directory / "metadata/cluster")
    copied_paths = set(copy_directory.rglob("*"))
    for name in ("etcd-1", "shard-1"):
        cluster.run("cluster", "start-node", name)
    process = cluster.start_extra_node(
        cluster.get_node("shard-1"), "stray", f"--object-store={copy_directory}"
    )
    cluster.start()
    assert_stray_node_exits(cluster, process)
    assert set(copy_directory.rglob("*")) == copied_paths


def test_controller_on_the_other_copy_exits_when_it_takes_over(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    option = f"--object-store={copy_object_store(cluster)}"
    process = cluster.start_extra_node(cluster.get_node("controller-1"), "stray", option)
    cluster.kill_node("controller-1")
    assert_stray_node_exits(cluster, process)
