"""Planted replay bugs on generator traffic, each of which the cluster must detect by itself."""

import json

import pytest

from tests.support.cluster import wait_until

pytestmark = pytest.mark.expects_events("corruption_found", "image_failed")

WORKLOAD = """
duration_seconds = 2
warmup_seconds = 0
floor_seconds = 0
busy_poll = false

[[databases]]
name = "db"
size_mib = 4
shards = 4
stripe_size_pages = 8
log_mb_per_s = 0.5
append_interval_ms = 10
mix = { preset = "uniform" }
"""
READS = "reads = { just_acknowledged = 300 }\n"
NO_DIGESTS = "digests = false\n"
FAILURES = "pagestore_replay_verification_failures_total"
REPLAY_DEFECTS = ["replay.skip_delta", "replay.double_delta", "replay.write_wrong_byte"]


@pytest.fixture
def run_workload(start_cluster, tmp_path):
    """Returns a function that returns the cluster and the report of `bench`."""

    def run(workload, *defects):
        options = ["--shard-servers=2", "--workers=1", "--memory-mib=512"]
        cluster = start_cluster(*options, has_hooks=True)
        for defect in defects:
            cluster.activate_hook(f"defect.{defect}")
        path = tmp_path / "workload.toml"
        path.write_text(workload)
        result = cluster.run("--json", "bench", "--workload", path, check=False)
        return cluster, json.loads(result.stdout)

    return run


def test_correct_cluster_raises_no_alarm(run_workload):
    cluster, report = run_workload(WORKLOAD + READS)
    assert (report["wrong_reads"], report["failed_reads"]) == (0, 0)
    audit = cluster.run_json("audit", "db", "--window-kib=256")
    assert min(audit["page_count"], audit["fsm_slot_count"], audit["size_count"]) > 0
    for name in ("pagestore_storage_verified_versions_total", "pagestore_audit_keys_total"):
        wait_until(lambda name=name: cluster.sum_metric(name) > 0, f"{name} rises")
    assert cluster.sum_metric(FAILURES) + cluster.sum_metric("pagestore_audit_findings_total") == 0


@pytest.mark.parametrize("defect", REPLAY_DEFECTS)
def test_digests_let_no_read_return_a_wrong_page(run_workload, defect):
    cluster, report = run_workload(WORKLOAD + READS, defect, "shard.skip_audit")
    assert report["wrong_reads"] == 0 and report["failed_reads"] > 0
    assert cluster.sum_metric(FAILURES) > 0


@pytest.mark.parametrize("defect", [*REPLAY_DEFECTS, "router.drop_vm_clears"])
def test_digests_reveal_a_defect_without_reads(run_workload, defect):
    cluster, _ = run_workload(WORKLOAD, defect, "shard.skip_audit")
    wait_until(lambda: cluster.sum_metric(FAILURES) > 0, "the background verifier fails a page")


@pytest.mark.parametrize(
    ("defect", "key_part"),
    [
        ("router.drop_vm_clears", ":vm:"),
        ("router.drop_fsm_candidates", ":fsm:"),
        ("replay.write_wrong_byte", ":main:"),
    ],
)
def test_complete_audit_needs_no_digests(run_workload, defect, key_part):
    cluster, _ = run_workload(WORKLOAD + NO_DIGESTS, defect, "shard.skip_audit")
    result = cluster.run("--json", "audit", "db", "--window-kib=256", check=False)
    assert result.returncode == 1
    report = json.loads(result.stdout)
    assert any(key_part in finding["key"] for finding in report["findings"]), result.stderr
    assert cluster.sum_metric("pagestore_audit_findings_total") >= report["finding_count"]


def test_audit_quarantines_the_page(run_workload):
    defects = ["replay.write_wrong_byte", "shard.skip_audit"]
    cluster, _ = run_workload(WORKLOAD + NO_DIGESTS, *defects)
    finding = json.loads(cluster.run("--json", "audit", "db", check=False).stdout)["findings"][0]
    relation, fork, block = finding["key"].split(":")
    options = [f"--relation={relation}", f"--fork={fork}", f"--block={block}"]
    options.append(f"--lsn={finding['last_lsn']}")
    result = cluster.run("page", "get", "db", *options, check=False)
    assert result.returncode == 1 and b"evidence=audit" in result.stderr
    assert b"evidence=audit" in cluster.run("page", "explain", "db", *options).stdout


def test_audit_reports_a_wrong_free_space(run_workload):
    cluster, _ = run_workload(WORKLOAD + NO_DIGESTS, "replay.skip_delta", "shard.skip_audit")
    result = cluster.run("--json", "audit", "db", "--window-kib=16", check=False)
    findings = json.loads(result.stdout)["findings"]
    assert any("has_wrong_free_space=true" in finding["cause"] for finding in findings)


def test_background_audit_finds_dropped_vm_clears(run_workload):
    workload = WORKLOAD.replace("duration_seconds = 2", "duration_seconds = 14") + NO_DIGESTS
    cluster, _ = run_workload(workload, "router.drop_vm_clears")
    wait_until(lambda: cluster.sum_metric("pagestore_audit_findings_total") > 0, "an audit fails")
