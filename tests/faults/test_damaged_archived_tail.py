"""An archive object with a shard's unflushed log is damaged after the journals have dropped it."""

from pagestore import PagestoreError

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.test_unflushed_tails import (
    archive_tail,
    create_closed_database,
    damage_archive,
    recycle_journals,
    start_small_journals,
)
from tests.support.log_servers import wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug


def check_pages_are_readable(database):
    try:
        database.check_pages()
    except PagestoreError as error:
        if "checksum mismatch: object=databases/1/log/" not in str(error):
            raise
        check_promise(False, f"one damaged archive object fails a read: {error}")


@open_bug("bug-archive-damage-loses-unflushed-tail")
def test_damage_after_the_read_back_affects_no_page_of_a_shard_that_is_down(
    disks, start_cluster, create_client
):
    cluster = start_small_journals(disks, start_cluster)
    database = create_closed_database(cluster, create_client(cluster, 15))
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")
    cluster.kill_node("shard-1")
    cluster.restart_node(cluster.show_database("db")["log"]["leader"])
    wait_for_log_servers(cluster)
    for _ in range(32):
        busy_database.append_pages(256)
    damage_archive(cluster, "flipped_bit")
    cluster.start()
    check_pages_are_readable(database)


def create_open_database_with_damaged_tail(disks, start_cluster, create_client):
    """Only the memory and the spool of shard-1 have the tail."""
    cluster = start_small_journals(disks, start_cluster, idle_timeout=3600)
    database = GeneratedDatabase(cluster, create_client(cluster, 15), retention_seconds=86400)
    database.append_pages(4)
    database.check_pages()
    archive_tail(cluster)
    wait_for_log_servers(cluster)
    recycle_journals(cluster, create_client(cluster))
    damage_archive(cluster, "flipped_bit")
    return cluster, database


@open_bug("bug-archive-damage-loses-unflushed-tail")
def test_damage_after_the_read_back_affects_no_page_of_an_open_shard(
    disks, start_cluster, create_client
):
    cluster, database = create_open_database_with_damaged_tail(disks, start_cluster, create_client)
    cluster.erase_disk("shard-1")
    cluster.start()
    check_pages_are_readable(database)


def test_scrub_makes_an_open_shard_flush_a_tail_that_the_archive_has_lost(
    disks, start_cluster, create_client
):
    cluster, database = create_open_database_with_damaged_tail(disks, start_cluster, create_client)
    assert b"databases/1/log/" in cluster.run("scrub", "db", check=False).stdout
    cluster.erase_disk("shard-1")
    cluster.start()
    database.check_pages()
