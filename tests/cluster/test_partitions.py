"""A busy shard uses several workers, and stays one shard for its users."""

import json

import pytest

from tests.faults.test_metadata_loss import export_pages
from tests.support.cluster import Cluster, wait_until

WORKLOAD = """
duration_seconds = 25
warmup_seconds = 0.2
floor_seconds = 0
busy_poll = false
{timeline}

[[databases]]
name = "db"
size_mib = 8
shards = 2
stripe_size_pages = 2
log_mb_per_s = 0.1
append_interval_ms = 20
skew = {{ zipf_exponent = 0, hot_shard = 1, hot_fraction = 1 }}
reads = {{ just_acknowledged = 300, cache_miss = 400 }}
"""
SPLIT_TIMELINE = 'timeline = [{ at_seconds = 20, action = "split", shard = 1 }]'
WORKER_COUNT = 3


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start(
            "--shard-servers=3",
            f"--workers={WORKER_COUNT}",
            "--memory-mib=768",
            "--controller-options=worker-reads=1000,load-operations=0",
        )
        yield cluster


def start_bench(cluster, timeline=""):
    path = cluster.directory / "workload.toml"
    path.write_text(WORKLOAD.format(timeline=timeline))
    process = cluster.start_command("bench", f"--workload={path}")
    wait_until(
        lambda: cluster.run("database", "show", "db", check=False).returncode == 0, "db exists"
    )
    return process


def finish_bench(process):
    output, errors = process.communicate(timeout=300)
    assert process.returncode == 0, errors
    report = json.loads(output)
    assert (report["wrong_reads"], report["failed_reads"]) == (0, 0)
    return report


def wait_for_divided_shard(cluster, excluded_server=None):
    def find_shard():
        shard = cluster.show_database("db")["shards"][0]
        locations = {(entry["server"], entry["worker"]) for entry in shard["partitions"]}
        expected = {(shard["server"], index) for index in range(WORKER_COUNT)}
        return locations == expected and shard["server"] != excluded_server and shard

    return wait_until(find_shard, "shard 1 has a partition on each worker of one server")


def test_divided_shard_migrates_and_fails_over_as_one_shard(cluster):
    bench = start_bench(cluster)
    shard = wait_for_divided_shard(cluster)
    assert (shard["id"], shard["state"], shard["hash_range"]) == (1, "active", "00000000-7fffffff")
    branch_lsn = cluster.run_json("database", "branch", "copy", "--from=db")["commit_lsn"]
    cluster.run("database", "lease", "db", f"--lsn={branch_lsn}", "--duration=900")
    assert [entry["id"] for entry in cluster.show_database("copy")["shards"]] == [1, 2]
    target = next(name for name in ("shard-1", "shard-2") if name != shard["server"])
    moved = cluster.run_json("shard", "migrate", "db", "--shard=1", f"--to={target}")
    assert {entry["server"] for entry in moved["partitions"]} == {target}
    cluster.kill_node(target)
    wait_for_divided_shard(cluster, excluded_server=target)
    finish_bench(bench)
    assert [entry["id"] for entry in cluster.show_database("db")["shards"]] == [1, 2]
    assert {row["id"] for row in cluster.run_json("shard", "status", "db")["replicas"]} == {1, 2}
    expected_files = export_pages(cluster, "db", branch_lsn, "parent")
    cluster.run("shard", "split", "copy", "--shard=1")
    assert expected_files and export_pages(cluster, "copy", branch_lsn, "branch") == expected_files


def test_divided_shard_splits_merges_and_rejoins_across_a_restart(cluster):
    report = finish_bench(start_bench(cluster, SPLIT_TIMELINE))
    (event,) = report["events"]
    assert (event["children"], event["worker_count"]) == ([3, 4], WORKER_COUNT)
    assert [entry["id"] for entry in report["databases"][0]["shards"]] == [1, 2, 3, 4]
    assert cluster.run_json("shard", "merge", "db", "--shard=3", "--with=4")["shard"]["id"] == 5
    cluster.stop()
    cluster.start()
    wait_until(
        lambda: len(cluster.show_database("db")["shards"][-1]["partitions"]) == 1,
        "the idle shard has one partition",
        180,
    )
    cluster.verify_database("db")
