"""A cluster of release 0.2.1 whose closed shards have not checked the evidence in their log."""

from tests.compatibility.test_archive_recovery import extract_fixture
from tests.faults.test_quarantine import AlteredDatabase, source, split_first_shard
from tests.support.cluster import Cluster, wait_until

__all__ = ["source"]


def test_sealed_shard_refuses_a_contradicted_page(source, tmp_path):
    extract_fixture("0.2.1", tmp_path)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start("--shard-server-options=idle-timeout=1")
        assert cluster.run_json("node", "list")["active_version"] == 8
        database = AlteredDatabase(source, cluster)
        lsn = database.append_altered_record()
        split_first_shard(database)
        database.append_wal()
        # A child that is still moving at the kill would open at the restart, and check its log.
        wait_until(
            lambda: cluster.sum_metric("pagestore_shard_open_replicas") == 0,
            "all shards are closed",
        )
        shard_server_names = [node.name for node in cluster.list_nodes("shard-server")]
        cluster.kill_node(*shard_server_names)
        database.append_evidence()
        cluster.start()
        assert database.read_page_state(lsn) == "quarantined"
