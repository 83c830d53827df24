"""etcd is lost after a deletion has stopped the log, and before it is in the backup."""

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_sources import lose_etcd


def test_unacknowledged_deletion_is_reported_and_can_be_repeated(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    other_wal = create_loaded_database(cluster, "other")
    moved_directory = (cluster.directory / "objects").rename(cluster.directory / "moved")
    assert cluster.run("database", "delete", "db", "--force", check=False).returncode == 1
    lose_etcd(cluster)
    moved_directory.rename(cluster.directory / "objects")

    databases = cluster.run_json("metadata", "recover")["databases"]
    assert "too few copies of its log" in databases[0]["warning"]
    assert_pages_match(cluster, "other", other_wal)
    cluster.run("database", "delete", "db", "--force")
    assert_pages_match(cluster, "db", create_loaded_database(cluster, "db"))
