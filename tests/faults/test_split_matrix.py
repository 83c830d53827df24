"""Every step of a split against a kill and a pause of each participant, under load."""

import time

import pytest

from tests.faults import actions
from tests.support.cluster import wait_until

# The hook that holds each step, and how many splits have returned by then. The last three steps
# follow the cutover: before the children's first flush, the same after a child has split again,
# and before the promotion of the right child's secondary.
SPLIT_STEPS = [
    ("hold.split.recorded", 0),
    ("hold.split.staged", 0),
    ("hold.split.placed", 0),
    ("hold.split.ready", 0),
    ("hold.split.decided", 0),
    ("hold.storage.flush", 1),
    ("hold.storage.flush", 2),
    ("hold.migration.ready", 1),
]
WARM_REPLICAS = "--controller-options=warm-replica-reads=1"
# Longer than the controller's timeouts for suspicion and takeover.
OUTAGE_SECONDS = 1.5


def choose_victims(checker, participant, parent_id):
    cluster = checker.cluster
    database = checker.show_database()
    parent_server = next(shard for shard in database["shards"] if shard["id"] == parent_id)[
        "server"
    ]
    if participant == "primary":
        return [parent_server]
    if participant == "secondary":  # There are two servers, and the right child moves to this one.
        return list(set(actions.list_node_names(cluster, "shard-server")) - {parent_server})
    if participant == "log_leader":
        return [database["log"]["leader"]]
    if participant == "controller":
        return [cluster.find_active_controller()]
    return actions.list_node_names(cluster)


def split_with_fault(checker, step, participant, fault):
    """Returns the cutover LSNs by the IDs of the parents."""
    cluster = checker.cluster
    hook_name, finished_count = step
    cutover_lsns = {}
    cluster.activate_hook(hook_name)
    for index in range(max(finished_count, 1)):
        parent = actions.list_shards(checker, "active")[-1 if index > 0 else 0]
        split = actions.start_split(checker, parent)
        if finished_count > 0:
            cutover_lsns[parent["id"]] = actions.finish_split(split)["cutover_lsn"]
            checker.wait_for_progress()
    cluster.wait_for_hook(hook_name)
    checker.wait_for_progress()
    victims = choose_victims(checker, participant, parent["id"])
    with actions.inject_fault(cluster, fault, *victims):
        cluster.deactivate_hook(hook_name)
        if participant == "all":
            time.sleep(OUTAGE_SECONDS)
        else:  # The split ends, and every key is served, without the victim.
            split.wait(120)
            checker.wait_for_progress()
            checker.verify_pages()
    if finished_count == 0:
        cutover_lsns[parent["id"]] = actions.finish_split(split)["cutover_lsn"]
    checker.wait_for_progress()
    actions.wait_until_servers_are_up(cluster)
    if participant == "log_leader":
        actions.wait_until_log_replica_counts(checker, victims[0])
    return cutover_lsns


def check_each_step(checker, participant, fault):
    cutover_lsns = {}
    for step in SPLIT_STEPS:
        cutover_lsns |= split_with_fault(checker, step, participant, fault)
    sealed_shards = actions.list_shards(checker, "sealed")
    assert {shard["id"]: shard["end_lsn"] for shard in sealed_shards} == cutover_lsns
    assert (
        checker.assert_promises_kept()["split_count"] == len(cutover_lsns) == len(SPLIT_STEPS) + 1
    )


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("participant", ["primary", "secondary", "log_leader", "controller", "all"])
def test_split_survives_fault_at_each_step(start_small_cluster, start_checker, participant, fault):
    cluster = start_small_cluster(WARM_REPLICAS)
    checker = start_checker(cluster)
    wait_until(
        lambda: len(actions.list_shards(checker, "active")[0]["replicas"]) == 2,
        "a warm replica is placed",
    )
    check_each_step(checker, participant, fault)


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("participant", ["primary", "secondary", "log_leader", "controller", "all"])
def test_split_without_warm_replica_survives_fault_at_each_step(
    start_small_cluster, start_checker, participant, fault
):
    checker = start_checker(start_small_cluster("--controller-options=warm-replica-reads=0"))
    assert len(actions.list_shards(checker, "active")[0]["replicas"]) == 1
    check_each_step(checker, participant, fault)
