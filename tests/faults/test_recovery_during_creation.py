"""etcd is lost after a creation has started the log, and before it is in the backup."""

import contextlib

from pagestore import PagestoreError

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-unacknowledged-changes-need-operator-after-recovery")
def test_unacknowledged_creation_does_not_stop_a_recovery(start_cluster, create_client):
    def has_committed_entry():
        with contextlib.suppress(PagestoreError):
            database = create_client(cluster).open_database("db")
            return database.get_log_status().commit_position.index > 0
        return False

    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "other")
    moved_directory = (cluster.directory / "objects").rename(cluster.directory / "moved")
    creation = cluster.start_command("database", "create", "db", "--shards=1")
    wait_until(has_committed_entry, "the log has started")
    assert creation.poll() is None
    creation.kill()
    lose_etcd(cluster)
    moved_directory.rename(cluster.directory / "objects")

    result = cluster.run("metadata", "recover", check=False)
    check_promise(b"--adopt" not in result.stderr, result.stderr.decode())
    assert result.returncode == 0, result.stderr
    assert_pages_match(cluster, "other", wal)
