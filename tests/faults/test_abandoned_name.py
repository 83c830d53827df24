"""An abandoned database does not take its name back from a database in use."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, append_pages, create_loaded_database
from tests.faults.test_recovery_outcomes import archive_logs
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn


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
    for _ in range(2):  # The first recovery also stores a new backup of the abandoned database.
        report = cluster.run_json("metadata", "recover", "--force")
        ids = {entry["name"]: entry["id"] for entry in report["databases"]}
        check_promise(ids["db"] == old_id, f"the databases are {report['databases']}")


@pytest.mark.parametrize("is_abandoned", [False, True])
def test_recovery_keeps_a_replaced_database_that_is_back_in_use(
    start_cluster, tmp_path, is_abandoned
):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    former_id = cluster.show_database("db")["id"]
    archive_logs(cluster, "db")
    cluster.stop()
    log_servers = cluster.list_nodes("log-server")
    for node in log_servers:
        shutil.move(node.data_directory, tmp_path / node.name)
    cluster.run("metadata", "recover", "--force", "--from-archive")
    options = [f"--abandon={cluster.show_database('db')['id']}"] if is_abandoned else []
    if not is_abandoned:
        cluster.run("database", "delete", "db", "--force")
    cluster.stop()
    for node in log_servers:
        shutil.rmtree(node.data_directory)
        shutil.move(tmp_path / node.name, node.data_directory)
    cluster.run("metadata", "recover", "--force", *options)

    def is_renamed():
        """Fails until the log has a leader."""
        result = cluster.run("database", "rename", f"db-lost-{former_id}", "db", check=False)
        return result.returncode == 0

    wait_until(is_renamed, "the replaced database is back in use")
    append_pages(cluster, "db", wal)
    report = cluster.run_json("metadata", "recover", "--force", "--from-archive")
    commit_lsn = parse_lsn(cluster.show_database("db")["commit_lsn"])
    check_promise(commit_lsn == wal.end_lsn, f"the databases are {report['databases']}")


@open_bug("bug-repeated-recovery-omits-name-warning")
def test_repeated_recovery_repeats_the_warning_of_a_lost_name(start_cluster):
    def recover_warning(*options):
        report = cluster.run_json("metadata", "recover", "--force", *options)
        return "".join(entry["warning"] for entry in report["databases"])

    cluster = start_cluster(*SMALL_CLUSTER)
    database_id = cluster.run_json("database", "create", "db", "--shards=1")["id"]
    recover_warning(f"--abandon={database_id}")
    cluster.run("database", "create", "db", "--shards=1")
    assert "a newer database has its name" in recover_warning()
    check_promise("has its name" in recover_warning(), "the second recovery has no such warning")
