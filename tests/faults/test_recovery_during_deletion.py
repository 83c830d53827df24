"""etcd is lost after a deletion has stopped the log, and before it is in the backup."""

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.open_bugs import check_promise, open_bug


def lose_etcd_during_deletion(cluster):
    moved_directory = (cluster.directory / "objects").rename(cluster.directory / "moved")
    assert cluster.run("database", "delete", "db", "--force", check=False).returncode == 1
    lose_etcd(cluster)
    moved_directory.rename(cluster.directory / "objects")


@open_bug("bug-unacknowledged-changes-need-operator-after-recovery")
def test_unacknowledged_deletion_takes_effect_completely_or_not_at_all(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    lose_etcd_during_deletion(cluster)
    for database in cluster.run_json("metadata", "recover")["databases"]:
        check_promise("too few copies of its log" not in database["warning"], database["warning"])


def test_unacknowledged_deletion_is_reported_and_can_be_repeated(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    other_wal = create_loaded_database(cluster, "other")
    lose_etcd_during_deletion(cluster)

    databases = cluster.run_json("metadata", "recover")["databases"]
    assert "too few copies of its log" in databases[0]["warning"]
    assert_pages_match(cluster, "other", other_wal)
    cluster.run("database", "delete", "db", "--force")
    assert_pages_match(cluster, "db", create_loaded_database(cluster, "db"))
