"""Which databases `--from-archive` replaces, and what `NAME-lost-ID` does afterwards."""

import shutil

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
