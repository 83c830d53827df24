"""An outdated backup of a database whose leases and retention release 0.2.0 has changed."""

import shutil

from tests.faults.test_recovery_of_later_leases import (
    WINDOW_SECONDS,
    change_retention_and_lose_etcd,
)
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-recovery-from-outdated-backup")
def test_retention_window_survives_without_a_record_copy(start_cluster):
    cluster, _ = change_retention_and_lose_etcd(start_cluster, "outdated")
    shutil.rmtree(cluster.directory / "objects/databases/1/record")  # Release 0.2.0 writes none.
    cluster.run("metadata", "recover")
    retention = cluster.run_json("database", "retention", "db")
    check_promise(retention["retention_seconds"] == WINDOW_SECONDS, f"recovered {retention=}")
