"""Evidence that arrives after `metadata recover --from-archive` reaches the recovered relatives."""

import pytest

from tests.faults.recovering import recover_from_archive
from tests.faults.test_quarantine import create_database, source
from tests.faults.test_recovery_outcomes import archive_logs
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


@pytest.mark.parametrize("inherits_layers", [False, True])
def test_finding_becomes_final_in_the_successors_of_parent_and_branch(
    create_database, inherits_layers
):
    def read_page(name):
        options = [f"--relation={database.relation}", "--block=0", f"--lsn={shared_lsn}"]
        return cluster.run("page", "get", name, *options, check=False)

    database = create_database()
    cluster = database.cluster
    if inherits_layers:  # The backup then names layers that end below the altered record.
        database.append_wal()
        cluster.run("database", "branch", "earlier", "--from=db")
        cluster.run("database", "set-retention", "db", "--retention=7200")
    shared_lsn = database.append_altered_record()
    cluster.run("database", "branch", "child", "--from=db")
    archive_logs(cluster, "db")
    database.set_database_id(recover_from_archive(cluster)["db"]["id"])
    assert read_page("child").returncode == 0

    database.append_evidence()
    for name in ("db", "child"):
        wait_until(
            lambda name=name: b"pagestore: corruption" in read_page(name).stderr,
            f"the finding is final in {name}",
        )
    rows = {row["name"]: row for row in cluster.run_json("database", "list")["databases"]}
    assert rows["db-lost-1"]["validation_state"] == "undecidable"
