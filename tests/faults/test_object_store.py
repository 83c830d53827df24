"""Nodes with an object store that is not the cluster's."""

from pathlib import Path

from tests.faults import actions
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until


def test_node_with_its_own_directory_does_not_join(start_small_cluster, tmp_path):
    cluster = start_small_cluster()
    process = cluster.start_extra_node(
        cluster.get_node("log-1"), "extra", f"--object-store={tmp_path}/objects"
    )
    assert process.wait(60) == 1
    log_text = (cluster.directory / "logs/extra.extra").read_text()
    assert "the object store is not this cluster's" in log_text
    assert "extra" not in {node["name"] for node in cluster.run_json("node", "list")["nodes"]}


def test_unmounted_directory_gets_no_data_and_fails_readiness(start_small_cluster, start_checker):
    cluster = start_small_cluster("--controller-options=collection-interval=0.5")
    checker = start_checker(cluster, flush_interval_ms=200, retention_seconds=1)
    client = HttpClient.connect(cluster, "log-1")

    def get_store_check():
        return client.send("GET", "/health/ready").parse_json()["checks"]["object_store"]

    mount_point, file_system = cluster.directory / "objects", cluster.directory / "unmounted"
    mount_point.rename(file_system)
    mount_point.mkdir()
    wait_until(lambda: "is not this cluster's" in get_store_check(), "readiness names the store")
    log_paths = [Path(node.log_file) for node in cluster.list_nodes("shard-server")]
    wait_until(
        lambda: any("object_store_refused" in path.read_text() for path in log_paths),
        "a shard server refuses an upload",
    )
    checker.wait_for_appends()
    # An upload that had started can have reached it, but has not been acknowledged.
    mount_point.rename(cluster.directory / "hidden")
    file_system.rename(mount_point)

    wait_until(lambda: get_store_check() == "ok", "the node is ready")
    checker.wait_for_progress()
    actions.erase_shard_caches(cluster)
    checker.assert_promises_kept()
