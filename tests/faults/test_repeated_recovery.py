"""A run of `metadata recover` keeps what a later run needs: objects, backups and warnings."""

import copy
import json

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    erase_all_disks,
    flip_last_bit,
    keep_database_backup,
    list_backups,
    recover_from_archive,
)
from tests.faults.test_archive_recovery import save_directories
from tests.faults.test_recovery_outcomes import archive_logs, list_object_paths, remove_backups
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator

RECOVERY_ARGUMENTS = ("metadata", "recover", "--force", "--from-archive")


def create_database_with_archive_objects(cluster):
    """Leaves "db" without layers. Returns its stream, and an archive object before the last."""
    wal = create_loaded_database(cluster, "db")
    with keep_database_backup(cluster):
        cluster.run("database", "create", "other", "--shards=1")
        for _ in range(2):
            archive_logs(cluster, "db")
            paths = sorted(cluster.directory.glob("objects/databases/1/log/*/0*"))
            append_pages(cluster, "db", wal)
        archive_logs(cluster, "db")
    for path in cluster.directory.glob("objects/databases/1/shards/*"):
        path.unlink()
    return wal, paths[-1]


def test_backup_that_is_restored_after_a_run_is_used(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal, archive_path = create_database_with_archive_objects(cluster)
    contents = {
        path: path.read_bytes() for path in [archive_path, *list_backups(cluster, "databases/1")]
    }
    for path in contents:
        path.unlink()
    recover_from_archive(cluster, expected_status=1)
    cluster.kill_all_nodes()
    for path, content in contents.items():
        path.write_bytes(content)
    assert recover_from_archive(cluster)["db"]["warning"] == ""
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("has_backup", [True, False])
def test_run_after_an_interrupted_one_has_its_warnings(start_cluster, has_backup):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    cluster.activate_hook("force.recovery.consecutive_ids")
    _, archive_path = create_database_with_archive_objects(cluster)
    erase_all_disks(cluster)
    archive_path.unlink()
    options = []
    if not has_backup:
        remove_backups(cluster, 1)
        options = ["--adopt=1=db"]
    # The first run stores the successor of "db", and fails at that of "other".
    backup_name = f"00000001-t{10**12:016x}-{0:016x}"
    obstacle_path = cluster.directory / f"objects/metadata/databases/{10**12 + 2}/{backup_name}"
    obstacle_path.mkdir(parents=True)
    assert cluster.run(*RECOVERY_ARGUMENTS, *options, check=False).returncode == 1
    assert list_backups(cluster, f"databases/{10**12 + 1}")
    cluster.kill_all_nodes()
    obstacle_path.rmdir()

    report = cluster.run_json(*RECOVERY_ARGUMENTS, *options)
    (warning,) = (row["warning"] for row in report["databases"] if row["name"] == "db")
    assert "later entries are archived" in warning
    assert ("no readable backup" in warning) != has_backup
    assert recover_from_archive(cluster)["db"]["warning"] == ""


@pytest.mark.parametrize("has_backup", [True, False])
def test_ancestor_of_a_branch_without_a_record_is_not_deleted(start_cluster, has_backup):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "parent")
    child_id = cluster.run_json("database", "branch", "child", "--from=parent")["id"]
    lose_etcd(cluster)
    for path in list_backups(cluster, "databases/1"):
        flip_last_bit(path)
    child_backups = {p: p.read_bytes() for p in list_backups(cluster, f"databases/{child_id}")}
    if not has_backup:
        for path in child_backups:
            flip_last_bit(path)
    result = cluster.run("metadata", "recover", "--delete=1", f"--abandon={child_id}", check=False)
    assert result.returncode == 1 and b"can hold pages of" in result.stderr

    for path, content in child_backups.items():
        path.write_bytes(content)
    cluster.run("metadata", "recover", "--force", "--delete=1")
    assert_pages_match(cluster, "child", wal)


def test_log_that_has_stopped_below_its_archive_is_replaced(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    directories = [cluster.get_node(name).data_directory for name in ("log-2", "log-3")]
    revert_disks = save_directories(cluster, directories, tmp_path)
    append_pages(cluster, "db", wal)
    archive_logs(cluster, "db")
    revert_disks()
    cluster.erase_disk("log-1")

    result = cluster.run(*RECOVERY_ARGUMENTS[:-1], check=False)
    assert result.returncode == 1 and b"or add --from-archive" in result.stderr
    rows = {row["name"]: row for row in cluster.run_json(*RECOVERY_ARGUMENTS)["databases"]}
    assert "rolled back" in rows["db-lost-1"]["warning"]
    assert_pages_match(cluster, "db", wal)
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("has_backup", [True, False])
def test_abandoned_branch_survives_the_deletion_of_its_parent(start_cluster, has_backup):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=1")
    wal = create_loaded_database(cluster, "parent")
    child_id = cluster.run_json("database", "branch", "child", "--from=parent")["id"]
    layer_paths = list(cluster.directory.glob("objects/databases/1/shards/*.layer"))
    assert layer_paths
    lose_etcd(cluster)
    child_backups = {p: p.read_bytes() for p in list_backups(cluster, f"databases/{child_id}")}
    if not has_backup:
        remove_backups(cluster, child_id)
    cluster.run("metadata", "recover", f"--abandon={child_id}")
    cluster.run("database", "delete", "parent", "--force")
    wait_until(
        lambda: set(list_object_paths(cluster, 1)) <= set(layer_paths), "the parent is erased"
    )

    for path, content in child_backups.items():
        path.parent.mkdir(exist_ok=True)
        path.write_bytes(content)
    assert recover_from_archive(cluster)["child"]["warning"] == ""
    assert_pages_match(cluster, "child", wal)


def test_deletion_keeps_only_the_layers_that_an_abandoned_branch_has_inherited(start_cluster):
    def list_layer_paths():
        return set(cluster.directory.glob("objects/databases/1/shards/*.layer"))

    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=1")
    wal = create_loaded_database(cluster, "parent")
    child_id = cluster.run_json("database", "branch", "child", "--from=parent")["id"]
    inherited_paths = list_layer_paths()
    append_pages(cluster, "parent", wal)
    cluster.run("database", "branch", "sibling", "--from=parent")  # Publishes another layer.
    assert list_layer_paths() - inherited_paths
    lose_etcd(cluster)
    cluster.run("metadata", "recover", f"--abandon={child_id}")
    for name in ("sibling", "parent"):
        cluster.run("database", "delete", name, "--force")
    wait_until(
        lambda: set(list_object_paths(cluster, 1)) <= inherited_paths, "the parent is erased"
    )
    assert list_layer_paths()


def test_abandoned_branch_survives_the_collection_of_its_parent(start_cluster):
    def list_layer_paths():
        return set(cluster.directory.glob("objects/databases/1/shards/*.layer"))

    def replace_pages():
        """Returns true if the collector has removed a layer that followed the branch."""
        append_pages(cluster, "parent", wal)
        wait_until(
            lambda: parse_lsn(cluster.show_database("parent")["retention_lsn"]) >= wal.end_lsn,
            "retention reaches the commit LSN",
        )
        later_paths.update(list_layer_paths() - inherited_paths)
        return not later_paths <= list_layer_paths()

    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.5")
    wal = create_loaded_database(cluster, "parent", "--retention=0")
    branch_options = ["--from=parent", "--retention=3600"]
    child_id = cluster.run_json("database", "branch", "child", *branch_options)["id"]
    child_wal, inherited_paths, later_paths = copy.deepcopy(wal), list_layer_paths(), set()
    lose_etcd(cluster)
    cluster.run("metadata", "recover", f"--abandon={child_id}")
    for lease in cluster.run_json("database", "retention", "parent")["leases"]:
        lease_options = [f"--lsn={lease['lsn']}", f"--holder={lease['holder']}"]
        cluster.run("database", "release-lease", "parent", *lease_options)
    wait_until(replace_pages, "the parent's replaced layers are collected")

    erase_all_disks(cluster)
    # The parent has no retention window, so its own recovery can fail.
    cluster.run("metadata", "recover", "--from-archive", check=False)
    assert_pages_match(cluster, "child", child_wal)


def test_outdated_marker_in_a_copy_of_the_store_erases_no_successor(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    successor_id = recover_from_archive(cluster)["db"]["id"]
    append_pages(cluster, "db", WalGenerator())
    archive_logs(cluster, "db")
    erase_all_disks(cluster)
    # The copy's first pass ran during the recovery, and its last one has missed the backup.
    (cluster.directory / f"objects/databases/{successor_id}/unfinished").touch()
    remove_backups(cluster, successor_id)
    result = cluster.run("--json", "metadata", "recover", "--from-archive", check=False)
    assert [row["id"] for row in json.loads(result.stdout)["omitted_databases"]] == [successor_id]
    assert list(cluster.directory.glob(f"objects/databases/{successor_id}/log/*/0*"))


def test_deletion_of_an_abandoned_branch_frees_what_it_has_inherited(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "parent")
    child_id = cluster.run_json("database", "branch", "child", "--from=parent")["id"]
    lose_etcd(cluster)
    remove_backups(cluster, child_id)
    cluster.run("metadata", "recover", f"--abandon={child_id}")
    cluster.run("database", "delete", "parent", "--force")
    cluster.run("metadata", "recover", "--force", f"--delete={child_id}")
    wait_until(lambda: not list_object_paths(cluster, 1), "the parent is erased")
