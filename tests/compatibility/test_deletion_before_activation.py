"""The deletion of a parent in an upgraded cluster whose active version is still 7."""

from tests.compatibility.test_archive_recovery import extract_fixture
from tests.faults.recovering import append_pages, assert_pages_match, create_loaded_database
from tests.support.cluster import Cluster

PREPARATION_HOOK = "hold.deletion.prepared"


def test_delayed_deletion_spares_a_new_writer(tmp_path):
    extract_fixture("0.2.1", tmp_path)
    with Cluster(tmp_path / "cluster", has_hooks=True) as cluster:
        cluster.start()
        assert cluster.run_json("node", "list")["active_version"] == 7
        wal = create_loaded_database(cluster, "parent")
        cluster.run("database", "branch", "copy", "--from=parent")
        with cluster.hold_at_hook(PREPARATION_HOOK):
            deletion = cluster.start_command("database", "delete", "parent")
            cluster.wait_for_hook(PREPARATION_HOOK)
            append_pages(cluster, "parent", wal)
        assert deletion.wait() == 1
        assert_pages_match(cluster, "parent", wal)
