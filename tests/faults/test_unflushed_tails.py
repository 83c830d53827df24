"""The archive is never the only copy of the log that a shard has not flushed."""

import pytest
from pagestore import PagestoreError

from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, move_data_directory, wait_for_log_servers
from tests.support.stored_objects import flip_bit, list_objects


def start_small_journals(disks, start_cluster):
    """The journals recycle after about 20 MiB instead of 1.5 GiB."""
    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=256", "--shard-server-options=idle-timeout=1"
    )
    for node in cluster.list_nodes("log-server"):
        move_data_directory(cluster, node.name, disks.mount_ext4(node.name, 128))
    wait_for_log_servers(cluster)
    return cluster


def list_archive_objects(cluster):
    return list(cluster.directory.glob("objects/databases/1/log/*/0*"))


def archive_tail(cluster):
    # A new leader archives within 5 s instead of 5 minutes.
    cluster.restart_node(cluster.show_database("db")["log"]["leader"])
    wait_until(lambda: list_archive_objects(cluster), "the tail is archived")


def recycle_journals(cluster, client):
    database = GeneratedDatabase(cluster, client, "busy")
    for _ in range(32):
        database.append_pages(256)


def damage_archive(cluster, fault):
    for path in list_archive_objects(cluster):
        if fault == "flipped_bit":
            flip_bit(path, path.stat().st_size // 2)
        else:
            path.unlink()


@pytest.mark.parametrize("fault", ["flipped_bit", "missing_object"])
def test_damaged_archive_affects_no_page_of_idle_database(
    disks, start_cluster, create_client, fault
):
    cluster = start_small_journals(disks, start_cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=86400)
    database.append_pages(4)
    archive_tail(cluster)
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 1, "the shard closes"
    )
    assert not list_objects(cluster, "manifest")
    recycle_journals(cluster, create_client(cluster))
    damage_archive(cluster, fault)
    database.append_pages(1)
    cluster.restart_node("shard-1")
    database.check_pages()


def test_open_shard_flushes_when_its_tail_leaves_the_journal(disks, start_cluster, create_client):
    cluster = start_small_journals(disks, start_cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=86400)
    database.append_pages(4)
    archive_tail(cluster)
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")

    def has_flushed():
        database.check_pages()  # Keeps the shard open.
        return list(cluster.directory.glob("objects/databases/1/shards/*.manifest"))

    for _ in range(32):
        has_flushed()
        busy_database.append_pages(256)
    wait_until(has_flushed, "the shard flushes")


def test_read_names_the_log_entry_that_has_no_copy(disks, start_cluster, create_client):
    cluster = start_small_journals(disks, start_cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 15), retention_seconds=86400)
    cluster.kill_node("shard-1")
    for _ in range(32):
        database.append_pages(256)
    path = min(list_archive_objects(cluster))
    damage_archive(cluster, "flipped_bit")
    cluster.start()
    with pytest.raises(PagestoreError, match=rf"log entry at index=\d+.*{path.parent.name}"):
        database.check_pages()
