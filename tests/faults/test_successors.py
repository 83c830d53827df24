"""The database that `--from-archive` creates, and the operator's steps afterwards."""

import contextlib
import shutil
import subprocess

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    recover_from_archive,
)
from tests.faults.test_recovery_outcomes import archive_logs
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import format_lsn, parse_lsn


def store_backup_with_layers(cluster):
    cluster.run("database", "branch", "flush", "--from=db")
    cluster.run("database", "delete", "flush", "--force")
    cluster.run("database", "set-retention", "db", "--retention=7200")


def recover_successor(cluster):
    """Returns the row of "db" once its log has a leader. Until then, a later run replaces it."""
    successor = recover_from_archive(cluster)["db"]
    cluster.show_database("db")
    return successor


def test_short_retention_window_leaves_a_recoverable_lsn(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, FAST_RETENTION_OPTION)
    wal = create_loaded_database(cluster, "db", "--retention=0")
    archive_logs(cluster, "db")
    # The second append follows the release of the first entry, and is too small for an archiving.
    for _ in range(2):
        append_pages(cluster, "db", wal)
        wait_until(
            lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == wal.end_lsn,
            "retention reaches the commit LSN",
        )

    assert parse_lsn(recover_from_archive(cluster)["db"]["archive_lsn"]) == wal.end_lsn
    assert_pages_match(cluster, "db", wal)


def test_completed_archive_of_a_replaced_database_is_reported(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    log_directory = cluster.directory / "objects/databases/1/log"
    first_paths = set(log_directory.glob(f"*/0{'?' * 49}"))
    append_pages(cluster, "db", wal)
    archive_logs(cluster, "db")
    cluster.kill_all_nodes()
    shutil.copytree(log_directory, tmp_path / "log")
    for path in set(log_directory.glob(f"*/0{'?' * 49}")) - first_paths:
        path.unlink()
    successor = recover_successor(cluster)
    assert parse_lsn(successor["archive_lsn"]) < wal.end_lsn
    cluster.kill_all_nodes()
    shutil.copytree(tmp_path / "log", log_directory, dirs_exist_ok=True)

    arguments = ["metadata", "recover", "--force", "--from-archive"]
    rows = {row["name"]: row for row in cluster.run_json(*arguments)["databases"]}
    assert f"now continues after lsn={successor['archive_lsn']}" in rows["db"]["warning"]
    assert f"delete database_id={successor['id']} and begin again" in rows["db"]["warning"]
    cluster.run("database", "delete", "db", "--force")
    cluster.run(*arguments)
    cluster.run("database", "rename", "db-lost-1", "db")
    assert_pages_match(cluster, "db", wal)


def test_repeated_run_reports_an_archive_that_is_still_incomplete(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    first_lsn = format_lsn(wal.end_lsn)
    archive_logs(cluster, "db")
    append_pages(cluster, "db", wal)
    archive_logs(cluster, "db")
    cluster.kill_all_nodes()
    for path in cluster.directory.glob(f"objects/databases/1/log/*/0*-{wal.end_lsn:016x}"):
        path.write_bytes(path.read_bytes()[:10])
    assert recover_successor(cluster)["archive_lsn"] == first_lsn

    report = cluster.run_json("metadata", "recover", "--force", "--from-archive")
    (warning,) = (row["warning"] for row in report["databases"] if row["name"] == "db")
    assert f"database_id=1 from lsn={first_lsn} to lsn={format_lsn(wal.end_lsn)}" in warning


def test_recoveries_from_two_copies_of_a_store_give_different_ids(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    cluster.kill_all_nodes()
    store_directory = cluster.directory / "objects"
    copy_directory = shutil.copytree(store_directory, tmp_path / "objects")
    first_id = recover_from_archive(cluster)["db"]["id"]
    cluster.kill_all_nodes()
    shutil.rmtree(store_directory)
    shutil.move(copy_directory, store_directory)

    second_id = recover_from_archive(cluster)["db"]["id"]
    assert first_id // 10**12 == second_id // 10**12 == 1
    assert first_id != second_id


def test_branch_does_not_wait_for_the_log_of_a_replaced_ancestor(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    lsn = format_lsn(wal.end_lsn)
    append_pages(cluster, "db", wal)
    store_backup_with_layers(cluster)
    archive_logs(cluster, "db")
    recover_from_archive(cluster)

    result = cluster.run("database", "branch", "old", "--from=db", f"--lsn={lsn}", check=False)
    assert result.returncode == 1 and b"nor that of an ancestor" in result.stderr


def test_log_servers_are_ready_beside_a_replaced_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    cluster.kill_all_nodes()
    cluster.erase_disk("log-1")
    cluster.erase_disk("log-2")
    cluster.run("metadata", "recover", "--force", "--from-archive")

    for node in cluster.list_nodes("log-server"):
        cluster.run("node", "wait", node.name, "--timeout=60")
        wait_until(
            lambda name=node.name: cluster.read_metrics(name)["pagestore_ready"],
            f"{node.name} is ready",
        )


@open_bug("bug-replaced-database-blocks-drain")
def test_drain_returns_beside_a_replaced_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--log-servers=4")
    create_loaded_database(cluster, "db")
    member_name = cluster.show_database("db")["log"]["members"][0]
    archive_logs(cluster, "db")
    recover_from_archive(cluster)

    drain = cluster.start_command("node", "drain", member_name)
    with contextlib.suppress(subprocess.TimeoutExpired):
        drain.wait(timeout=10)
    has_returned = drain.returncode is not None
    cluster.run("database", "delete", "db-lost-1", "--force")
    assert drain.wait(timeout=120) == 0
    check_promise(has_returned, "the drain waits for the deletion of db-lost-1")
