"""Runs `pagestore bench` on one database, and prints where the time of each phase goes.

Further arguments go to `pagestore bench`. bench/README.md explains the output.
"""

import argparse
import bisect
import contextlib
import dataclasses
import gc
import json
import os
import re
import subprocess
import tempfile
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

from bench import latency_trace, profile_analysis, trace_analysis
from bench.latency_trace import Snapshot
from bench.summary import JsonObject, format_milliseconds, format_quantiles
from bench.trace_analysis import Event, Timeline, Trace, get_quantile

PROFILE_SECONDS = 3
MIN_COMPUTE_NS = PROFILE_SECONDS * 10**7  # 1% of the profile.
POLL_SECONDS = 0.05
PROBE_MIB = 2048
FLOOR_NAMES = ("floor_reads", "floor_commits", "concurrent_floor_reads", "concurrent_floor_commits")
NETWORK_FRAME = re.compile(r"^(send|recv)(to|from|msg)$|^(IPSec|crypto|ssl)$")
DISK_FRAME = re.compile(r"^(io_uring_enter|io_wq|p?(read|write)v?(64|2)?|f(data)?sync|fallocate)$")

# The shard ID, the partition ID and the server.
ReplicaKey = tuple[int, int, str]


@dataclasses.dataclass
class Run:
    report: JsonObject = dataclasses.field(default_factory=dict)
    # At the start and the end of the preload, and at each second of the load.
    snapshots: list[Snapshot] = dataclasses.field(default_factory=list)
    preload_end_lsn: int = 0
    # The time, and the rows of `shard status`.
    statuses: list[tuple[int, list[JsonObject]]] = dataclasses.field(default_factory=list)


def parse_lsn(text: str | None) -> int:
    high, low = (text or "0/0").split("/")
    return int(high, 16) << 32 | int(low, 16)


def measure_write_rate() -> float:
    """Returns the MB/s of sequential direct writes in the temporary directory."""
    with tempfile.NamedTemporaryFile() as file:
        options = f"if=/dev/zero bs=16M count={PROBE_MIB // 16} oflag=direct conv=fsync status=none"
        start_time = time.monotonic()
        subprocess.run(["dd", f"of={file.name}", *options.split()], check=True)
        return PROBE_MIB * 2**20 / 1e6 / (time.monotonic() - start_time)


def run_json_command(command: list[str]) -> JsonObject:
    """Returns an empty object before the database exists and after the cluster has stopped."""
    result = subprocess.run([*command, "--json"], capture_output=True, check=False)
    return dict(json.loads(result.stdout)) if result.returncode == 0 else {}


def poll_replicas(command: list[str], run: Run, is_finished: threading.Event) -> None:
    while not is_finished.wait(POLL_SECONDS):
        if status := run_json_command(command):
            run.statuses.append((time.monotonic_ns(), status["replicas"]))


def run_benchmark(program: str, arguments: list[str], database: str, directory: Path) -> Run:
    """Profiles the preload from its second progress line on, and the end of the load."""
    run, is_finished, cluster_directory = Run(), threading.Event(), directory
    with contextlib.ExitStack() as stack:
        process = stack.enter_context(
            subprocess.Popen(
                [program, "bench", "--json", *arguments],
                env=os.environ | {"PAGESTORE_TRACE_DIRECTORY": str(directory)},
                stdout=stack.enter_context((directory / "report.json").open("w")),
                stderr=subprocess.PIPE,
                text=True,
            )
        )
        stack.callback(is_finished.set)
        for line in process.stderr or ():
            if match := re.match("starting a cluster in (.*)", line):
                cluster_directory = Path(match[1])
                continue
            options = [database, f"--cluster={cluster_directory}"]
            processes = latency_trace.find_processes(process.pid, cluster_directory)
            profile_path = None
            if line.startswith("preload:") and not run.snapshots:
                run.snapshots.append(latency_trace.take_snapshot(processes))
                command = [program, "shard", "status", *options]
                threading.Thread(target=poll_replicas, args=(command, run, is_finished)).start()
            elif line.startswith("preload:") and not (directory / "preload.data").exists():
                profile_path = directory / "preload.data"
            elif line.startswith("preloaded"):
                run.snapshots.append(latency_trace.take_snapshot(processes))
                database_row = run_json_command([program, "database", "show", *options])
                run.preload_end_lsn = parse_lsn(database_row["commit_lsn"])
            elif match := re.match(r" *(\d+)/(\d+)\S* s:", line):
                run.snapshots.append(latency_trace.take_snapshot(processes))
                if int(match[1]) == int(match[2]) - PROFILE_SECONDS - 2:
                    profile_path = directory / "load.data"
            if profile_path:
                thread_ids = latency_trace.list_profiled_threads(processes)
                stack.enter_context(
                    profile_analysis.start_recording(profile_path, thread_ids, PROFILE_SECONDS)
                )
    run.report = json.loads((directory / "report.json").read_text())
    return run


def get_replica_key(row: JsonObject) -> ReplicaKey:
    return row["id"], row["partition_id"], row["server"]


def format_completion(run: Run, field: str, lsn: int, start_ns: int, keys: set[ReplicaKey]) -> str:
    """Returns the seconds until the field of half, 90% and all of the replicas had reached lsn."""
    end_times: dict[ReplicaKey, int] = {}
    for time_ns, rows in run.statuses:
        for row in rows:
            if get_replica_key(row) in keys and parse_lsn(row[field]) >= lsn:
                end_times.setdefault(get_replica_key(row), time_ns)
    if not end_times:
        return "-"
    seconds = ((get_quantile(end_times.values(), q) - start_ns) / 1e9 for q in (0.5, 0.9, 1))
    last_id, _, last_server = max(end_times, key=end_times.__getitem__)
    text = "/".join(f"{value:.2f}" for value in seconds)
    return f"{text}({len(end_times)}of{len(keys)},last={last_id}@{last_server})"


def print_completions(run: Run, load_start_ns: int) -> None:
    def list_replicas(time_ns: int) -> set[ReplicaKey]:
        index = bisect.bisect(run.statuses, time_ns, key=lambda status: status[0]) - 1
        return set(map(get_replica_key, run.statuses[index][1]))

    start_ns, end_ns = (snapshot.time_ns for snapshot in run.snapshots[:2])
    first_keys = list_replicas(end_ns)
    print(f"preload {(end_ns - start_ns) / 1e9:.2f}s {run.preload_end_lsn / 1e6:.0f}MB", end="")
    for field in ("replayed_lsn", "published_lsn"):
        text = format_completion(run, field, run.preload_end_lsn, start_ns, first_keys)
        print("", field[:-4], text, end="")
    last_initial_id = max(key[0] for key in first_keys)
    child_keys = {k for k in list_replicas(run.snapshots[-2].time_ns) if k[0] > last_initial_id}
    for event in run.report["events"][:1]:
        split_ns = load_start_ns + int(event["at_seconds"] * 1e9)
        lsn = parse_lsn(event["cutover_lsn"])
        text = format_completion(run, "replayed_lsn", lsn, split_ns, child_keys)
        print(f"\nsplit {event['elapsed_seconds']:.3f}s replayed {text}", end="")
    print(f" ingest_lag {format_quantiles(run.report['ingest_lag'])}")


def classify_sample(sample: profile_analysis.Sample) -> str:
    if not sample.is_running:
        return "runqueue" if sample.stack == ("preempted",) else "wait"
    if any(map(NETWORK_FRAME.match, sample.stack)):
        return "network"
    if not profile_analysis.omit_polling([sample]):
        return "wait"
    return "disk" if any(map(DISK_FRAME.match, sample.stack)) else "compute"


def print_profile(path: Path, snapshot: Snapshot) -> None:
    """Prints the percentages of each kind of loop's time, without the idle loops."""
    durations_by_thread: dict[int, Counter[str]] = defaultdict(Counter)
    for sample in profile_analysis.load_samples(path):
        durations_by_thread[sample.thread_id][classify_sample(sample)] += sample.duration_ns
    kinds = ("compute", "network", "disk", "runqueue", "wait")
    print(f" loops({' '.join(kinds)})", end="")
    for group in latency_trace.LOOP_GROUPS:
        loops = [
            durations_by_thread[thread_id]
            for thread_id, usage in snapshot.threads.items()
            if usage.group == group and durations_by_thread[thread_id]["compute"] >= MIN_COMPUTE_NS
        ]
        durations = sum(loops, Counter[str]())
        shares = (str(round(100 * durations[kind] / (durations.total() or 1))) for kind in kinds)
        print(f" {len(loops)}{group[0]}", "/".join(shares), end="")
    print()


def format_latencies(durations_ns: Iterable[int]) -> str:
    durations = list(durations_ns)
    return format_milliseconds(*(get_quantile(durations, q) // 1000 for q in (0.5, 0.99, 1)))


def print_requests(name: str, timelines: Sequence[Timeline]) -> list[Timeline]:
    """Returns the slowest 1%."""
    ordered = sorted(timelines, key=lambda timeline: timeline[-1] - timeline[0])
    slowest = ordered[len(ordered) * 99 // 100 :]
    intervals = Counter(timeline[0] // 10**8 for timeline in slowest)
    share = 100 * sum(count for _, count in intervals.most_common(5)) // len(slowest)
    print(
        name,
        format_latencies(timeline[-1] - timeline[0] for timeline in timelines),
        trace_analysis.format_stages(timelines),
        f"in_5_intervals={share}%",
    )
    return slowest


def print_latencies(trace: Trace, window_ns: range) -> None:
    reads = [row for row in trace_analysis.list_read_timelines(trace) if row[0] in window_ns]
    slowest_reads = print_requests(f"read({trace_analysis.READ_STAGES})", reads)
    thread_ids = {record[0]: record[4] for record in trace[Event.READ_FINISHED]}
    all_counts, slow_counts = (
        Counter(thread_ids[row[-2]] for row in rows) for rows in (reads, slowest_reads)
    )
    shares = (
        f"{100 * count // len(slowest_reads)}/{100 * all_counts[thread_id] // len(reads)}"
        for thread_id, count in slow_counts.most_common(3)
    )
    print(f" workers={len(all_counts)} slowest%/all%", *shares)
    commits = [row for row in trace_analysis.list_commit_timelines(trace) if row[0] in window_ns]
    print_requests(f"commit({trace_analysis.COMMIT_STAGES})", commits)
    writes: dict[int, list[int]] = defaultdict(list)
    for end_ns, start_ns, _, _, thread_id in trace[Event.DURABLE_WRITE]:
        if end_ns in window_ns:
            writes[thread_id].append(end_ns - start_ns)
    busiest = sorted(writes.values(), key=len, reverse=True)[:3]
    print(" writes", *(f"{len(durations)}x{format_latencies(durations)}" for durations in busiest))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", default="build/pagestore")
    parser.add_argument("--database", default="main", help="the name in the workload")
    options, bench_arguments = parser.parse_known_args()
    gc.disable()  # Millions of records, without cycles.
    print(f"device {measure_write_rate():.0f}MB/s")
    with tempfile.TemporaryDirectory(prefix="pagestore-trace-", dir="/dev/shm") as directory_name:
        directory = Path(directory_name)
        run = run_benchmark(options.program, bench_arguments, options.database, directory)
        latency_trace.print_report(run.report)
        print("floors", *(format_quantiles(run.report[name]) for name in FLOOR_NAMES))
        start_ns = run.report["start_unix_ms"] * 10**6 - time.time_ns() + time.monotonic_ns()
        print_completions(run, start_ns)
        for phase, first, last in (("preload", 0, 1), ("load", 2, -2)):
            print(phase, end=" ")
            latency_trace.print_usage(run.snapshots[first], run.snapshots[last])
            print_profile(directory / f"{phase}.data", run.snapshots[last])
        # The profile slows its own seconds.
        unprofiled_seconds = len(run.report["seconds"]) - PROFILE_SECONDS - 2
        window_ns = range(start_ns, start_ns + unprofiled_seconds * 10**9)
        print_latencies(trace_analysis.load_trace(directory, window_ns), window_ns)


if __name__ == "__main__":
    main()
