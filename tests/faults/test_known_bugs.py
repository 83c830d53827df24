"""Split and durability scenarios that have broken other page stores. README.md has the rest."""

import pytest

from tests.faults import actions
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

FAST_COLLECTION = "--controller-options=collection-interval=0.5"


def get_replica_status(checker, shard_id):
    """Returns the status of the shard's primary."""
    replicas = checker.cluster.run_json("shard", "status", checker.database)["replicas"]
    return next(replica for replica in replicas if replica["id"] == shard_id)


def get_published_lsn(checker, shard_id):
    return parse_lsn(get_replica_status(checker, shard_id)["published_lsn"] or "0/0")


def wait_for_publication(checker, shard_id):
    lsn = parse_lsn(checker.show_database()["commit_lsn"])
    wait_until(lambda: get_published_lsn(checker, shard_id) >= lsn, f"{shard_id=} publishes {lsn=}")


def test_split_is_not_both_aborted_and_committed(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster, shards=1)
    with cluster.hold_at_hook("hold.split.ready"):
        split = actions.start_split(checker, actions.list_shards(checker, "active")[0])
        cluster.wait_for_hook("hold.split.ready")
        first_controller = cluster.find_active_controller()
        cluster.pause_node("controller-1", "controller-2")  # The first is about to commit.
    # The successor aborts, as a controller of release 0.1 did when a child did not catch up.
    with cluster.hold_at_hook("fault.controller.abort_split"):
        cluster.resume_node(*({"controller-1", "controller-2"} - {first_controller}))
        assert "aborted" in split.communicate(timeout=120)[1]
    cluster.resume_node(first_controller)
    checker.wait_for_increase(200, "acknowledged_count")
    assert [shard["state"] for shard in checker.show_database()["shards"]] == ["active"]
    actions.split_first_shard(checker)
    checker.wait_for_progress()
    summary = checker.assert_promises_kept()
    assert (summary["aborted_split_count"], summary["split_count"]) == (1, 1)


def test_stripe_size_of_one_shard_survives_restart_and_split(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster, shards=1, stripe_size=3)
    with actions.inject_fault(cluster, "kill", *actions.list_node_names(cluster)):
        pass
    checker.wait_for_progress()
    actions.split_first_shard(checker)  # The checker's clients still have the map of one shard.
    checker.wait_for_progress()
    assert checker.show_database()["stripe_size"] == 3
    checker.assert_promises_kept()


def test_read_waits_for_its_own_shard_and_not_for_a_sibling(start_small_cluster, start_checker):
    cluster = start_small_cluster(shard_server_count=1)
    checker = start_checker(cluster, shards=1)
    actions.split_first_shard(checker)
    checker.wait_for_progress()
    # Each client of the checker reaches both children over one connection.
    with cluster.hold_at_hook("hold.shard.replay.3"):
        cluster.restart_node("shard-1")
        cluster.wait_for_hook("hold.shard.replay.3")
        checker.wait_for_increase(300, "acknowledged_count")
        checker.wait_for_progress()
        sibling, held = (get_replica_status(checker, shard_id) for shard_id in (2, 3))
        assert parse_lsn(held["replayed_lsn"]) < parse_lsn(sibling["replayed_lsn"])
        assert sibling["read_count"] > 0
    checker.wait_for_progress()
    checker.assert_promises_kept()


def test_published_position_does_not_pass_a_failed_flush(start_small_cluster, start_checker):
    cluster = start_small_cluster(FAST_COLLECTION)
    checker = start_checker(cluster, flush_interval_ms=200, retention_seconds=2)
    wait_for_publication(checker, 1)
    object_directory = cluster.directory / "objects"
    detached_directory = object_directory.rename(cluster.directory / "detached")
    checker.wait_for_appends()
    outage_lsn = parse_lsn(checker.show_database()["commit_lsn"])
    checker.wait_for_increase(600, "acknowledged_count")
    assert actions.sum_metric(cluster, "storage_background_failures_total") > 0
    assert get_published_lsn(checker, 1) < outage_lsn
    with actions.inject_fault(cluster, "kill", "shard-1", "shard-2"):
        detached_directory.rename(object_directory)
    actions.erase_shard_caches(cluster)
    actions.split_first_shard(checker)
    checker.wait_for_progress()
    checker.assert_promises_kept()


@pytest.mark.parametrize("is_parent_sealed", [False, True])
def test_zombie_shard_server_neither_publishes_nor_serves_stale_pages(
    start_small_cluster, start_checker, is_parent_sealed
):
    cluster = start_small_cluster(FAST_COLLECTION, shard_server_count=3)
    checker = start_checker(cluster, shards=1, flush_interval_ms=100, retention_seconds=2)
    wait_for_publication(checker, 1)
    zombie = actions.list_shards(checker, "active")[0]["server"]
    with actions.inject_fault(cluster, "pause", zombie):
        wait_until(
            lambda: actions.list_shards(checker, "active")[0]["server"] != zombie, "shard 1 moves"
        )
        for name in sorted({"shard-1", "shard-2", "shard-3"} - {zombie}) * 2:
            cluster.run("shard", "migrate", "db", "--shard=1", f"--to={name}")
            checker.wait_for_progress()
        if is_parent_sealed:
            actions.split_first_shard(checker)
        lsn = parse_lsn(checker.show_database()["commit_lsn"])
        wait_until(
            lambda: parse_lsn(checker.show_database()["retention_lsn"]) > lsn,
            "the zombie's history has expired",
        )
        cluster.pause_node("controller-1", "controller-2")  # Nobody tells the zombie.
    checker.wait_for_increase(400, "acknowledged_count", "client_answer_count")
    cluster.resume_node("controller-1", "controller-2")
    actions.erase_shard_caches(cluster)
    checker.wait_for_progress()
    checker.assert_promises_kept()
