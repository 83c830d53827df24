"""The log is released only after the layers that replace it have been read back and repaired."""

import contextlib
import shutil
import time

import pytest
from pagestore import PagestoreError

from tests.faults import actions, test_unnoticed_damage
from tests.faults.recovering import open_client
from tests.faults.test_recovery_scrub import (
    inject_open_error,
    list_findings,
    recover_with_damaged_layer,
    release_recovery_lease,
)
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit, list_objects, parse_object_id
from tests.support.wal_generator import count_wrong_pages

database = test_unnoticed_damage.database

READ_BACK_METRIC = "pagestore_storage_read_back_bytes_total"
RELEASE_SECONDS = 5  # Ten retention rounds.


@contextlib.contextmanager
def fail_repairs(cluster):
    """Replaces the cache directories, in which a repair writes its output, with files."""
    paths = [path / "cache" for path in cluster.directory.glob("**/shard-*/worker-*")]
    assert paths
    for path in paths:
        shutil.rmtree(path, ignore_errors=True)
        path.touch()
    yield
    for path in paths:
        path.unlink()


def assert_log_is_retained(database, first_index):
    database.cluster.run("database", "set-retention", "db", "--retention=0")
    time.sleep(RELEASE_SECONDS)
    assert database.get_first_index() <= first_index + 1


def assert_release_loses_no_page(database, first_index, keys):
    wait_until(lambda: database.get_first_index() > first_index + 1, "the log is released")
    actions.erase_shard_caches(database.cluster)
    assert database.can_read_pages(keys)


def damage_page(database, key, layer_paths):
    for path in layer_paths:
        if (offset := path.read_bytes().find(database.wal.pages[key][100:116])) >= 0:
            flip_bit(path, offset)


@pytest.mark.parametrize("fault", ["flipped_bit", "missing_object"])
def test_unread_damage_is_repaired_before_the_log_is_released(database, fault):
    if fault == "flipped_bit":
        flip_bit(database.young_layer, 100_000)
    else:
        database.young_layer.unlink()
    actions.erase_shard_caches(database.cluster)
    database.release_log()
    assert database.can_read_pages(database.wal.pages)


def test_unread_damage_of_a_merged_shard_is_repaired(start_cluster):
    cluster = test_unnoticed_damage.start_small_archive_cluster(start_cluster)
    database = test_unnoticed_damage.LoggedDatabase(cluster, "--shards=2", "--retention=86400")
    database.append_new_pages(6)
    merged_id = cluster.run_json("shard", "merge", "db", "--shard=1", "--with=2")["shard"]["id"]
    (path,) = (p for p in list_objects(cluster, "layer") if parse_object_id(p)[0] == merged_id)
    flip_bit(path, 100_000)
    actions.erase_shard_caches(cluster)
    database.append_new_pages(1)
    database.release_log()
    assert database.can_read_pages(database.wal.pages)


@pytest.mark.parametrize(
    ("has_lost_block", "recovers_metadata"), [(False, False), (False, True), (True, True)]
)
def test_log_is_retained_while_a_repair_fails(database, has_lost_block, recovers_metadata):
    cluster = database.cluster
    first_index = database.get_first_index()
    if recovers_metadata:
        recover_with_damaged_layer(database)
        release_recovery_lease(cluster)
    else:
        flip_bit(database.young_layer, 100_000)
        actions.erase_shard_caches(cluster)
    if has_lost_block:  # Its log is released, so it must neither end the wait nor prolong it.
        key = list(database.wal.pages)[1400]
        damage_page(database, key, list_objects(cluster, "layer"))
        assert not database.can_read_pages([key])
    with fail_repairs(cluster):
        cluster.run("scrub", "--rate-mib=4000", check=False)
        assert any(database.young_layer.name in entry["name"] for entry in list_findings(cluster))
        assert_log_is_retained(database, first_index)
        cluster.restart_node("controller-1")
        assert_log_is_retained(database, first_index)
        # The repair's next attempts fail too, and then race with the release.
        cluster.kill_node(*actions.list_node_names(cluster, "log-server"))
    time.sleep(RELEASE_SECONDS)
    cluster.start()
    keys = database.young_keys if has_lost_block else database.wal.pages
    assert_release_loses_no_page(database, first_index, keys)


def test_log_is_retained_while_a_layer_cannot_be_read(database):
    first_index = database.get_first_index()
    recover_with_damaged_layer(database)
    with inject_open_error(database.cluster, database.young_layer):
        release_recovery_lease(database.cluster)
        assert_log_is_retained(database, first_index)
    assert_release_loses_no_page(database, first_index, database.wal.pages)


def test_damage_while_another_shard_delays_the_release_is_repaired(start_cluster):
    def find_first_layer(shard_id):
        paths = [p for p in list_objects(cluster, "layer") if parse_object_id(p)[0] == shard_id]
        return min(paths, key=parse_object_id, default=None)

    cluster = test_unnoticed_damage.start_small_archive_cluster(start_cluster, has_hooks=True)
    cluster.activate_hook("hold.storage.compaction")  # It would find the damage.
    database = test_unnoticed_damage.LoggedDatabase(cluster, "--shards=2", "--retention=86400")
    database.append_new_pages(6)
    for shard_id in (1, 2):  # A migration flushes.
        server_name = cluster.show_database("db")["shards"][shard_id - 1]["server"]
        (target_name,) = {"shard-1", "shard-2"} - {server_name}
        cluster.run("shard", "migrate", "db", f"--shard={shard_id}", f"--to={target_name}")
    wait_until(lambda: find_first_layer(1) and find_first_layer(2), "both shards have a layer")
    with inject_open_error(cluster, find_first_layer(2)):
        assert_log_is_retained(database, 0)
        wait_until(lambda: cluster.sum_metric(READ_BACK_METRIC) > 0, "shard 1 has read back")
        flip_bit(find_first_layer(1), 100_000)
    assert_release_loses_no_page(database, 1, database.wal.pages)


def test_second_damage_of_a_shared_layer_is_repaired_for_both_children(database):
    """The object is restored between the two, and the parent retires with the release."""
    cluster = database.cluster
    cluster.run("shard", "split", "db", "--shard=1")
    assert database.can_read_pages(database.append_new_pages(1))
    intact_content = database.young_layer.read_bytes()
    damage_page(database, database.young_keys[0], [database.young_layer])
    actions.erase_shard_caches(cluster)
    wait_until(lambda: database.can_read_pages(database.young_keys[:1]), "one child is repaired")
    database.young_layer.write_bytes(intact_content)
    retention_lsn = cluster.show_database("db")["retention_lsn"]
    cluster.run("database", "lease", "db", f"--lsn={retention_lsn}", "--duration=600")
    cluster.run("database", "set-retention", "db", "--retention=0")
    time.sleep(2 * RELEASE_SECONDS)  # Rounds see the finding, while the lease retains the log.
    cluster.run("scrub", "--rate-mib=4000")
    for key in database.young_keys[:16]:
        damage_page(database, key, [database.young_layer])
    first_index = database.get_first_index()
    cluster.run("database", "release-lease", "db", f"--lsn={retention_lsn}")
    assert_release_loses_no_page(database, first_index, database.wal.pages)


def test_damage_that_only_a_retiring_parent_has_found_is_repaired_for_its_children(database):
    cluster = database.cluster
    parent_lsn = cluster.run_json("shard", "status", "db")["replicas"][0]["published_lsn"]
    cluster.run("shard", "split", "db", "--shard=1")
    assert database.can_read_pages(database.append_new_pages(1))
    for key in database.young_keys[:16]:  # Pages of both children.
        damage_page(database, key, [database.young_layer])
    actions.erase_shard_caches(cluster)
    key = database.young_keys[0]
    with open_client(cluster) as client:
        reader = client.open_database("db")

        def is_repaired_by_parent():
            with contextlib.suppress(PagestoreError):
                pages = {key: database.wal.pages[key]}
                return count_wrong_pages(reader, pages, parse_lsn(parent_lsn)) == 0

        wait_until(is_repaired_by_parent, "shard 1 has repaired its layer")
    assert any(database.young_layer.name in entry["name"] for entry in list_findings(cluster))
    database.release_log()
    assert [shard["id"] for shard in cluster.show_database("db")["shards"]] == [2, 3]
    actions.erase_shard_caches(cluster)
    assert database.can_read_pages(database.wal.pages)
