"""A drain of a shard whose primary has not noticed the loss of a stored object."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects, run_scrub


@pytest.mark.parametrize("extension", ["manifest", "layer"])
@pytest.mark.parametrize("runs_scrub", [False, True])
def test_drain_ends_although_an_object_is_missing(start_cluster, extension, runs_scrub):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    first_name = cluster.show_database("db")["shards"][0]["server"]
    assert_pages_match(cluster, "db", wal)
    flush_shard(cluster, wal.end_lsn)
    assert_pages_match(cluster, "db", wal)
    # The drain's target is then shard-3, which has no copy of the manifest.
    cluster.start("--shard-servers=3")
    cluster.run("node", "drain", first_name)

    for path in list_objects(cluster, extension):
        path.unlink()
    if runs_scrub:
        assert run_scrub(cluster)["unrepaired_count"] == 0
    name = cluster.show_database("db")["shards"][0]["server"]
    drain = cluster.start_command("node", "drain", name)
    wait_until(lambda: drain.poll() == 0, f"{name} is drained", 12)
    assert_pages_match(cluster, "db", wal)
