"""Prints one line with the main figures of a `pagestore bench --json` report on standard input.

Latencies are in milliseconds. A figure that the report lacks, as in release 0.1.0, is "-".
"""

import argparse
import json
import sys
from typing import Any

JsonObject = dict[str, Any]

QUANTILE_KEYS = ("p50_us", "p99_us", "p999_us", "max_us")
SERVER_ROLES = ("log-server", "shard-server")
MAX_ERROR_LENGTH = 160
MAX_COLUMN_COUNT = 30


def format_milliseconds(*microseconds: int | None) -> str:
    """Joins the values with slashes, each with at least three significant digits."""
    return "/".join(
        "-" if value is None else format(value / 1e3, ".3g" if value < 100_000 else ".0f")
        for value in microseconds
    )


def format_quantiles(histogram: JsonObject) -> str:
    return format_milliseconds(*(histogram[key] for key in QUANTILE_KEYS))


def format_p99s(parent: JsonObject, *histogram_names: str) -> str:
    return format_milliseconds(*(parent.get(name, {}).get("p99_us") for name in histogram_names))


def format_server_usage(report: JsonObject, key: str) -> str:
    """A report has the usage of servers only if they ran on the generator's machine."""
    roles = report["roles"]
    return "+".join(
        str(round(roles[role][key], 2)) if role in roles else "-" for role in SERVER_ROLES
    )


def format_event(event: JsonObject) -> str:
    """Each pair of latencies is of reads and of commits."""
    stalls = format_milliseconds(event["max_read_stall_us"], event["max_commit_stall_us"])
    text = f"{event['action']}: seconds={event['elapsed_seconds']} max={stalls}"
    text += f" p99_5s={format_p99s(event, 'reads_5s_from_event', 'commits_5s_from_event')}"
    if "reads_before_split" in event:
        text += f" p99_before={format_p99s(event, 'reads_before_split')}"
    if event["error"]:
        text += f" error={event['error'][:MAX_ERROR_LENGTH]}"
    return f"[{text}]"


def format_summary(report: JsonObject) -> str:
    """Latencies are p50/p99/p99.9/maximum, floors are the p99s of reads and of commits, and sums
    are of log servers and shard servers."""
    storage = report.get("storage") or {}
    split_keys = ("split_read_p99_us", "split_read_p999_us", "split_read_max_us")
    figures = {
        "MB/s": round(report["log_mb_per_s"], 1),
        "reads": format_quantiles(report["reads"]),
        "split_p99/p99.9/max": format_milliseconds(*(report[key] for key in split_keys)),
        "commits": format_quantiles(report["commits"]),
        "floors": format_p99s(report, "floor_reads", "floor_commits"),
        "concurrent": format_p99s(report, "concurrent_floor_reads", "concurrent_floor_commits"),
        "send_delay": format_p99s(report, "send_delay"),
        "failed": report["failed_reads"],
        "wrong": report["wrong_reads"],
        "passes": (report.get("catch_up") or {}).get("passes"),
        "blocks_per_miss": storage.get("blocks_per_miss"),
        "write_amplification": storage.get("write_amplification"),
        "network": (report.get("network") or {}).get("bytes_per_log_byte"),
        "store_requests/s": (report.get("store_requests") or {}).get("requests_per_s"),
        "cores": format_server_usage(report, "cpu_cores"),
        "MiB": format_server_usage(report, "max_memory_mib"),
        "steal": report.get("steal_cores"),
    }
    fields = [f"{name}={'-' if value is None else value}" for name, value in figures.items()]
    fields += [format_event(event) for event in report["events"]]
    fields += [f"first_error={error[:MAX_ERROR_LENGTH]}" for error in report["errors"][:1]]
    return " ".join(fields)


def print_timeline(seconds: list[JsonObject]) -> None:
    """Prints the worst second of each of at most MAX_COLUMN_COUNT intervals."""
    step = -(-len(seconds) // MAX_COLUMN_COUNT)
    intervals = [seconds[start : start + step] for start in range(0, len(seconds), step)]
    print("MB/s:", *(round(min(s["log_mb_per_s"] for s in interval)) for interval in intervals))
    for name in ("reads", "commits"):
        p99s = (max(s[name]["p99_us"] or 0 for s in interval) for interval in intervals)
        print(f"{name} p99:", *map(format_milliseconds, p99s))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--timeline", action="store_true", help="add rates and p99s over time")
    arguments = parser.parse_args()
    report = json.load(sys.stdin)
    if "error" in report:
        print(report["error"], file=sys.stderr)
        return 1
    print(format_summary(report))
    if arguments.timeline:
        print_timeline(report["seconds"])
    return 0


if __name__ == "__main__":
    sys.exit(main())
