"""A rollback of etcd that no node notices grants a shard's writer term again."""

import shutil

from tests.faults.recovering import append_pages, assert_pages_match
from tests.faults.test_metadata_loss import replace_etcd
from tests.faults.test_recovery_sources import lose_etcd
from tests.faults.test_recovery_with_damage import request_flush
from tests.support.stored_objects import list_objects, parse_object_id
from tests.support.wal_generator import WalGenerator


def test_second_holder_of_a_term_overwrites_no_layer(start_cluster):
    def append_and_flush():
        append_pages(cluster, "db", wal)
        assert_pages_match(cluster, "db", wal)
        request_flush(cluster)

    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=1",
        "--workers=1",
        "--controller-options=collection-interval=3600",
    )
    cluster.run("database", "create", "db", "--shards=1")
    wal = WalGenerator()
    cluster.kill_node("controller-1", "etcd-1")  # The snapshot lacks only the shard's transactions.
    snapshot_directory = cluster.directory / "snapshot"
    shutil.copytree(cluster.get_node("etcd-1").data_directory, snapshot_directory)
    cluster.start_node("etcd-1")
    append_and_flush()
    layers = {path: path.read_bytes() for path in list_objects(cluster, "layer")}
    assert layers
    cluster.erase_disk("shard-1")
    replace_etcd(cluster, snapshot_directory)
    cluster.start()
    append_and_flush()

    assert {parse_object_id(path)[1] for path in list_objects(cluster, "layer")} == {1}
    assert [path for path, content in layers.items() if path.read_bytes() != content] == []
    lose_etcd(cluster)
    cluster.erase_disk("shard-1")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)
