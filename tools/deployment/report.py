"""Turns the collected files of one run into tables in Markdown; README.md has the method."""

import collections
import dataclasses
import json
import math
import os
import re
import statistics
import subprocess
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from tools.deployment.layout import NODE_COMMANDS
from tools.deployment.samples import HostSamples, Interval, format_number, load_hosts

JsonObject = dict[str, Any]
Row = Sequence[str]

# The counter that measures the progress of a server.
PROGRESS_COUNTERS = {
    "log": "^log_journal_written_bytes_total",
    "shard": "^storage_ingested_bytes_total",
}
# Each pattern selects counters of one unit, whose sum is one kind of work.
WORK_COUNTERS = {
    "log": ["^(log_replicated|stream_sent|log_journal_written)_bytes_total"],
    "shard": ["^storage_ingested_bytes_total", "^shard_read_keys_total"],
}
WAIT_COUNTER = r"^(log|shard|storage)_\w*(throttled|wait|saturated|pressure)\w*_seconds_total"
TRAFFIC_COUNTERS = {
    "Replication": "^log_replicated_bytes_total",
    "Streams to shards": "^stream_sent_bytes_total",
    "Layers from peers": "^storage_peer_fetched_bytes_total",
    "Uploads to the object store": "^s3_uploaded_bytes_total",
    "Downloads from the object store": "^s3_downloaded_bytes_total",
}
# A host differs from the median one if it exceeds it by this factor.
OUTLIER_FACTOR = 1.25
# Servers may still work on the load's backlog for this long after it has ended.
MAX_BACKLOG_SECONDS = 60


@dataclasses.dataclass
class Phase:
    name: str
    interval: Interval  # In which the servers' work counts for it.
    seconds: float
    megabytes: float
    offered_seconds: float  # 0 if the generators run at full speed.
    # By role and host, the Unix time at which it had finished.
    completion_times: dict[str, dict[str, float]]

    @property
    def main_interval(self) -> Interval:
        """Ends when 90% of all hosts had finished."""
        times = [time for hosts in self.completion_times.values() for time in hosts.values()]
        return self.interval[0], get_quantile(times, 0.9)


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def print_table(title: str, header: str, rows: Iterable[Row]) -> None:
    print(f"\n**{title}**\n\n| {header} |\n|{'---|' * (header.count('|') + 1)}")
    for row in rows:
        print(f"| {' | '.join(row)} |")


def merge_reports(directory: Path, bundle_directory: Path) -> JsonObject:
    paths = sorted(directory.rglob("generator-*.result"))
    command = [str(bundle_directory / "bin/pagestore"), "bench", "--json"]
    command += [f"--workload={paths[0].with_suffix('.toml')}"]
    command += [f"--merge={','.join(map(str, paths))}"]
    command += json.loads(paths[0].with_suffix(".arguments").read_text())
    environment = os.environ | {"LD_LIBRARY_PATH": str(bundle_directory / "lib")}
    # The exit status is 1 also for a complete report of a run with failed reads.
    output = subprocess.run(command, env=environment, stdout=subprocess.PIPE, check=False).stdout
    return parse_report(output, "the merge")


def parse_report(text: bytes, source: str) -> JsonObject:
    report = dict(json.loads(text or b'{"error": "no output"}'))
    if "error" in report:
        raise ValueError(f"{source} has no report: {report['error']}")
    return report


def list_phases(
    parts: dict[str, JsonObject], report: JsonObject, hosts_by_role: dict[str, list[HostSamples]]
) -> list[Phase]:
    def list_server_times(interval: Interval) -> dict[str, dict[str, float]]:
        return {
            role: {
                host.name: time
                for host in hosts_by_role.get(role, [])
                if (time := host.find_completion_time(pattern, interval))
            }
            for role, pattern in PROGRESS_COUNTERS.items()
        }

    preload_start = min(part["preload_start_unix_ms"] for part in parts.values()) / 1000
    preload_ends = {
        name: part["preload_start_unix_ms"] / 1000 + part["preload_seconds"]
        for name, part in parts.items()
    }
    preload = preload_start, max(preload_ends.values())
    preload_times = list_server_times(preload) | {"generator": preload_ends}
    load_start, seconds = report["start_unix_ms"] / 1000, report["duration_seconds"]
    load = load_start, load_start + seconds + MAX_BACKLOG_SECONDS
    load_times = list_server_times(load)
    load_megabytes = report["log_mb_per_s"] * seconds
    return [
        Phase("Preload", preload, preload[1] - preload[0], report["preload_mb"], 0, preload_times),
        Phase("Load", load, seconds, load_megabytes, seconds, load_times),
    ]


def list_duration_rows(
    phases: list[Phase], report: JsonObject, link_mb_per_s: float | None, log_host_count: int
) -> Iterator[Row]:
    for phase in phases:
        limit, method = "-", "No floors were measured"
        if link_mb_per_s:
            # Each byte enters three log hosts.
            link_count = min(report["database_count"], max(1, log_host_count // 3))
            limit = format_number(phase.megabytes / link_mb_per_s / link_count)
            method = f"Its log on {link_count} x {format_number(link_mb_per_s)} MB/s of links"
        rate = format_number(phase.megabytes / phase.seconds)
        if phase.offered_seconds:
            offered = statistics.mean(row["offered_log_mb_per_s"] for row in report["seconds"])
            rate += f" of {format_number(offered)} offered"
        yield phase.name, rate, format_number(phase.seconds), limit, method
    for event in report["events"]:
        name = f"{event['action'].capitalize()} at {event['at_seconds']:g} s"
        yield name, "", format_number(event["elapsed_seconds"]), "-", event["error"] or ""


def list_completion_rows(phases: list[Phase]) -> Iterator[Row]:
    for phase in phases:
        for role, times in phase.completion_times.items():
            if times:
                ends = [get_quantile(times.values(), q) - phase.interval[0] for q in (0.5, 0.9, 1)]
                figures = (f"{value:.1f}" for value in (*ends, ends[2] - ends[1]))
                yield phase.name, f"{len(times)} {role}", *figures


def list_request_rows(report: JsonObject, floors: JsonObject) -> Iterator[Row]:
    def format_latencies(latencies: JsonObject | None) -> list[str]:
        values = ((latencies or {}).get(key) for key in ("p50_us", "p99_us"))
        return ["-" if value is None else format_number(value / 1000) for value in values]

    read_floor = max(floors.get("reads", []), key=lambda row: row["p99_us"] or 0, default=None)
    rows = [
        ("Commit", report["commits"], floors.get("commit")),
        ("Read", report["reads"], read_floor),
        *(
            ("Read of the splitting shard", event["reads_during_split"], read_floor)
            for event in report["events"]
            if "reads_during_split" in event
        ),
        ("Append to its first read", report["append_to_read"], None),
        ("The generator's own delay of a read", report["send_delay"], None),
    ]
    for name, latencies, floor in rows:
        yield (
            name,
            f"{latencies['count']:,}",
            *format_latencies(latencies),
            *format_latencies(floor),
        )


def format_spread(hosts: list[HostSamples], measure: Callable[[HostSamples], float]) -> str:
    values = list(map(measure, hosts))
    return f"{format_number(statistics.median(values))}; {format_number(max(values))}"


def compute_loop_load(host: HostSamples, interval: Interval) -> float:
    worker_count = host.series.get("node_workers", [1])[-1]
    return host.compute_rate("^loop_step_seconds_sum", interval) / worker_count


def describe_waits(hosts: list[HostSamples], interval: Interval) -> str:
    """Returns each counter of waiting time, for the host on which it is highest."""
    waits = []
    for name in sorted({name for host in hosts for name in host.list_names(WAIT_COUNTER)}):
        rate = max(host.compute_rate(f"^{re.escape(name)}$", interval) for host in hosts)
        if rate >= 0.005:
            waits.append(f"`{name.replace('_seconds_total', '')}` {rate:.0%}")
    if read_count := sum(
        host.compute_rate("^shard_read_seconds_count", interval) for host in hosts
    ):
        wait_count = sum(host.compute_rate("^shard_replay_waits_total", interval) for host in hosts)
        waits.append(f"{wait_count / read_count:.0%} of the reads for their LSN")
    return ", ".join(waits)


def describe_usage(hosts: list[HostSamples], interval: Interval) -> Row:
    def format_rates(pattern: str, factor: float = 1) -> str:
        return format_spread(hosts, lambda host: factor * host.compute_rate(pattern, interval))

    def compute_idle_percent(host: HostSamples) -> float:
        used_cores = host.compute_rate("^machine_(busy|steal)_seconds_total", interval)
        return max(0, 100 - 100 * used_cores / host.series["machine_cores"][-1])

    return (
        format_rates("^process_user_seconds_total"),
        format_rates("^process_system_seconds_total"),
        format_spread(hosts, lambda host: round(100 * compute_loop_load(host, interval)))
        if hosts[0].role in NODE_COMMANDS
        else "-",
        format_rates("^link_sent_bytes_total", 1e-6),
        format_rates("^disk_busy_seconds_total", 100),
        format_rates("^machine_steal_seconds_total"),
        f"{statistics.median(map(compute_idle_percent, hosts)):.0f}",
        describe_waits(hosts, interval),
    )


def explain_last_host(last: HostSamples, hosts: list[HostSamples], interval: Interval) -> Row:
    def compute_ratio(pattern: str) -> float:
        median = statistics.median(host.compute_rate(pattern, interval) for host in hosts)
        rate = last.compute_rate(pattern, interval)
        return rate / median if median > 0 else math.inf if rate > 0 else 1

    work_ratio = max(map(compute_ratio, WORK_COUNTERS[last.role]))
    cpu_ratio = compute_ratio('process="node"')
    steal_cores = last.compute_rate("^machine_steal_seconds_total", interval)
    has_restarted = len(set(last.list_values("start_time_seconds", interval)) - {0}) > 1
    if has_restarted or 0 in last.list_values("node_is_up", interval)[1:]:
        cause = "A fault: its node restarted or did not answer"
    elif work_ratio > OUTLIER_FACTOR:
        cause = "More work"
    elif cpu_ratio > OUTLIER_FACTOR or steal_cores > 0.1 * last.series["machine_cores"][-1]:
        cause = "A slower machine"
    else:
        cause = "Waiting for others"
    load = f"{100 * compute_loop_load(last, interval):.0f}"
    return last.name, f"{work_ratio:.2f}", f"{cpu_ratio:.2f}", load, f"{steal_cores:.2f}", cause


def list_last_host_rows(
    phases: list[Phase], hosts_by_role: dict[str, list[HostSamples]]
) -> Iterator[Row]:
    """Of the hosts that finished in the same sample, the last is the one with the busiest loops."""
    for phase in phases:
        for role in PROGRESS_COUNTERS:
            if times := phase.completion_times[role]:
                interval = phase.interval[0], max(times.values())
                hosts = [host for host in hosts_by_role[role] if host.name in times]
                keys = [
                    (round(times[host.name], 1), compute_loop_load(host, interval))
                    for host in hosts
                ]
                last = hosts[keys.index(max(keys))]
                yield phase.name, *explain_last_host(last, hosts, interval)


def list_traffic_rows(hosts: list[HostSamples], phase: Phase) -> Iterator[Row]:
    interval = phase.interval[0], phase.interval[0] + phase.seconds
    counters = TRAFFIC_COUNTERS | {"All that the interfaces sent": "^link_sent_bytes_total"}
    for name, pattern in counters.items():
        megabytes = sum(host.compute_increase(pattern, interval) for host in hosts) / 1e6
        ratio = format_number(megabytes / phase.megabytes) if phase.megabytes else "-"
        yield name, format_number(megabytes / phase.seconds), ratio


def list_store_rows(hosts: list[HostSamples], phase: Phase) -> Iterator[Row]:
    interval = phase.interval[0], phase.interval[0] + phase.seconds
    rates: dict[str, dict[str, float]] = collections.defaultdict(
        lambda: collections.defaultdict(float)
    )
    for host in hosts:
        for name in host.list_names("^s3_requests_total"):
            cause, operation = re.findall(r'"(\w+)"', name)
            rates[cause][operation] += host.compute_rate(re.escape(name), interval)
    for cause, operations in sorted(rates.items()):
        if texts := [f"{name} {format_number(rate)}" for name, rate in operations.items() if rate]:
            yield cause, format_number(sum(operations.values())), ", ".join(texts)


def print_report(directory: Path, bundle_directory: Path) -> None:
    hosts_by_role = load_hosts(directory)
    all_hosts = [host for hosts in hosts_by_role.values() for host in hosts]
    parts = {
        path.stem: parse_report(path.read_bytes(), str(path))
        for path in directory.rglob("generator-*.report")
    }
    if not parts:
        raise ValueError(f"directory={directory} has no report of `host bench`")
    report = merge_reports(directory, bundle_directory) if len(parts) > 1 else [*parts.values()][0]
    floors: JsonObject = next(
        (json.loads(path.read_text()) for path in directory.rglob("floors.json")), {}
    )
    link_mb_per_s = min((link["mb_per_s"] for link in floors.get("links", [])), default=None)
    phases = list_phases(parts, report, hosts_by_role)

    print(
        "Hosts: " + ", ".join(f"{len(hosts)} {role}" for role, hosts in hosts_by_role.items()),
        f"Scale: {report['scale']:g}",
        f"Measurement from Unix time {report['start_unix_ms'] / 1000:.0f}",
        f"Reads: {report['checked_reads']:,} checked, {report['wrong_reads']:,} wrong, "
        f"{report['failed_reads']:,} failed",
        f"Failed writers: {report['failed_writers']}.",
        sep=". ",
    )
    print_table(
        "Duration and limit",
        "Phase | Log, MB/s | Seconds | Limit, s | How the limit is counted",
        list_duration_rows(phases, report, link_mb_per_s, len(hosts_by_role.get("log", []))),
    )
    print_table(
        "Seconds until the hosts had finished",
        "Phase | Hosts | Half | 90% | Last | Long tail",
        list_completion_rows(phases),
    )
    print_table(
        "Requests, in ms",
        "Request | Count | p50 | p99 | Floor p50 | Floor p99",
        list_request_rows(report, floors),
    )
    print_table(
        "Where the time went until 90% had finished: the median host; the busiest",
        "Phase | Role | Computing, cores | In the kernel, cores | Loops busy, % | Sent, MB/s | "
        "Disk busy, % | Steal, cores | CPUs idle, % | Waiting for",
        (
            (phase.name, role, *describe_usage(hosts, phase.main_interval))
            for phase in phases
            if any(phase.completion_times.values())
            for role, hosts in hosts_by_role.items()
        ),
    )
    print_table(
        "Why the last were last",
        "Phase | Host | Work / median | CPU time / median | Loops busy, % | Steal, cores | Cause",
        list_last_host_rows(phases, hosts_by_role),
    )
    print_table(
        "Network traffic during the load",
        "Cause | MB/s | For each byte of log",
        list_traffic_rows(all_hosts, phases[-1]),
    )
    print_table(
        "Requests to the object store during the load",
        "Object | Requests/s | Operations",
        list_store_rows(all_hosts, phases[-1]),
    )
