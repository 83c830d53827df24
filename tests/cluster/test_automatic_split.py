"""The controller's automatic splits and read replicas, with thresholds that any machine reaches.

PAGESTORE_HOT_SHARD_DELAY=15 selects the default delay, and `pytest -rP` prints the figures.
"""

import json
import math
import os
import time

import pytest

from tests.support.cluster import Cluster, wait_until

WORKLOAD = """
duration_seconds = {duration_seconds}
warmup_seconds = 0.2
floor_seconds = 0
busy_poll = false

[[databases]]
name = "{name}"
size_mib = 8
shards = 4
stripe_size_pages = {stripe_size_pages}
log_mb_per_s = 0.02
append_interval_ms = 20
schema = {{ indexes_per_table = 0 }}
skew = {{ zipf_exponent = 0, hot_shard = {hot_shard_id}, hot_fraction = {hot_fraction} }}
reads = {{ cache_miss = 800 }}
"""
DELAY_SECONDS = int(os.environ.get("PAGESTORE_HOT_SHARD_DELAY", "6"))
DURATION_SECONDS = 8 + 2 * DELAY_SECONDS


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start(
            "--workers=1",
            "--memory-mib=256",
            f"--controller-options=worker-reads=1000,hot-shard-delay={DELAY_SECONDS}",
        )
        yield cluster


def start_bench(cluster, name, **parameters):
    path = cluster.directory / f"{name}.toml"
    path.write_text(WORKLOAD.format(name=name, duration_seconds=DURATION_SECONDS, **parameters))
    process = cluster.start_command("bench", f"--workload={path}")
    wait_until(
        lambda: cluster.run("database", "show", name, check=False).returncode == 0,
        f"database {name} exists",
    )
    return process


def finish_bench(process):
    output, errors = process.communicate(timeout=300)
    assert process.returncode == 0, errors
    assert json.loads(output)["wrong_reads"] == 0


def measure_peak_read_share(cluster, name):
    """Returns the busiest server's fraction of the database's reads in the next two seconds.

    Returns NaN if there are fewer than 200 reads.
    """
    counts = {}
    for sign, delay_seconds in [(-1, 2), (1, 0)]:
        for replica in cluster.run_json("shard", "status", name)["replicas"]:
            server = replica["server"]
            counts[server] = counts.get(server, 0) + sign * (replica["read_count"] or 0)
        time.sleep(delay_seconds)
    read_count = sum(counts.values())
    return max(counts.values()) / read_count if read_count >= 200 else math.nan


def wait_for_peak_read_share(cluster, name, low, high):
    def measure_share():
        share = measure_peak_read_share(cluster, name)
        return low <= share <= high and share

    return wait_until(measure_share, f"the busiest server has {low} to {high} of the reads", 20)


def list_shards(cluster, name, key):
    return [shard for shard in cluster.show_database(name)["shards"] if key(shard)]


def list_sealed_ids(cluster, name):
    return [shard["id"] for shard in list_shards(cluster, name, lambda s: s["state"] == "sealed")]


def run_hot_spot(cluster, name, shard_id):
    bench = start_bench(cluster, name, stripe_size_pages=2, hot_shard_id=shard_id, hot_fraction=0.9)
    start_time = time.monotonic()
    share_before = wait_for_peak_read_share(cluster, name, 0.8, 1)
    wait_until(lambda: list_sealed_ids(cluster, name), "a shard has split")
    split_seconds = time.monotonic() - start_time
    share_after = wait_for_peak_read_share(cluster, name, 0, 0.65)
    finish_bench(bench)
    print(f"{shard_id=} {split_seconds=:.1f} {share_before=:.2f} {share_after=:.2f}")
    assert list_sealed_ids(cluster, name) == [shard_id]


def test_only_the_hot_shard_splits_as_the_hot_spot_moves(cluster):
    run_hot_spot(cluster, "first", 2)
    run_hot_spot(cluster, "second", 3)
    metrics = cluster.read_metrics(cluster.find_active_controller())
    operations = {
        key: count for key, count in metrics.items() if "automatic_operations" in key and count > 0
    }
    assert operations == {
        'pagestore_controller_automatic_operations_total{kind="split",reason="load"}': 2
    }


def test_hot_stripe_is_reported_and_its_replicas_share_the_reads(cluster):
    bench = start_bench(cluster, "db", stripe_size_pages=2048, hot_shard_id=1, hot_fraction=0)
    shards = wait_until(
        lambda: list_shards(cluster, "db", lambda shard: shard["hot_stripe"]), "a stripe is hot"
    )
    first_hash, last_hash = shards[0]["hash_range"].split("-")
    assert first_hash <= shards[0]["hot_stripe"] <= last_hash
    wait_for_peak_read_share(cluster, "db", 0, 0.65)
    finish_bench(bench)
    assert list_sealed_ids(cluster, "db") == []
    metrics = cluster.read_metrics(cluster.find_active_controller())
    assert metrics["pagestore_controller_hot_stripes"] == 1
