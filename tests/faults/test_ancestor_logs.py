"""What a branch still needs from the log of an ancestor that is deleted, replaced or released."""

import contextlib
import copy

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.faults.recovering import (
    append_pages,
    assert_pages_match,
    create_loaded_database,
    erase_all_disks,
    get_archive_lsn,
    open_client,
)
from tests.faults.test_branch_faults import flush_database
from tests.faults.test_deletion_of_parents import fill_file_system
from tests.faults.test_quarantine import create_database, source
from tests.faults.test_unnoticed_damage import start_small_archive_cluster
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import flip_bit, list_objects, wait_for_log_removal
from tests.support.wal_generator import WalGenerator, make_key

__all__ = ["create_database", "source"]

FAST_CLOSE_OPTION = "--shard-server-options=idle-timeout=1"


def damage_layers(cluster, database_id):
    """Flips a bit in every block, and leaves no intact copy."""
    cluster.kill_node("shard-1", "shard-2")
    for name in ("shard-1", "shard-2"):
        cluster.erase_disk(name)
    for path in list_objects(cluster, "layer"):
        if path.parent.parent.name == str(database_id):
            for offset in range(100, path.stat().st_size, 4096):
                flip_bit(path, offset)
    cluster.run("cluster", "up")


@pytest.mark.parametrize("deletes_former", [False, True])
def test_archive_of_a_replaced_database_repairs_its_successor(start_cluster, deletes_former):
    cluster = start_small_archive_cluster(start_cluster)
    wal = create_loaded_database(cluster, "db")
    former_id = cluster.show_database("db")["id"]
    flush_database(cluster, "db")
    cluster.run("database", "set-retention", "db", "--retention=7d")  # Saves a backup.
    stored_wal = copy.deepcopy(wal)
    append_pages(cluster, "db", wal, chunk_count=8)
    wait_until(lambda: get_archive_lsn(cluster, "db") > stored_wal.end_lsn, "the log is archived")
    erase_all_disks(cluster)
    cluster.run("metadata", "recover", "--from-archive")
    damage_layers(cluster, former_id)
    if deletes_former:
        cluster.run("database", "delete", f"db-lost-{former_id}", "--force")
        directory = cluster.directory / f"objects/databases/{former_id}/log"
        wait_until(lambda: not list(directory.glob("*/*")), "the former archive is erased")
    else:
        cluster.run("scrub", "db", "--rate-mib=4000")
    assert_pages_match(cluster, "db", stored_wal)


def delete_parent_with_evidence(database, inject_fault=contextlib.nullcontext):
    """Returns the state of the contradicted page in the branch."""
    cluster = database.cluster
    cluster.activate_hook("hold.ancestor_check")  # Only the deletion may check the evidence.
    lsn = database.append_altered_record()
    branch_id = cluster.run_json("database", "branch", "copy", "--from=db")["id"]
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 2, "all shards are closed"
    )
    database.append_evidence()
    with inject_fault():
        cluster.run("database", "delete", "db", "--force")
    cluster.run("database", "rename", "copy", "db")
    database.set_database_id(branch_id)
    return database.read_page_state(lsn)


def test_evidence_in_the_log_of_a_deleted_parent_reaches_its_branch(create_database):
    database = create_database(FAST_CLOSE_OPTION, has_hooks=True)
    assert delete_parent_with_evidence(database) == "quarantined"


def test_deletion_on_a_full_store_checks_the_evidence(disks, create_database):
    @contextlib.contextmanager
    def fill_store():
        fill_file_system(store_directory, 96)
        yield
        (store_directory / "filler").unlink()

    store_directory = disks.mount_ext4("objects", 96)
    database = create_database(
        FAST_CLOSE_OPTION, f"--object-store={store_directory}", has_hooks=True
    )
    assert delete_parent_with_evidence(database, fill_store) == "quarantined"


def test_deletion_checks_evidence_that_the_shard_cannot_ingest(create_database):
    database = create_database("--shard-server-options=memory-mib=128", has_hooks=True)
    cluster = database.cluster
    cluster.activate_hook("hold.ancestor_check")
    lsn = database.append_altered_record()
    branch_id = cluster.run_json("database", "branch", "copy", "--from=db")["id"]
    cluster.activate_hook("hold.storage.flush")
    cluster.kill_node("shard-1")  # It would slow the writer.
    database.source.run_sql("""
        CREATE TABLE filler (note text);
        ALTER TABLE filler ALTER note SET STORAGE PLAIN;
        INSERT INTO filler SELECT repeat(md5(number::text), 200)
            FROM generate_series(1, 8000) number""")
    database.append_evidence()
    cluster.start()
    wait_until(
        lambda: cluster.run("database", "delete", "db", "--force", check=False).returncode == 0,
        "the parent is deleted",
    )
    cluster.run("database", "rename", "copy", "db")
    database.set_database_id(branch_id)
    assert database.read_page_state(lsn) == "quarantined"


@open_bug("bug-deletion-drops-unchecked-evidence")
def test_forced_deletion_without_a_leader_checks_the_evidence(create_database):
    @contextlib.contextmanager
    def stop_log_servers():
        database.cluster.kill_node("log-1", "log-2", "log-3")
        yield
        database.cluster.start()

    database = create_database(FAST_CLOSE_OPTION, has_hooks=True)
    state = delete_parent_with_evidence(database, stop_log_servers)
    check_promise(state == "quarantined", f"the page is {state}")


@open_bug("bug-single-copy-after-release")
def test_flipped_bits_after_the_removal_of_the_log_lose_no_page(start_cluster):
    cluster = start_small_archive_cluster(start_cluster)
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    wal = WalGenerator()
    wal.append_page_image(make_key(5000))  # No later record changes it.
    append_pages(cluster, "db", wal, chunk_count=8)
    flush_database(cluster, "db")
    with open_client(cluster) as client:
        database = client.open_database("db")
        wait_until(lambda: database.get_log_status().first_index > 3, "the log is released")
        wait_for_log_removal(cluster, database.get_log_status().first_index)
    damage_layers(cluster, cluster.show_database("db")["id"])
    try:
        assert_pages_match(cluster, "db", wal)
    except PagestoreError as error:
        check_promise(error.code != ErrorCode.CORRUPTION, str(error))
        raise
