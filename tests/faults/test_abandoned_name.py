"""An abandoned database does not take its name back from a database in use."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_recovery_keeps_a_rename_to_a_freed_name(start_cluster, is_abandoned):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "old")
    old_id = cluster.show_database("old")["id"]
    branch_id = cluster.run_json("database", "branch", "db", "--from=old")["id"]
    if is_abandoned:
        cluster.run("metadata", "recover", "--force", f"--abandon={branch_id}")
    else:
        cluster.run("database", "delete", "db", "--force")
    cluster.run("database", "rename", "old", "db")
    report = cluster.run_json("metadata", "recover", "--force")
    ids = {entry["name"]: entry["id"] for entry in report["databases"]}
    check_promise(ids["db"] == old_id, f"the databases are {report['databases']}")
