"""An outdated backup of a database whose leases and retention release 0.2.0 has changed."""

import shutil

from pagestore import format_lsn

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.faults.test_recovery_of_later_leases import WINDOW_SECONDS, assert_changes_are_recovered
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until


def test_controller_stores_the_missing_record_copy_by_itself(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.5")
    wal = create_loaded_database(cluster, "db")
    backup_directory = cluster.directory / "objects/metadata/databases/1"
    copy_directory = cluster.directory / "objects/databases/1/record"
    cluster.kill_node("controller-1")
    outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
    cluster.start()
    cluster.run("database", "set-retention", "db", f"--retention={WINDOW_SECONDS}")
    cluster.run("database", "lease", "db", f"--lsn={format_lsn(wal.end_lsn)}", "--duration=86400")
    cluster.kill_all_nodes()
    shutil.rmtree(copy_directory)  # Release 0.2.0 writes none.

    cluster.start()
    wait_until(lambda: list(copy_directory.glob("0*")), "the record copy is stored")
    lose_etcd(cluster)
    shutil.rmtree(backup_directory)
    outdated_directory.rename(backup_directory)
    assert_changes_are_recovered(cluster, wal)
