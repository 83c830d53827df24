"""The backup of an unfinished deletion arrives after a recovery that had no readable backup."""

import shutil

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database, list_backups
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.open_bugs import check_promise, open_bug


def capture_deletion_backups(cluster):
    """Returns the backups that a deletion stores, by path, and reverts the cluster's files."""
    cluster.kill_all_nodes()
    for name in ("data", "objects"):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
    cluster.start()
    cluster.run("database", "delete", "db", "--force")
    cluster.kill_all_nodes()
    backups = {path: path.read_bytes() for path in list_backups(cluster, "databases/1")}
    for name in ("data", "objects"):
        shutil.rmtree(cluster.directory / name)
        (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
    return backups


@open_bug("bug-delayed-deletion-follows-recovery", is_race=True)
def test_second_recovery_keeps_the_recovered_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=3600")
    create_loaded_database(cluster, "db")
    deletion_backups = capture_deletion_backups(cluster)
    lose_etcd(cluster)
    for path in list_backups(cluster, "databases/1"):
        path.unlink()
    assert cluster.run_json("metadata", "recover")["databases"]
    lose_etcd(cluster)
    for path, content in deletion_backups.items():  # The upload of a resumed former controller.
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    report = cluster.run_json("metadata", "recover")
    check_promise(report["databases"], f"database_id=1 is deleted: {report=}")
