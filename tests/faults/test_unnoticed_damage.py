"""Damage that one shard has repaired does not outlast the log in another manifest."""

import time

import pytest
from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    keep_database_backup,
    open_client,
)
from tests.faults.test_recovery_sources import wait_for_retention
from tests.faults.test_recovery_with_damage import flush_shard, recover_metadata
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.stored_objects import flip_bit, list_objects, parse_object_id, run_scrub
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


class LoggedDatabase:
    def __init__(self, cluster, *options):
        self.cluster, self.wal = cluster, WalGenerator()
        cluster.run("database", "create", "db", "--stripe-size=1", *options)

    def append_new_pages(self, chunk_count):
        keys = [make_key(len(self.wal.pages) + index) for index in range(128 * chunk_count)]
        with open_client(self.cluster) as client:
            writer = client.open_database("db").open_writer()
            for index, key in enumerate(keys):
                self.wal.append_page_image(key)
                if index % 128 == 127:
                    writer.append(self.wal.take_chunk())
        return keys

    def get_first_index(self):
        with open_client(self.cluster) as client:
            return client.open_database("db").get_log_status().first_index

    def can_read_pages(self, keys):
        pages = {key: self.wal.pages[key] for key in keys}
        with open_client(self.cluster) as client:
            try:
                assert count_wrong_pages(client.open_database("db"), pages, self.wal.end_lsn) == 0
            except PagestoreError as error:
                assert "corruption" in str(error)
                return False
        return True

    def release_log(self):
        first_index = self.get_first_index()
        self.cluster.run("database", "set-retention", "db", "--retention=0")
        wait_until(lambda: self.get_first_index() > first_index + 1, "the log is released")


class LayeredDatabase(LoggedDatabase):
    """Has 16 MiB whose log is released, and young_layer, which the log and the backup have."""

    def __init__(self, cluster):
        super().__init__(cluster, "--shards=1", "--retention=0")
        self.append_new_pages(16)
        wait_for_retention(cluster, self.wal)
        wait_until(lambda: self.get_first_index() > 1, "the log is released")
        time.sleep(3)  # A round that is still due would store a later backup.
        cluster.run("database", "set-retention", "db", "--retention=86400")
        self.young_keys = self.append_new_pages(3)
        assert_pages_match(cluster, "db", self.wal)
        flush_shard(cluster, self.wal.end_lsn)
        cluster.run("database", "set-retention", "db", "--retention=90000")  # Stores a backup.
        time.sleep(1)
        self.young_layer = max(list_objects(cluster, "layer"), key=parse_object_id)


def start_small_archive_cluster(start_cluster, has_hooks=False):
    """Its archive objects have 1 MiB."""
    options = ["--memory-mib=256", "--log-server-options=memory-mib=128"]
    return start_cluster(*SMALL_CLUSTER, *options, has_hooks=has_hooks)


@pytest.fixture
def database(start_cluster):
    return LayeredDatabase(start_small_archive_cluster(start_cluster))


@pytest.mark.parametrize(
    ("runs_scrub", "restarts_servers"),
    [
        (True, False),
        (False, False),
        (False, True),
    ],
)
def test_sibling_of_a_repaired_child_loses_no_page(database, runs_scrub, restarts_servers):
    cluster = database.cluster
    cluster.run("shard", "split", "db", "--shard=1")
    assert database.can_read_pages(database.append_new_pages(1))
    content = database.young_layer.read_bytes()
    for key in database.young_keys[:16]:  # Pages of both children.
        flip_bit(database.young_layer, content.index(database.wal.pages[key][100:116]))
    actions.erase_shard_caches(cluster)
    wait_until(lambda: database.can_read_pages(database.young_keys[:1]), "one child is repaired")
    if restarts_servers:
        time.sleep(1)  # The repair is published.
        actions.erase_shard_caches(cluster)
    if runs_scrub:
        assert run_scrub(cluster)["unrepaired_count"] == 0
    database.release_log()
    check_promise(database.can_read_pages(database.wal.pages), "the sibling has lost a page")


@pytest.mark.parametrize(
    ("extension", "runs_scrub"),
    [
        ("layer", False),
        ("manifest", True),
        ("manifest", False),
    ],
)
def test_recovery_repeats_a_repair_whose_publication_is_lost(database, extension, runs_scrub):
    cluster = database.cluster
    saved_paths = list_objects(cluster, extension)
    flip_bit(database.young_layer, 100_000)
    with keep_database_backup(cluster):
        assert [finding["repaired_from"] for finding in run_scrub(cluster)["findings"]] == ["log"]
    for path in list_objects(cluster, extension) - saved_paths:
        path.unlink()
    recover_metadata(cluster)
    if runs_scrub:
        assert run_scrub(cluster)["unrepaired_count"] == 0
    # These commands replace the waits for the recovery's lease and for the retention window.
    (lease,) = cluster.run_json("database", "retention", "db")["leases"]
    cluster.run("database", "release-lease", "db", f"--lsn={lease['lsn']}", "--holder=recovery")
    database.release_log()
    check_promise(database.can_read_pages(database.wal.pages), "a repaired page is lost")
