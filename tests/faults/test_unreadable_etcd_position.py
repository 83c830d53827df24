"""A log server replaces an unreadable etcd-position by the position of the cluster's backup."""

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
from tests.faults.test_recovery_sources import lose_etcd


def get_position_path(node):
    return Path(node.data_directory) / "worker-0/etcd-position"


def truncate_file(path):
    path.write_bytes(b"")


def make_file_unreadable(path):
    path.unlink()
    path.symlink_to(path)


@pytest.mark.parametrize("damage_file", [flip_last_bit, truncate_file, make_file_unreadable])
def test_server_with_a_damaged_position_rejoins_by_itself(start_cluster, damage_file):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    node = cluster.get_node(cluster.show_database("db")["log"]["leader"])
    cluster.kill_node(node.name)
    damage_file(get_position_path(node))
    append_pages(cluster, "db", wal)

    cluster.start_node(node.name)
    cluster.run("node", "wait", node.name)
    assert "etcd_position_replaced" in Path(node.log_file).read_text()
    cluster.kill_node(min({"log-1", "log-2"} - {node.name}))
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)


def test_recovery_needs_neither_the_position_nor_the_cluster_backup(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    flip_last_bit(get_position_path(cluster.get_node("log-1")))
    shutil.rmtree(cluster.directory / "objects/metadata/cluster")
    assert cluster.run_json("metadata", "recover")["databases"][0]["log_copy_count"] == 3
    assert_pages_match(cluster, "db", wal)
