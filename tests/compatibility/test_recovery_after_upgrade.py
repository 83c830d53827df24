"""A recovery of etcd in the cluster of an earlier release."""

from tests.compatibility.test_archive_recovery import extract_fixture
from tests.faults.recovering import create_loaded_database
from tests.faults.test_controller_versions_after_recovery import list_controller_names
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import Cluster, wait_until


def test_stopped_controller_is_known_after_a_recovery(tmp_path):
    extract_fixture("0.3.0", tmp_path)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        assert cluster.run_json("node", "list")["active_version"] == 8
        standby = cluster.start_extra_node(cluster.get_node("controller-1"), "standby")
        wait_until(lambda: "standby" in list_controller_names(cluster), "it has registered")
        standby.kill()
        standby.wait()
        create_loaded_database(cluster, "other")  # Waits for a backup of the cluster.
        assert "standby" in list_controller_names(cluster)
        lose_etcd(cluster)
        cluster.run("metadata", "recover")
        assert "standby" in list_controller_names(cluster)
