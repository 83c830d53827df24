"""Every step of a split against a kill and a pause of each participant, under load."""

import time

import pytest

from tests.faults import actions

SPLIT_STEPS = ["recorded", "staged", "flushed", "placed", "ready", "decided"]
# Longer than the controller's timeouts for suspicion and takeover.
OUTAGE_SECONDS = 1.5


def choose_victims(checker, participant, parent_id):
    cluster = checker.cluster
    database = checker.show_database()
    parent_server = next(shard for shard in database["shards"] if shard["id"] == parent_id)[
        "server"
    ]
    if participant == "parent":  # It hosts the left child too.
        return [parent_server]
    if participant == "child":  # There are two servers, and the right child is on the other one.
        return list(set(actions.list_node_names(cluster, "shard-server")) - {parent_server})
    if participant == "log_leader":
        return [database["log"]["leader"]]
    if participant == "controller":
        return [cluster.find_active_controller()]
    return actions.list_node_names(cluster)


def split_with_fault(checker, step, participant, fault):
    cluster = checker.cluster
    hook_name = f"hold.split.{step}"
    parent = actions.list_shards(checker, "active")[0]
    cluster.activate_hook(hook_name)
    split = actions.start_split(checker, parent)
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
    result = actions.finish_split(split)
    checker.wait_for_progress()
    actions.wait_until_servers_are_up(cluster)
    if participant == "log_leader":
        actions.wait_until_log_replica_counts(checker, victims[0])
    return parent["id"], result["cutover_lsn"]


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("participant", ["parent", "child", "log_leader", "controller", "all"])
def test_split_survives_fault_at_each_step(start_small_cluster, start_checker, participant, fault):
    checker = start_checker(start_small_cluster())
    cutovers = dict(split_with_fault(checker, step, participant, fault) for step in SPLIT_STEPS)
    sealed_shards = actions.list_shards(checker, "sealed")
    assert {shard["id"]: shard["end_lsn"] for shard in sealed_shards} == cutovers
    assert checker.assert_promises_kept()["split_count"] == len(SPLIT_STEPS)
