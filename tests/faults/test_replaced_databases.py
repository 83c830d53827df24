"""Which databases `--from-archive` replaces, and what `NAME-lost-ID` does afterwards."""

import itertools
import shutil
from pathlib import Path

import pytest
from pagestore import PagestoreError

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    open_client,
    recover_from_archive,
)
from tests.faults.test_recovery_outcomes import archive_logs, list_ids
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.postgres import parse_lsn


@pytest.mark.parametrize("options", [[], ["--from-archive"]])
def test_voter_without_the_first_entry_is_no_lost_disk(start_cluster, options):
    cluster = start_cluster(*SMALL_CLUSTER)
    # The copy is the disk of a voter that has missed the creation.
    cluster.kill_node("log-3")
    directory = cluster.get_node("log-3").data_directory
    former_directory = shutil.copytree(directory, cluster.directory / "former")
    cluster.start()
    wal = create_loaded_database(cluster, "db")
    cluster.kill_node("log-3")
    append_pages(cluster, "db", wal)  # Both other voters then have every commit.
    lose_etcd(cluster)
    shutil.rmtree(directory)
    former_directory.rename(directory)
    cluster.erase_disk("log-2")

    (row,) = cluster.run_json("metadata", "recover", *options)["databases"]
    assert (row["id"], row["warning"]) == (1, "")
    assert_pages_match(cluster, "db", wal)


def test_voter_that_has_deleted_the_log_is_a_lost_disk(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    cluster.kill_node("log-3")
    append_pages(cluster, "db", wal)  # Both other voters then have every commit.
    cluster.kill_all_nodes()
    # The copies are a store and a voter that have missed the deletion.
    directories = [cluster.directory / "objects", Path(cluster.get_node("log-1").data_directory)]
    copies = [
        shutil.copytree(path, cluster.directory / f"{path.name}-copy") for path in directories
    ]
    cluster.start()
    append_pages(cluster, "db", wal)
    cluster.run("database", "delete", "db", "--force")
    later_wal = create_loaded_database(cluster, "later")
    cluster.kill_node("log-1")
    append_pages(cluster, "later", later_wal)  # The journal of log-3 then has the deletion too.
    lose_etcd(cluster)
    cluster.erase_disk("log-2")
    for directory, copy_directory in zip(directories, copies, strict=True):
        shutil.rmtree(directory)
        copy_directory.rename(directory)

    (row,) = cluster.run_json("metadata", "recover")["databases"]
    assert row["id"] == 1 and "too few copies" in row["warning"]


def test_database_that_is_newer_than_the_store_is_named(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "first")
    cluster.stop()
    store_directory = cluster.directory / "objects"
    copy_directory = shutil.copytree(store_directory, cluster.directory / "copy")
    cluster.start()
    wal = create_loaded_database(cluster, "db")
    database_id = list_ids(cluster)["db"]
    cluster.kill_node("log-3")
    append_pages(cluster, "db", wal)  # Both other voters then have every commit.
    lose_etcd(cluster)
    shutil.rmtree(store_directory)
    copy_directory.rename(store_directory)
    for name in ("log-2", "log-3"):
        cluster.erase_disk(name)

    (row,) = cluster.run_json("metadata", "recover", "--from-archive")["omitted_databases"]
    assert row["id"] == database_id and "before its creation" in row["warning"]


def test_archive_that_ends_below_the_layers_is_reported(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "parent")
    archive_logs(cluster, "parent")
    branch_id = cluster.run_json("database", "branch", "db", "--from=parent")["id"]
    branch_lsn = wal.end_lsn
    append_pages(cluster, "db", wal)
    cluster.run("database", "branch", "flush", "--from=db")
    cluster.run("database", "delete", "flush", "--force")
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Stores the backup.
    cluster.kill_all_nodes()
    shutil.rmtree(cluster.directory / f"objects/databases/{branch_id}/log", ignore_errors=True)

    rows = recover_from_archive(cluster)
    assert parse_lsn(rows["db"]["archive_lsn"]) == branch_lsn
    assert "its archive lacks index=2, although the layers" in rows["db"]["warning"]
    assert rows["parent"]["warning"] == ""


def replace_database_and_return_its_disks(cluster):
    """Returns the stream of "db-lost-1", whose log has a leader again."""
    wal = create_loaded_database(cluster, "db")
    archive_logs(cluster, "db")
    cluster.kill_all_nodes()
    directory = cluster.get_node("log-1").data_directory
    former_directory = shutil.copytree(directory, cluster.directory / "former")
    for name in ("log-1", "log-2"):
        cluster.erase_disk(name)
    cluster.run("metadata", "recover", "--force", "--from-archive")
    result = cluster.run("database", "rename", "db-lost-1", "former", check=False)
    assert result.returncode == 1 and b"needs a leader" in result.stderr
    cluster.kill_node("log-1")
    shutil.rmtree(directory)
    former_directory.rename(directory)
    cluster.start_node("log-1")
    assert_pages_match(cluster, "db-lost-1", wal)
    return wal


def test_database_that_is_back_in_use_is_recovered(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = replace_database_and_return_its_disks(cluster)
    cluster.run("database", "rename", "db", "successor")
    cluster.run("database", "rename", "db-lost-1", "db")
    append_pages(cluster, "db", wal)
    archive_logs(cluster, "db")
    assert parse_lsn(recover_from_archive(cluster)["db"]["archive_lsn"]) == wal.end_lsn
    assert_pages_match(cluster, "db", wal)
    assert list_ids(cluster)["db-lost-1"] == 1


def test_database_stays_in_use_after_more_renames_than_its_record_keeps(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    replace_database_and_return_its_disks(cluster)
    names = ["db-lost-1", *(f"name{number}" for number in range(18))]
    for name, new_name in itertools.pairwise(names):
        cluster.run("database", "rename", name, new_name)
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    assert list_ids(cluster)[names[-1]] == 1


def test_leader_of_a_replaced_database_refuses_writers(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    with open_client(cluster) as client:
        writer = client.open_database("db").open_writer()
        # After this rename, as without a controller, the client's route stays valid.
        cluster.run("database", "rename", "db", "db-lost-1")
        cluster.kill_node("log-1", "log-2", "log-3")  # The next leader starts with the new name.
        cluster.start()
        with pytest.raises(PagestoreError, match="takes no commits"):
            writer.append(wal.make_chunk(page_count=1))
        with pytest.raises(PagestoreError, match="takes no commits"):
            client.open_database("db-lost-1").open_writer()
