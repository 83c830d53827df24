"""The resident memory of overloaded servers."""

import json

from tests.support.cluster import read_peak_memory_ratio

# The log is twice the budget. The scans that arrive during the pause ask for three times it.
WORKLOAD = """
duration_seconds = 8
warmup_seconds = 0
floor_seconds = 0
busy_poll = false

[[databases]]
name = "db"
size_mib = 384
shards = 8
log_mb_per_s = 16
reads = { scan = 300, history = 2000, history_seconds = 2 }

[[timeline]]
at_seconds = 2
action = "pause"
node = "shard-1"
duration_seconds = 3
"""


def test_overloaded_servers_stay_within_their_memory_budgets(start_small_cluster, tmp_path):
    cluster = start_small_cluster(shard_server_count=1)
    workload_path = tmp_path / "workload.toml"
    workload_path.write_text(WORKLOAD)
    # Reads may time out on a slow machine.
    result = cluster.run("--json", "bench", f"--workload={workload_path}", check=False)
    report = json.loads(result.stdout)
    assert report["wrong_reads"] == 0
    assert report["checked_reads"] > 50_000
    ratios = {node.name: read_peak_memory_ratio(node.pid) for node in cluster.list_nodes()}
    assert ratios["shard-1"] > 0.5
    assert ratios["log-1"] > 0
    assert max(ratios.values()) < 1, ratios
