"""The checker passes a correct cluster, and names the broken promise in a defective one."""

import time

import pytest

from tests.faults import actions


def run_load(checker):
    for _ in range(2):
        actions.split_first_shard(checker)
        checker.wait_for_increase(300, "acknowledged_count")
    checker.wait_for_increase(2, "writer_count")


def test_correct_cluster_fences_writers_and_bounds_the_wait(start_small_cluster, start_checker):
    # Below the timeout of a call, so that the server must have ended the wait.
    checker = start_checker(
        start_small_cluster(), takeover_interval_ms=500, max_replay_wait_ms=10000
    )
    run_load(checker)
    summary = checker.assert_promises_kept()
    assert summary["fenced_append_count"] > 0 and summary["refusal_count"] > 0


def test_options_of_the_defect_tests_cause_no_violation(start_small_cluster, start_checker):
    cluster = start_small_cluster(hook_names=["defect.shard.skip_audit"])
    checker = start_checker(cluster, digests=0, takeover_interval_ms=200)
    run_load(checker)
    checker.wait_for_increase(20, "writer_count")
    checker.assert_promises_kept()


def test_checker_detects_calls_that_wait_for_an_outage(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster, availability_limit_ms=1000)
    with actions.inject_fault(cluster, "pause", *actions.list_node_names(cluster, "shard-server")):
        time.sleep(1.5)
    checker.wait_for_progress()
    violations = checker.finish()["violations"]
    assert {violation.split(":")[0] for violation in violations} == {"availability"}, violations


def test_checker_detects_unfenced_writer(start_small_cluster, start_checker):
    cluster = start_small_cluster(hook_names=["defect.log.ignore_writer_fencing"])
    # Appends stop for good once the log has an end that no writer knows.
    checker = start_checker(cluster, waits_for_progress=False, takeover_interval_ms=200)
    checker.wait_for_increase(20, "writer_count")
    assert any(violation.startswith("P1") for violation in checker.finish()["violations"])


@pytest.mark.parametrize(
    ("defect", "promise"),
    [
        ("shard.skip_replay_wait", "P2"),
        ("shard.serve_above_cutover", "P3"),
        ("router.drop_vm_clears", "P6"),
        ("router.drop_fsm_candidates", "P6"),
    ],
)
def test_checker_detects_defect(start_small_cluster, start_checker, defect, promise):
    cluster = start_small_cluster(hook_names=[f"defect.{defect}", "defect.shard.skip_audit"])
    # With digests the shard would refuse the wrong pages, and the checker might see none.
    checker = start_checker(cluster, digests=0, takeover_interval_ms=500, recovery_seconds=20)
    run_load(checker)
    violations = checker.finish()["violations"]
    assert any(violation.startswith(promise) for violation in violations), violations


@pytest.mark.parametrize(
    ("defect", "promises"),
    [
        ("shard.skip_replay_wait", ("P2",)),
        ("shard.serve_above_cutover", ("P3",)),
        ("router.drop_vm_clears", ("P4", "P6")),
        ("router.drop_fsm_candidates", ("P4", "P6")),
    ],
)
def test_digests_and_audit_hide_no_defect(start_small_cluster, start_checker, defect, promises):
    """A wrong page that the shard refuses is a permanent read error, which violates P4."""
    cluster = start_small_cluster(hook_names=[f"defect.{defect}"])
    checker = start_checker(cluster, takeover_interval_ms=500, recovery_seconds=20)
    run_load(checker)
    violations = checker.finish()["violations"]
    assert any(violation.startswith(promises) for violation in violations), violations
