"""Evidence that arrives after `metadata recover --from-archive` reaches the recovered relatives."""

import pytest

from tests.faults.recovering import recover_from_archive
from tests.faults.test_quarantine import create_database, source, wait_for_stored_failure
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


def test_scrub_of_a_successor_lists_the_finding_of_its_branch(create_database):
    def read_page():
        options = [f"--relation={database.relation}", "--block=0", f"--lsn={shared_lsn}"]
        return cluster.run("page", "get", "db", *options, check=False)

    database = create_database()
    cluster = database.cluster
    shared_lsn = database.append_altered_record()
    cluster.run("database", "rename", "db", "parent")
    branch_id = cluster.run_json("database", "branch", "db", "--from=parent")["id"]
    database.set_database_id(branch_id)
    database.source.run_sql("CREATE TABLE other ()")
    database.append_wal()
    archive_logs(cluster, "parent", "db")
    pattern = f"objects/databases/{branch_id}/log/*/*"
    archive_paths = set(cluster.directory.glob(pattern))
    database.append_evidence()
    wait_until(lambda: b"pagestore: corruption" in read_page().stderr, "the finding is final")
    wait_for_stored_failure(cluster)
    cluster.kill_all_nodes()
    # Only the manifest then has the finding.
    for path in set(cluster.directory.glob(pattern)) - archive_paths:
        path.unlink()
    recover_from_archive(cluster)
    wait_until(lambda: b"pagestore: corruption" in read_page().stderr, "it is final again")
    assert b"contradicts a version" in cluster.run("scrub", "parent", check=False).stdout
