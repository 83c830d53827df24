"""Summarizes the JSON report of a fleet workload, which it reads from standard input."""

import json
import sys
from typing import Any

SECONDS_PER_COLUMN = 2
LATENCY_NAMES = ("commits", "send_delay", "floor_commits", "concurrent_floor_commits")


def format_latencies(histogram: dict[str, Any]) -> str:
    return "/".join(f"{(histogram[k] or 0) / 1e3:.1f}" for k in ("p50_us", "p99_us", "max_us"))


def main() -> int:
    report = json.load(sys.stdin)
    if "groups" not in report:
        print(report)
        return 1
    totals = ("preload_seconds", "log_mb_per_s", "wrong_reads", "failed_reads", "failed_writers")
    print(*(f"{name}={report[name]}" for name in totals))
    print("p50/p99/max ms:")
    print(*(f"{g['name']}={format_latencies(g['reads'])}" for g in report["groups"]))
    print(*(f"{name}={format_latencies(report[name])}" for name in LATENCY_NAMES))
    for name in ("reads", "commits"):
        values = [second[name]["p99_us"] or 0 for second in report["seconds"]]
        starts = range(0, len(values), SECONDS_PER_COLUMN)
        print(
            f"{name} p99:", *(round(max(values[i : i + SECONDS_PER_COLUMN]) / 1e3) for i in starts)
        )
    print("cores/MiB/read MB/s/written MB/s:")
    for role, usage in report["roles"].items():
        if usage["process_count"]:
            keys = ("cpu_cores", "max_memory_mib", "disk_read_mb_per_s", "disk_write_mb_per_s")
            print(role, "/".join(f"{usage[key]:.1f}" for key in keys))
    return 0


if __name__ == "__main__":
    sys.exit(main())
