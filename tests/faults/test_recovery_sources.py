"""Backups that are outdated, damaged or missing when `metadata recover` needs them."""

import contextlib
import shutil

import pytest
from pagestore import format_lsn

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    call_etcd,
    create_loaded_database,
    encode_key,
    flip_last_bit,
    list_backups,
    read_etcd_entries,
)
from tests.support.cluster import wait_until


def recover_databases(cluster, *options):
    report = cluster.run_json("metadata", "recover", *options)
    return {entry["id"]: entry for entry in report["databases"]}


def wait_for_retention(cluster, wal):
    end_lsn = format_lsn(wal.end_lsn)
    wait_until(lambda: cluster.show_database("db")["retention_lsn"] == end_lsn, "history expires")
    cluster.run("database", "set-retention", "db", "--retention=0")  # Waits for a backup.


def lose_etcd(cluster):
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")


def test_recovery_after_a_copy_of_etcd_keys_uses_the_newest_backup(start_cluster):
    cluster = start_cluster(
        *SMALL_CLUSTER, "--plaintext", "--controller-options=collection-interval=0.5"
    )
    call_etcd(cluster, "put", [{"key": encode_key("unrelated")}] * 1000)
    wal = create_loaded_database(cluster, "db", "--retention=0")

    wait_for_retention(cluster, wal)
    cluster.stop()
    former_backups = list_backups(cluster, "databases/1")
    cluster.start_node("etcd-1")
    entries = read_etcd_entries(cluster)
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    call_etcd(cluster, "put", [{"key": entry["key"], "value": entry["value"]} for entry in entries])
    cluster.start()
    append_pages(cluster, "db", wal)
    wait_for_retention(cluster, wal)
    assert list_backups(cluster, "databases/1")[-1] not in former_backups

    lose_etcd(cluster)
    assert recover_databases(cluster)[1]["warning"] == ""
    assert cluster.show_database("db")["retention_lsn"] == format_lsn(wal.end_lsn)
    assert_pages_match(cluster, "db", wal)


def test_generated_name_that_is_in_use_deletes_no_database(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    recover_databases(cluster, "--abandon=1")
    streams = {name: create_loaded_database(cluster, name) for name in ("recovered-1", "db")}
    lose_etcd(cluster)
    assert recover_databases(cluster)[1]["name"] == "recovered-1-2"
    for name, wal in streams.items():
        assert_pages_match(cluster, name, wal)


def test_abandoned_database_is_not_deleted_for_the_reuse_of_its_name(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    assert recover_databases(cluster, "--abandon=1") == {}
    wal = create_loaded_database(cluster, "db")
    lose_etcd(cluster)
    abandoned = recover_databases(cluster)[1]
    assert abandoned["name"] == "recovered-1"
    assert 'a newer database has its name "db"' in abandoned["warning"]
    assert_pages_match(cluster, "db", wal)


def test_stray_objects_are_not_taken_for_backups(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    for prefix in ("cluster", "databases/1"):
        (cluster.directory / f"objects/metadata/{prefix}/notes.txt").write_text("stray")
    cluster.run("database", "set-retention", "db", "--retention=7200")
    lose_etcd(cluster)
    assert recover_databases(cluster)[1]["warning"] == ""
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("damage", ["flipped_bit", "missing"])
def test_recovery_needs_no_readable_cluster_backup(start_cluster, damage):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    for generation in (1, 2):
        lose_etcd(cluster)
        if damage == "missing":
            shutil.rmtree(cluster.directory / "objects/metadata/cluster")
        for path in list_backups(cluster, "cluster"):
            flip_last_bit(path)
        report = cluster.run_json("metadata", "recover")
        assert report["generation"] == generation
        append_pages(cluster, "db", wal)
        assert_pages_match(cluster, "db", wal)


def test_scrub_repairs_damaged_backups(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=3600")
    wal = create_loaded_database(cluster, "db")

    def is_damage_repaired(prefix):
        """A change of the catalog can replace the cluster's backup before the scrub reads it."""
        with contextlib.suppress(FileNotFoundError):
            flip_last_bit(list_backups(cluster, prefix)[-1])
        findings = cluster.run_json("scrub", "--rate-mib=200")["findings"]
        rows = [(row["target"], row["name"], row["repaired_from"]) for row in findings]
        return rows == [("backup", f"metadata/{prefix}/", "etcd")]

    wait_until(lambda: is_damage_repaired("cluster"), "a scrub repairs the cluster's backup")
    assert is_damage_repaired("databases/1")
    assert cluster.run_json("scrub", "--rate-mib=200")["findings"] == []
    lose_etcd(cluster)
    assert recover_databases(cluster)[1]["warning"] == ""
    assert_pages_match(cluster, "db", wal)


@pytest.mark.parametrize("splits", [False, True])
def test_outdated_database_backup_is_refused(start_cluster, splits):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=collection-interval=0.3")
    wal = create_loaded_database(cluster, "db", "--stripe-size=4", "--retention=0")
    backup_directory = cluster.directory / "objects/metadata/databases/1"

    def restore_backup(directory):
        lose_etcd(cluster)
        shutil.rmtree(backup_directory)
        shutil.copytree(directory, backup_directory)

    wait_for_retention(cluster, wal)
    cluster.kill_node("controller-1")
    outdated_directory = shutil.copytree(backup_directory, cluster.directory / "outdated")
    layer_paths = list(cluster.directory.glob("objects/databases/1/shards/*.layer"))
    cluster.start()
    if splits:
        cluster.run("shard", "split", "db", "--shard=1")

    def are_layers_replaced():
        append_pages(cluster, "db", wal)
        wait_for_retention(cluster, wal)
        return not any(path.exists() for path in layer_paths)

    wait_until(are_layers_replaced, "the first layers are collected", 180)
    cluster.kill_all_nodes()
    current_directory = shutil.copytree(backup_directory, cluster.directory / "current")
    restore_backup(outdated_directory)
    assert b"its backup is outdated" in cluster.run("metadata", "recover", check=False).stderr
    restore_backup(current_directory)
    assert recover_databases(cluster)[1]["warning"] == ""
    assert_pages_match(cluster, "db", wal)
