"""The resident memory of an overloaded shard server."""

import json
import re
from pathlib import Path

BUDGET_MIB = 256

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


def read_status_mib(pid, field):
    status = Path(f"/proc/{pid}/status").read_text()
    return int(re.search(rf"{field}:\s+(\d+) kB", status)[1]) / 1024


def test_overloaded_shard_server_stays_within_its_memory_budget(start_small_cluster, tmp_path):
    cluster = start_small_cluster(shard_server_count=1)
    workload_path = tmp_path / "workload.toml"
    workload_path.write_text(WORKLOAD)
    # Reads may time out on a slow machine.
    result = cluster.run("--json", "bench", f"--workload={workload_path}", check=False)
    report = json.loads(result.stdout)
    assert report["wrong_reads"] == 0
    assert report["checked_reads"] > 50_000
    pid = cluster.get_node("shard-1").pid
    peak_mib = read_status_mib(pid, "VmHWM") - read_status_mib(pid, "RssFile")
    # The allocator returns memory only once the budget is reached.
    assert BUDGET_MIB / 2 < peak_mib < 1.25 * BUDGET_MIB
