"""A mistyped S3 location does not become a local directory."""

import pytest

from tests.support.cluster import Cluster, wait_until

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256")


@pytest.mark.parametrize(
    "location",
    [
        "127.0.0.1:13598/pages",
        "localhost/pages",
        "http:/127.0.0.1:13598/pages",
        "http//127.0.0.1:13598/pages",
        "//proc/self/cwd/pages",  # Like //HOST/BUCKET, but as a path it stays within tmp_path.
        "key:test-secret@127.0.0.1:13598/pages",
        "${BUCKET_URL}",
        "./$BUCKET",
        "http://127.0.0.1:13598/pages//prefix",
        "http://127.0.0.1:13598/pages/a/../b",
    ],
)
def test_cluster_up_refuses_ambiguous_location(network, tmp_path, monkeypatch, location):
    monkeypatch.chdir(tmp_path)
    cluster = Cluster(tmp_path / "cluster")
    result = cluster.run("cluster", "up", *SIZE_OPTIONS, f"--object-store={location}", check=False)
    if result.returncode == 0:
        cluster.stop()
    assert result.returncode == 2
    assert b"test-secret" not in result.stderr
    assert list(tmp_path.iterdir()) == []


def test_existing_store_opens_by_its_relative_path(start_cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster(*SIZE_OPTIONS, "--object-store=./objects")
    cluster.run("database", "create", "db", "--shards=1")
    cluster.stop()
    cluster.start("--object-store=objects")
    cluster.start_extra_node(cluster.get_node("shard-1"), "extra", "--object-store=objects")

    def list_node_names():
        return [node["name"] for node in cluster.run_json("node", "list")["nodes"]]

    wait_until(lambda: "extra" in list_node_names(), "the node has joined")
