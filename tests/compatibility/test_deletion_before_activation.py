"""The deletion of a parent in an upgraded cluster whose active version is still 7."""

import pytest

from tests.compatibility.test_archive_recovery import extract_fixture
from tests.faults.recovering import append_pages, assert_pages_match, create_loaded_database
from tests.support.cluster import Cluster
from tests.support.open_bugs import check_promise, open_bug

PREPARATION_HOOK = "hold.deletion.prepared"


@pytest.mark.parametrize(
    "has_database_token",
    [False, pytest.param(True, marks=open_bug("bug-delayed-deletion-ignores-writer"))],
)
def test_delayed_deletion_spares_a_new_writer(tmp_path, has_database_token):
    extract_fixture("0.2.1", tmp_path)
    with Cluster(tmp_path / "cluster", has_hooks=True) as cluster:
        cluster.start()
        assert cluster.run_json("node", "list")["active_version"] == 7
        wal = create_loaded_database(cluster, "parent")
        cluster.run("database", "branch", "copy", "--from=parent")
        if has_database_token:
            report = cluster.run_json("token", "create", "--scope=admin", "--database=parent")
            cluster.environment["PAGESTORE_TOKEN"] = report["token"]
        with cluster.hold_at_hook(PREPARATION_HOOK):
            deletion = cluster.start_command("database", "delete", "parent")
            cluster.environment.pop("PAGESTORE_TOKEN", None)
            cluster.wait_for_hook(PREPARATION_HOOK)
            append_pages(cluster, "parent", wal)
        check_promise(deletion.wait() != 0, "the database of the new writer is deleted")
        assert deletion.returncode == 1
        assert_pages_match(cluster, "parent", wal)
