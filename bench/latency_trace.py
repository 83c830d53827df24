"""Runs `pagestore bench` with the event trace, and prints where the slowest requests waited.

Further arguments go to `pagestore bench`. bench/README.md explains the output.
"""

import argparse
import contextlib
import dataclasses
import gc
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from bench import profile_analysis, trace_analysis
from bench.summary import (
    JsonObject,
    format_milliseconds,
    format_p99s,
    format_quantiles,
    format_server_usage,
)
from bench.trace_analysis import Trace

ROLE_LETTERS = {"log-server": "L", "shard-server": "S", "controller": "C", "bench": "G"}
LOOP_GROUPS = ("L.work", "S.work", "G.gene")
PROFILE_SECONDS = 4


@dataclasses.dataclass
class ThreadUsage:
    group: str  # The letter of the role, and the start of the thread's name.
    cpu_ns: int
    run_queue_ns: int


@dataclasses.dataclass
class Snapshot:
    time_ns: int
    threads: dict[int, ThreadUsage]
    disk_counters: list[int]  # As in /sys/block/*/stat, summed over the devices.


def find_processes(bench_process_id: int, cluster_directory: Path) -> dict[int, str]:
    """Returns the letter of the role of each generator and each node."""
    children = Path(f"/proc/{bench_process_id}/task/{bench_process_id}/children").read_text()
    node_ids = [path.read_text().split()[0] for path in cluster_directory.glob("pids/*.pid")]
    letters = {}
    for process_id in children.split() + node_ids:
        with contextlib.suppress(OSError, LookupError):  # It has exited, or is etcd.
            arguments = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")
            letters[int(process_id)] = ROLE_LETTERS[arguments[1]]
    return letters


def take_snapshot(processes: dict[int, str]) -> Snapshot:
    threads = {}
    for process_id, letter in processes.items():
        for path in Path(f"/proc/{process_id}/task").glob("*"):
            with contextlib.suppress(OSError):
                cpu_ns, run_queue_ns, _ = map(int, (path / "schedstat").read_text().split())
                group = f"{letter}.{(path / 'comm').read_text().strip()[:4]}"
                threads[int(path.name)] = ThreadUsage(group, cpu_ns, run_queue_ns)
    devices = [
        map(int, (path.parent / "stat").read_text().split())
        for path in Path("/sys/block").glob("*/device")
    ]
    return Snapshot(time.monotonic_ns(), threads, [sum(row) for row in zip(*devices, strict=True)])


def list_profiled_threads(processes: dict[int, str]) -> list[int]:
    """Omits the workers of io_uring: perf fails if a thread exits while it attaches."""
    threads = take_snapshot(processes).threads
    return [
        key for key, usage in threads.items() if usage.cpu_ns > 10**7 and "iou-" not in usage.group
    ]


def run_benchmark(
    command: list[str], directory: Path, profile_second: int | None
) -> tuple[JsonObject, list[Snapshot]]:
    """Returns the report, and snapshots from the first second and the last but one."""
    snapshots, last_line, cluster_directory = [], "", directory
    with contextlib.ExitStack() as stack:
        output = stack.enter_context((directory / "report.json").open("w"))
        environment = os.environ | {"PAGESTORE_TRACE_DIRECTORY": str(directory)}
        process = stack.enter_context(
            subprocess.Popen(
                command, env=environment, stdout=output, stderr=subprocess.PIPE, text=True
            )
        )
        for last_line in process.stderr or ():
            if match := re.match("starting a cluster in (.*)", last_line):
                cluster_directory = Path(match[1])
            elif match := re.match(r" *(\d+)/(\d+)\S* s:", last_line):
                second = int(match[1])
                processes = find_processes(process.pid, cluster_directory)
                if second in (1, int(match[2]) - 1):
                    snapshots.append(take_snapshot(processes))
                if second == profile_second:
                    stack.enter_context(
                        profile_analysis.start_recording(
                            directory / "perf.data",
                            list_profiled_threads(processes),
                            PROFILE_SECONDS,
                        )
                    )
    report = (directory / "report.json").read_text()
    if not report or len(snapshots) != 2:
        sys.exit(f"the benchmark must run for at least 3 s; its last message: {last_line.strip()}")
    return json.loads(report), snapshots


def print_report(report: JsonObject) -> None:
    print(
        f"{report['log_mb_per_s']:.0f}MB/s read {format_quantiles(report['reads'])}",
        "split " + format_milliseconds(report["split_read_p99_us"], report["split_read_max_us"]),
        *(f"in {event['elapsed_seconds'] * 1000:.0f}" for event in report["events"]),
        f"commit {format_quantiles(report['commits'])}",
        f"floors {format_p99s(report, 'floor_reads', 'floor_commits')}",
        f"cores {format_server_usage(report, 'cpu_cores')} steal {report['steal_cores']:.2f}",
        f"failed {report['failed_reads']} wrong {report['wrong_reads']}",
        *(error[:160] for error in report["errors"][:1]),
    )
    for name in ("reads", "commits"):
        values = [(second[name]["p99_us"] or 0) / 1000 for second in report["seconds"][:30]]
        print(
            name, *(format(value, ".1f" if value < 9.95 else ".0f").lstrip("0") for value in values)
        )


def print_usage(first: Snapshot, last: Snapshot) -> None:
    elapsed_ns = last.time_ns - first.time_ns
    if disk := [
        end - start for start, end in zip(first.disk_counters, last.disk_counters, strict=True)
    ]:
        rates = "/".join(f"{disk[index] * 512e3 / elapsed_ns:.0f}" for index in (6, 2, 13))
        print(f"disk {rates}MB/s {disk[7] / max(disk[4], 1):.2f}ms", end=" ")
    cpu_ns: Counter[str] = Counter()
    run_queue_ns: Counter[str] = Counter()
    for thread_id, usage in last.threads.items():
        start = first.threads.get(thread_id, ThreadUsage(usage.group, 0, 0))
        cpu_ns[usage.group] += usage.cpu_ns - start.cpu_ns
        run_queue_ns[usage.group] += usage.run_queue_ns - start.run_queue_ns
    print("cpu%", end="")
    for group in sorted(cpu_ns):
        running, waiting = (100 * times[group] // elapsed_ns for times in (cpu_ns, run_queue_ns))
        if running >= 5:
            print(f" {group}={running}+{waiting}".removesuffix("+0"), end="")
    print()


def print_stages(trace: Trace, report: JsonObject, window_ns: range) -> None:
    reads = trace_analysis.list_read_timelines(trace)
    print(f"read({trace_analysis.READ_STAGES})", trace_analysis.format_stages(reads))
    for event in report["events"][:2]:
        start_ns = window_ns.start + int(event["at_seconds"] * 1e9)
        event_window_ns = range(start_ns, start_ns + int((event["elapsed_seconds"] + 2) * 1e9))
        print(
            " " + event["action"],
            trace_analysis.format_stages([read for read in reads if read[0] in event_window_ns]),
        )
    print(
        f"commit({trace_analysis.COMMIT_STAGES})",
        trace_analysis.format_stages(trace_analysis.list_commit_timelines(trace)),
        f"writes {trace_analysis.format_durable_writes(trace)}",
    )


def print_loops(trace: Trace, threads: dict[int, ThreadUsage], window_ns: range) -> None:
    print("loops", end="")
    for group in LOOP_GROUPS:
        thread_ids = {key for key, usage in threads.items() if usage.group == group}
        print("", group[0], trace_analysis.format_loops(trace, thread_ids, window_ns), end="")
    print()


def print_profile(path: Path, trace: Trace, threads: dict[int, ThreadUsage], groups: str) -> None:
    samples_by_group: dict[str, list[profile_analysis.Sample]] = {}
    for sample in profile_analysis.load_samples(path):
        if sample.thread_id in threads:
            samples_by_group.setdefault(threads[sample.thread_id].group, []).append(sample)
    for group in LOOP_GROUPS:
        samples = profile_analysis.select_long_steps(samples_by_group.get(group, []), trace)
        running = [sample for sample in samples if sample.is_running]
        waiting = [sample for sample in samples if not sample.is_running]
        print(
            f"long {group[0]}",
            profile_analysis.format_samples(running, 6 if group[0] == "S" else 3),
            "off",
            profile_analysis.format_samples(waiting, 2),
        )
    for group, _, function_count in (item.partition("=") for item in groups.split(",")):
        running = [sample for sample in samples_by_group.get(group, []) if sample.is_running]
        print(
            group,
            profile_analysis.format_samples(
                profile_analysis.omit_polling(running), int(function_count)
            ),
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--program", default="build/pagestore")
    parser.add_argument(
        "--profile-at",
        type=int,
        metavar="SECOND",
        help=f"run perf for {PROFILE_SECONDS} s from then",
    )
    parser.add_argument(
        "--profile-groups",
        default="L.work=9,S.work=14,S.back=6",
        metavar="GROUP=COUNT,...",
        help="thread groups, and the number of functions to print for each",
    )
    options, bench_arguments = parser.parse_known_args()
    gc.disable()  # Millions of records, without cycles.
    with tempfile.TemporaryDirectory(prefix="pagestore-trace-", dir="/dev/shm") as directory_name:
        directory = Path(directory_name)
        command = [options.program, "bench", "--json", *bench_arguments]
        report, (first, last) = run_benchmark(command, directory, options.profile_at)
        print_report(report)
        print_usage(first, last)
        start_ns = report["start_unix_ms"] * 10**6 - time.time_ns() + time.monotonic_ns()
        window_ns = range(start_ns, start_ns + len(report["seconds"]) * 10**9)
        trace = trace_analysis.load_trace(directory, window_ns)
        threads = first.threads | last.threads
        if trace:  # Releases before 0.3.0 write none.
            print_stages(trace, report, window_ns)
            print_loops(trace, threads, window_ns)
        if options.profile_at is not None:
            print_profile(directory / "perf.data", trace, threads, options.profile_groups)
    sys.exit(1 if report["errors"] else 0)


if __name__ == "__main__":
    main()
