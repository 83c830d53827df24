"""A journal drops log that a shard has not flushed only after a read-back of the archive."""

import concurrent.futures

import pytest
from pagestore import PagestoreError

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import open_client
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, move_data_directory, wait_for_log_servers
from tests.support.stored_objects import flip_bit, list_objects
from tests.support.wal_generator import WalGenerator


def start_small_journals(disks, start_cluster, *options, idle_timeout=1):
    """The journals recycle after about 20 MiB instead of 1.5 GiB."""
    cluster = start_cluster(
        *SIZE_OPTIONS,
        "--memory-mib=256",
        f"--shard-server-options=idle-timeout={idle_timeout}",
        *options,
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


def create_closed_database(cluster, client):
    database = GeneratedDatabase(cluster, client, retention_seconds=86400)
    database.append_pages(4)
    archive_tail(cluster)
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 1, "the shard closes"
    )
    assert not list_objects(cluster, "manifest")
    return database


def wait_for_flush(cluster):
    wait_until(
        lambda: list(cluster.directory.glob("objects/databases/1/shards/*.manifest")),
        "the shard flushes",
    )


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
    database = create_closed_database(cluster, create_client(cluster))
    damage_archive(cluster, fault)
    recycle_journals(cluster, create_client(cluster))
    database.append_pages(1)
    cluster.restart_node("shard-1")
    database.check_pages()


def test_restarted_leader_repairs_the_archived_tail_of_a_shard_that_is_down(
    disks, start_cluster, create_client
):
    cluster = start_small_journals(disks, start_cluster)
    database = create_closed_database(cluster, create_client(cluster, 15))
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")
    cluster.kill_node("shard-1")
    cluster.restart_node(cluster.show_database("db")["log"]["leader"])
    wait_for_log_servers(cluster)
    damage_archive(cluster, "flipped_bit")
    for _ in range(32):
        busy_database.append_pages(256)
    cluster.start()
    database.check_pages()


def append_small_chunks(cluster, name):
    cluster.run("database", "create", name, "--shards=1")
    with open_client(cluster) as client:
        writer, wal = client.open_database(name).open_writer(), WalGenerator()
        for _ in range(3000):
            wal.append_main_data(0, 0x20, bytes(range(250)) * 4)  # XLOG_NOOP
            writer.append(wal.take_chunk())


def test_journal_that_recycles_by_entry_count_keeps_the_tail(start_cluster, create_client):
    cluster = start_cluster(
        *SIZE_OPTIONS,
        "--memory-mib=256",
        "--shard-server-options=idle-timeout=1",
        "--log-server-options=memory-mib=128",  # Recycles at 42,000 entries.
    )
    database = create_closed_database(cluster, create_client(cluster))
    damage_archive(cluster, "flipped_bit")
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        list(pool.map(lambda index: append_small_chunks(cluster, f"busy{index}"), range(16)))
    database.check_pages()


def test_shard_flushes_when_a_follower_that_has_recycled_becomes_leader(
    disks, start_cluster, create_client
):
    cluster = start_small_journals(disks, start_cluster, "--log-servers=4")
    create_closed_database(cluster, create_client(cluster))
    wait_for_log_servers(cluster)
    leader_name = cluster.show_database("db")["log"]["leader"]
    for index in range(20):
        busy_database = GeneratedDatabase(cluster, create_client(cluster), f"busy{index}")
        if leader_name not in str(cluster.show_database(busy_database.name)["log"]):
            break
    for _ in range(32):
        busy_database.append_pages(256)
    cluster.kill_node(leader_name)
    wait_for_flush(cluster)


def test_recovery_keeps_the_flush_of_an_expired_tail(disks, start_cluster, create_client):
    cluster = start_small_journals(disks, start_cluster)
    database = create_closed_database(cluster, create_client(cluster, 15))
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")
    for _ in range(2):  # The first cycle causes the flush, and the second drops the tail.
        for _ in range(32):
            busy_database.append_pages(256)
        wait_for_flush(cluster)
    damage_archive(cluster, "flipped_bit")
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    database.check_pages()


def test_open_shard_replays_its_tail_from_the_archive(disks, start_cluster, create_client):
    cluster = start_small_journals(disks, start_cluster, idle_timeout=3600)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=86400)
    database.append_pages(4)
    database.check_pages()
    archive_tail(cluster)
    damage_archive(cluster, "flipped_bit")
    recycle_journals(cluster, create_client(cluster))
    assert not list(cluster.directory.glob("objects/databases/1/shards/*.manifest"))
    cluster.kill_node("shard-1")
    cluster.erase_disk("shard-1")
    cluster.start()
    database.check_pages()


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
