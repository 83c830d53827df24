"""`metadata recover` serves each database of the store and the disks, or names it with a reason."""

import json
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    erase_all_disks,
    flip_last_bit,
    get_archive_lsn,
    list_backups,
    recover_from_archive,
)
from tests.faults.test_recovery_sources import lose_etcd, recover_databases
from tests.faults.test_unflushed_tails import recycle_journals, start_small_journals
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit


def archive_logs(cluster, *names):
    """A new leader archives the entries that it inherits within 5 s."""
    lsns = {name: parse_lsn(cluster.show_database(name)["commit_lsn"]) for name in names}
    cluster.kill_node(*(node.name for node in cluster.list_nodes("log-server")))
    cluster.start()
    wait_until(
        lambda: all(get_archive_lsn(cluster, name) >= lsn for name, lsn in lsns.items()),
        f"the logs of {names} are archived",
    )


def remove_backups(cluster, *database_ids):
    for database_id in database_ids:
        shutil.rmtree(cluster.directory / f"objects/metadata/databases/{database_id}")


def remove_fullest_segment(cluster, node_name):
    paths = Path(cluster.get_node(node_name).data_directory).rglob("segment-*")
    max(paths, key=lambda path: len(path.read_bytes().replace(b"\0", b""))).unlink()


def list_ids(cluster):
    return {row["name"]: row["id"] for row in cluster.run_json("database", "list")["databases"]}


def list_object_paths(cluster, database_id):
    directory = cluster.directory / f"objects/databases/{database_id}"
    return [path for path in directory.rglob("*") if path.is_file()]


def test_databases_without_backups_are_replayed_or_named(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    streams = {name: create_loaded_database(cluster, name) for name in ("a", "b", "c")}
    branch_id = cluster.run_json("database", "branch", "branch", "--from=c")["id"]
    archive_logs(cluster, *streams)
    erase_all_disks(cluster)
    remove_backups(cluster, 1, 2, branch_id)

    arguments = ["metadata", "recover", "--from-archive", "--adopt=2=b"]
    result = cluster.run("--json", *arguments, check=False)
    report = json.loads(result.stdout)
    assert result.returncode == 1
    assert [row["id"] for row in report["omitted_databases"]] == [1, branch_id]
    rows = {row["name"]: row for row in report["databases"]}
    assert "no readable backup" in rows["b"]["warning"]
    assert "--adopt 1=NAME" in report["omitted_databases"][0]["warning"]
    cluster.run(*arguments[:-1], "--force", "--adopt=1=a", f"--delete={branch_id}")
    for name, wal in streams.items():
        assert_pages_match(cluster, name, wal)


def test_database_without_backup_and_log_is_named_without_the_archive(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    lose_etcd(cluster)
    cluster.run("metadata", "recover", "--abandon=1")
    lose_etcd(cluster)
    remove_backups(cluster, 1)
    (row,) = cluster.run_json("metadata", "recover")["omitted_databases"]
    assert row["id"] == 1 and "no readable backup" in row["warning"]
    # The operator of a run that is killed before its report can only repeat the command.
    assert row["warning"] in cluster.run("metadata", "recover", check=False).stderr.decode()


@pytest.mark.parametrize("uses_archive", [False, True])
def test_incomplete_replica_counts_as_a_lost_disk(start_cluster, uses_archive):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    lose_etcd(cluster)
    cluster.erase_disk("log-1")
    remove_fullest_segment(cluster, "log-2")
    if uses_archive:
        cluster.run("metadata", "recover", "--from-archive")
        assert_pages_match(cluster, "db", wal)
    else:
        assert "too few copies" in recover_databases(cluster)[1]["warning"]


def test_successor_elects_a_leader_on_servers_with_damaged_journals(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    lose_etcd(cluster)
    for name in ("log-1", "log-2"):
        remove_fullest_segment(cluster, name)
    cluster.run("metadata", "recover", "--from-archive")
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)


def test_copy_of_the_store_with_a_gap_before_the_journals_is_refused(
    disks, start_cluster, create_client
):
    cluster = start_small_journals(disks, start_cluster)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    cluster.stop()
    store_directory, copy_directory = cluster.directory / "objects", cluster.directory / "copy"
    shutil.copytree(store_directory, copy_directory)
    pages, lsn = dict(wal.pages), wal.end_lsn
    cluster.start()
    append_pages(cluster, "db", wal, chunk_count=8)
    recycle_journals(cluster, create_client(cluster))
    busy_id = list_ids(cluster)["busy"]
    cluster.stop()
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)

    arguments = ["metadata", "recover", "--force", f"--abandon={busy_id}"]
    result = cluster.run(*arguments, check=False)
    assert result.returncode == 1 and b"neither its archive nor a journal" in result.stderr
    rows = {row["name"]: row for row in cluster.run_json(*arguments, "--from-archive")["databases"]}
    assert parse_lsn(rows["db"]["archive_lsn"]) == lsn and "gap" in rows["db"]["warning"]
    wal.pages, wal.end_lsn = pages, lsn
    assert_pages_match(cluster, "db", wal)


def test_deletion_of_an_abandoned_ancestor_spares_the_pages_of_its_branch(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "root")
    parent_id = cluster.run_json("database", "branch", "parent", "--from=root")["id"]
    append_pages(cluster, "parent", wal)
    child_id = cluster.run_json("database", "branch", "child", "--from=parent")["id"]
    archive_logs(cluster, "parent")
    lose_etcd(cluster)
    for path in list_backups(cluster, f"databases/{parent_id}"):
        flip_last_bit(path)

    report = cluster.run_json("metadata", "recover", f"--abandon={parent_id}")
    (row,) = report["omitted_databases"]
    assert row["id"] == parent_id and f"branches with database_id={child_id}" in row["warning"]
    lose_etcd(cluster)
    result = cluster.run("metadata", "recover", f"--delete={parent_id},1", check=False)
    assert result.returncode == 1 and b"has a readable backup" in result.stderr
    cluster.run("metadata", "recover", "--force", f"--delete={parent_id}")

    def has_only_layers():
        paths = list_object_paths(cluster, parent_id)
        return all(path.parent.name == "shards" and path.suffix != ".manifest" for path in paths)

    wait_until(has_only_layers, "the unshared objects are deleted")
    cluster.kill_all_nodes()
    for node in cluster.list_nodes("shard-server"):
        cluster.erase_disk(node.name)
    cluster.start()
    assert_pages_match(cluster, "child", wal)
    cluster.run("database", "delete", "child", "--force")
    wait_until(lambda: not list_object_paths(cluster, parent_id), "the shared objects are deleted")


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_name_of_an_unsaved_rename_stays_with_its_next_database(start_cluster, restarts_controller):
    cluster = start_cluster(*SMALL_CLUSTER)
    for name in ("old", "shop"):
        cluster.run("database", "create", name, "--shards=1")
    backup_directory = cluster.directory / "objects/metadata/databases/2"
    saved_directory = backup_directory.rename(cluster.directory / "saved")
    backup_directory.symlink_to(backup_directory)  # ELOOP, which is an outage for the store.
    command = cluster.start_command("database", "rename", "shop", "mistake")
    wait_until(lambda: "mistake" in list_ids(cluster), "the rename is in effect")
    command.kill()
    command.wait()
    if restarts_controller:
        cluster.restart_node("controller-1")
    backup_directory.unlink()
    saved_directory.rename(backup_directory)
    cluster.run("database", "rename", "old", "shop")
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert list_ids(cluster) == {"shop": 1, "mistake": 2}


def test_scrub_fails_if_it_cannot_replace_an_outdated_backup(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "shop", "--shards=1")
    (path,) = list_backups(cluster, "databases/1")
    content = path.read_bytes()
    cluster.run("database", "rename", "shop", "store")
    for later_path in list_backups(cluster, "databases/1"):
        later_path.unlink()
    # No backup can replace one with a higher name.
    path.with_name("00000000-t0000000000ffffff-0000000000000000").write_bytes(content)
    result = cluster.run("scrub", "store", check=False)
    assert result.returncode == 1 and b"outdated backup" in result.stdout + result.stderr


def test_replaced_database_keeps_its_name_in_later_recoveries(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    for name in ("renamed", "deleted"):
        cluster.run("database", "create", name, "--shards=1")
    recover_from_archive(cluster)
    cluster.run("database", "rename", "renamed", "store")
    cluster.run("database", "delete", "deleted", "--force")
    expected_ids = list_ids(cluster)
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert list_ids(cluster) == expected_ids


def test_copy_of_a_failed_run_is_removed_in_a_later_generation(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    cluster.activate_hook("force.recovery.consecutive_ids")
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    erase_all_disks(cluster)
    # The first run fails after its copy, when it stores the successor's backup.
    first_id = 10**12 + 1
    backup_name = f"00000001-t{10**12:016x}-{0:016x}"
    obstacle_path = cluster.directory / f"objects/metadata/databases/{first_id}/{backup_name}"
    obstacle_path.mkdir(parents=True)
    arguments = ["metadata", "recover", "--force", "--from-archive"]
    cluster.run(*arguments, check=False)
    assert list_object_paths(cluster, first_id)
    cluster.kill_all_nodes()
    obstacle_path.rmdir()
    assert cluster.run_json(*arguments)["omitted_databases"] == []
    assert not list_object_paths(cluster, first_id)
    assert_pages_match(cluster, "db", wal)


def create_database_with_layer(cluster):
    """Returns its stream, and the path of a layer that its backup names."""
    wal = create_loaded_database(cluster, "db")
    cluster.run("database", "branch", "flush", "--from=db")
    cluster.run("database", "delete", "flush", "--force")
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Stores the backup.
    archive_logs(cluster, "db")
    (layer_path,) = cluster.directory.glob("objects/databases/1/shards/*.layer")
    return wal, layer_path


def test_scrub_stores_its_repair_in_the_backup(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    _, layer_path = create_database_with_layer(cluster)
    flip_bit(layer_path, layer_path.stat().st_size // 2)
    assert cluster.run_json("scrub", "db")["findings"]
    recover_from_archive(cluster)
    assert cluster.run_json("scrub", "db")["findings"] == []


def test_truncated_layer_is_replaced_by_a_replay(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal, layer_path = create_database_with_layer(cluster)
    cluster.kill_all_nodes()
    layer_path.write_bytes(layer_path.read_bytes()[:4096])
    recover_from_archive(cluster)
    assert cluster.show_database("db")["branch"] is None
    assert_pages_match(cluster, "db", wal)


def test_log_whose_followers_have_restarted_with_empty_disks_is_replaced(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    log = cluster.show_database("db")["log"]
    follower_names = [name for name in log["members"] if name != log["leader"]]
    cluster.kill_node(*follower_names)
    for name in follower_names:
        cluster.erase_disk(name)
    cluster.run("cluster", "up", check=False)
    time.sleep(2)  # The leader can try to change its voters.
    cluster.run("metadata", "recover", "--force", "--from-archive")
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)


def test_root_creates_directories_as_the_owner_of_the_store(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    create_loaded_database(cluster, "db")
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    with tempfile.TemporaryDirectory() as directory:
        shutil.copytree(cluster.directory / "objects", directory, dirs_exist_ok=True)
        subprocess.run(["chown", "-R", "nobody:", directory], check=True)
        former_paths = set(Path(directory).rglob("*"))
        options = [f"--etcd={cluster.get_node('etcd-1').address}", f"--object-store={directory}"]
        cluster.run("metadata", "recover", *options, "--timeout=0", check=False)
        new_paths = set(Path(directory).rglob("*")) - former_paths
        assert {path.owner() for path in new_paths} == {"nobody"}


def test_missing_manifest_of_a_branch_does_not_make_its_backup_outdated(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    branch_id = cluster.run_json("database", "branch", "branch", "--from=db")["id"]
    lose_etcd(cluster)
    manifest_path = min(cluster.directory.glob(f"objects/databases/{branch_id}/shards/*.manifest"))
    manifest_path.rename(manifest_path.with_name("1-0-9.manifest"))
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "branch", wal)


def test_draining_log_server_takes_a_successor_if_no_other_can(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    cluster.run("node", "drain", "log-1")
    erase_all_disks(cluster)
    cluster.run("metadata", "recover", "--from-archive", "--timeout=20")
    assert_pages_match(cluster, "db", wal)


def test_scrub_repairs_the_backup_of_a_deleted_parent(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    cluster.run("database", "branch", "branch", "--from=db")
    cluster.run("database", "delete", "db", "--force")
    flip_last_bit(list_backups(cluster, "databases/1")[-1])
    cluster.run("scrub", "branch")
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "branch", wal)
