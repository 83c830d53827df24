"""The data path under load while controllers and etcd fail."""

import pytest

from tests.faults import actions


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_appends_and_reads_continue_without_controllers_and_etcd(
    start_small_cluster, start_checker, fault
):
    cluster = start_small_cluster()
    checker = start_checker(cluster, takeover_interval_ms=1000)
    id_option = f"--database-id={checker.show_database()['id']}"
    # The cutover is only in the log, and etcd still lists the children as staged.
    with cluster.hold_at_hook("hold.split.decided"):
        split = actions.start_split(checker, actions.list_shards(checker, "active")[0])
        cluster.wait_for_hook("hold.split.decided")
        with actions.inject_fault(cluster, fault, "controller-1", "controller-2", "etcd-1"):
            checker.wait_for_increase(2, "writer_count")
            checker.wait_for_increase(500, "acknowledged_count", "client_answer_count")
            checker.verify_pages(id_option)
    split.communicate(timeout=120)
    assert checker.assert_promises_kept()["split_count"] == 1


def test_splits_and_failovers_continue_without_any_one_etcd_member(
    start_small_cluster, start_checker
):
    cluster = start_small_cluster("--etcd-members=3")
    checker = start_checker(cluster)
    for name, fault in (("etcd-1", "kill"), ("etcd-2", "pause"), ("etcd-3", "kill")):
        leader = actions.get_log_roles(checker)[0]
        with actions.inject_fault(cluster, fault, name, leader):
            actions.split_first_shard(checker)
            checker.wait_for_progress()
        actions.wait_until_log_replica_counts(checker, leader)
    assert checker.assert_promises_kept()["split_count"] == 3
