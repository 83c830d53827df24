"""A log server does not use etcd without the file that would reveal a rollback of it."""

from pathlib import Path

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    flip_last_bit,
)
from tests.support.cluster import wait_until


def test_damaged_position_stops_the_server_until_the_file_is_removed(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    node = cluster.get_node(cluster.show_database("db")["log"]["leader"])
    cluster.kill_node(node.name)
    path = min(Path(node.data_directory).glob("worker-*/etcd-position"))
    flip_last_bit(path)

    cluster.run("cluster", "start-node", node.name, check=False)
    wait_until(lambda: not cluster.get_node(node.name).pid, "the log server has exited", 20)
    assert f"remove the file etcd-position from {path.parent}" in Path(node.log_file).read_text()
    append_pages(cluster, "db", wal)

    path.unlink()
    cluster.start_node(node.name)
    cluster.run("node", "wait", node.name)
    assert_pages_match(cluster, "db", wal)
