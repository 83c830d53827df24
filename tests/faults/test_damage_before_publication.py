"""Objects are damaged after their upload, but before etcd has the pointer to their manifest."""

import contextlib

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.faults.test_corruption import erase_shard_disks, run_scrub
from tests.faults.test_recovery_with_damage import flush_shard, request_flush
from tests.security import wire
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects


@pytest.mark.parametrize("kills_servers", [False, True])
@pytest.mark.parametrize("object_kind", ["layer", "manifest"])
def test_unpublished_objects_are_replaced(start_cluster, object_kind, kills_servers):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    flush_shard(cluster, wal.end_lsn)
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    manifest_paths = list_objects(cluster, "manifest")
    request_flush(cluster)  # The new primary's first upload needs etcd.
    wait_until(lambda: list_objects(cluster, "manifest") - manifest_paths, "a manifest is stored")
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    manifest_paths = list_objects(cluster, "manifest")

    database_id = cluster.show_database("db")["id"]
    cluster.pause_node("etcd-1")
    with pytest.raises(wire.RemoteError, match="flush timed out"):
        request_flush(cluster, database_id)
    wait_until(lambda: list_objects(cluster, "manifest") - manifest_paths, "a manifest is stored")
    if kills_servers:
        cluster.kill_node("shard-1", "shard-2")
    for path in list_objects(cluster, object_kind):
        with contextlib.suppress(FileNotFoundError):  # It has been collected.
            path.write_bytes(bytes(path.stat().st_size))
    cluster.resume_node("etcd-1")
    cluster.start()

    wait_until(lambda: run_scrub(cluster)[0] == 0, "the scrub succeeds")
    erase_shard_disks(cluster)
    assert_pages_match(cluster, "db", wal)
    wait_until(lambda: run_scrub(cluster) == (0, []), "the scrub has no finding")
