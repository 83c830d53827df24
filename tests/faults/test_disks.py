"""Empty, rolled-back and damaged disks under load."""

import shutil
import time
from pathlib import Path

import pytest

from tests.faults import actions
from tests.support.cluster import wait_until

# Several times as long as an election takes.
ELECTION_WINDOW_SECONDS = 3


def lose_acknowledged_appends_on_one_disk(checker, disk_fault):
    """Leaves the newest appends on the killed leader alone, and starts both followers."""
    cluster = checker.cluster
    leader, lagging_follower, victim = actions.get_log_roles(checker)
    data_directory = cluster.get_node(victim).data_directory
    snapshot_directory = cluster.directory / "snapshot"
    with actions.inject_fault(cluster, "pause", victim):
        shutil.copytree(data_directory, snapshot_directory)
    cluster.kill_node(lagging_follower)
    checker.wait_for_appends()
    assert actions.get_log_roles(checker)[0] == leader
    cluster.kill_node(leader, victim)
    shutil.rmtree(data_directory)
    if disk_fault == "rolled_back":
        snapshot_directory.rename(data_directory)
    cluster.start_node(lagging_follower)
    cluster.start_node(victim)


@pytest.mark.parametrize("disk_fault", ["empty", "rolled_back"])
def test_log_waits_for_the_only_replica_with_the_acknowledged_appends(
    start_small_cluster, start_checker, disk_fault
):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    lose_acknowledged_appends_on_one_disk(checker, disk_fault)
    time.sleep(ELECTION_WINDOW_SECONDS)
    cluster.start()
    checker.wait_for_progress()
    checker.assert_promises_kept()


def test_checker_detects_vote_of_rolled_back_disk(start_small_cluster, start_checker):
    # The end in etcd would reveal this rollback before the vote.
    cluster = start_small_cluster(
        hook_names=["defect.log.vote_while_recovering", "defect.log.ignore_journal_end"]
    )
    checker = start_checker(cluster, recovery_seconds=5, takeover_interval_ms=500)
    lose_acknowledged_appends_on_one_disk(checker, "rolled_back")
    checker.wait_for_increase(2, "writer_count")
    cluster.start()
    assert any(violation.startswith("P1") for violation in checker.finish()["violations"])


def test_each_log_disk_is_lost_in_turn_during_splits(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster, split_interval_ms=1000)
    for name in actions.list_node_names(cluster, "log-server"):
        cluster.erase_disk(name)
        cluster.start_node(name)

        def has_rejoined(name=name):
            log = checker.show_database()["log"]
            return log["members"][2:] == [name] and not log["leaving_members"]

        wait_until(has_rejoined, f"{name} is a voter with its new disk")
        actions.wait_until_log_replica_counts(checker, name)
    actions.erase_shard_caches(cluster)
    checker.wait_for_progress()
    checker.assert_promises_kept()


def damage_files(paths, first_offset, stride):
    """Inverts one byte in every stride bytes of each file."""
    damaged_count = 0
    for path in paths:
        content = bytearray(path.read_bytes())
        content[first_offset::stride] = bytes(byte ^ 0xFF for byte in content[first_offset::stride])
        path.write_bytes(content)
        damaged_count += 1
    assert damaged_count > 0


def test_damaged_layer_cache_is_never_served(start_small_cluster, start_checker):
    cluster = start_small_cluster(actions.COPY_LAYERS_OPTION, shard_server_count=1)
    checker = start_checker(cluster, flush_interval_ms=200)
    wait_until(lambda: actions.sum_metric(cluster, "storage_layers") >= 4, "layers are flushed")
    with actions.inject_fault(cluster, "kill", "shard-1"):
        data_directory = Path(cluster.get_node("shard-1").data_directory)
        damage_files(data_directory.rglob("*.layer"), 100, 3001)
    checker.wait_for_progress()
    checker.assert_promises_kept()
    assert actions.sum_metric(cluster, "storage_corruptions_total") > 0


def test_damaged_journal_is_repaired_from_the_other_replicas(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    checker.wait_for_increase(300, "acknowledged_count")
    victim = actions.get_log_roles(checker)[0]
    with actions.inject_fault(cluster, "kill", victim):
        paths = Path(cluster.get_node(victim).data_directory).rglob("*")
        damage_files([path for path in paths if path.stat().st_size >= 2**20], 50_000, 100_003)
    actions.wait_until_log_replica_counts(checker, victim)
    # Only the damaged replica and one other one remain.
    with actions.inject_fault(cluster, "kill", min(set(actions.get_log_roles(checker)) - {victim})):
        checker.wait_for_progress()
        checker.verify_pages()
    checker.assert_promises_kept()
