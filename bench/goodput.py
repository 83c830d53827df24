"""Measures the goodput of one shard worker against the offered load, and its recovery.

Usage: python3 -m bench.goodput --kind reads
A sweep of short steps finds the capacity. A second cluster then runs at multiples of it, each
followed by the normal load. Prints one JSON line for each step. It needs 16 CPUs and 60 GB of disk.
"""

import argparse
import contextlib
import json
import os
import statistics
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tests.support.cluster import Cluster

CPUS = sorted(os.sched_getaffinity(0), reverse=True)
SHARD_SERVER_CPU_COUNT = 3
LOG_SERVER_CPU_COUNT = 6
DATABASE_COUNT = 6
NORMAL_FACTOR = 0.2
NORMAL_SECONDS = 5  # Before the first step, and again after RECOVERY_SECONDS.
RECOVERY_SECONDS = 5
SWEEP_FACTORS = (0.25, 0.5, 0.75, 1, 1.25, 1.5, 2, 3, 5)
READ_SHARES = {"reads": 1, "appends": 0, "both": 0.5}
WORKLOAD_TEMPLATE = """
duration_seconds = {duration_seconds}
floor_seconds = 0
busy_poll = false
read_timeout_seconds = {read_timeout_seconds}
generators = {database_count}

[[databases]]
name = "goodput"
count = {database_count}
size_mib = 64
shards = 1
log_mb_per_s = {log_curve}
append_interval_ms = 2
max_unacknowledged_mib = 2
schema = {{ row_bytes = 256, update_bytes = 96 }}
mix = {{ preset = "tpcb", update = 8 }}
reads = {{ just_acknowledged = {read_curve} }}
"""


@dataclass(frozen=True)
class Step:
    factor: float | None  # None for the normal load.
    start_second: int
    end_second: int


def list_steps(loads: list[tuple[float | None, int]]) -> list[Step]:
    """loads has the factor and the seconds of each step that follows the first normal one."""
    steps = [Step(None, 0, NORMAL_SECONDS)]
    for factor, seconds in loads:
        steps.append(Step(factor, steps[-1].end_second, steps[-1].end_second + seconds))
    return steps


def make_curve(steps: list[Step], unit_rate: float, share: float) -> list[list[float]]:
    """Returns the rates of one database. With a share of 0 they stay at the normal load."""
    points = []
    for step in steps:
        factor = step.factor * share if step.factor and share else NORMAL_FACTOR
        rate = factor * unit_rate / DATABASE_COUNT
        points += [[step.start_second, rate], [step.end_second, rate]]
    return points


def start_cluster(cluster: Cluster) -> None:
    """Gives the shard server, the other servers and this process disjoint CPUs."""
    server_cpu_count = SHARD_SERVER_CPU_COUNT + LOG_SERVER_CPU_COUNT
    os.sched_setaffinity(0, CPUS[SHARD_SERVER_CPU_COUNT:server_cpu_count])
    cluster.start("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=4096")
    # A server places its threads on the CPUs that it had at its start.
    os.sched_setaffinity(0, CPUS[:SHARD_SERVER_CPU_COUNT])
    cluster.restart_node("shard-1")
    os.sched_setaffinity(0, CPUS[server_cpu_count:])


def run_workload(arguments: argparse.Namespace, steps: list[Step]) -> Any:
    read_share = READ_SHARES[arguments.kind]
    workload = WORKLOAD_TEMPLATE.format(
        duration_seconds=steps[-1].end_second,
        read_timeout_seconds=arguments.read_timeout_seconds,
        database_count=DATABASE_COUNT,
        log_curve=make_curve(steps, arguments.log_rate, 1 - read_share),
        read_curve=make_curve(steps, arguments.read_rate, read_share),
    )
    directory = Path(tempfile.mkdtemp(prefix="pagestore-goodput-", dir=arguments.directory))
    with contextlib.redirect_stdout(sys.stderr), Cluster(directory) as cluster:
        start_cluster(cluster)
        (directory / "workload.toml").write_text(workload)
        process = cluster.start_command("bench", "--workload", directory / "workload.toml")
        output, errors = process.communicate()
    if not output:  # Refused reads also make the exit status 1.
        raise RuntimeError(f"pagestore bench exited with status {process.returncode}: {errors}")
    report = json.loads(output)
    if report["wrong_reads"] or report["failed_writers"]:
        raise RuntimeError(f"a read was wrong or a writer failed: {report['errors']}")
    return report


def summarize_seconds(seconds: list[Any]) -> dict[str, float]:
    def compute_mean(key: str) -> int:
        return round(statistics.mean(float(second[key]) for second in seconds))

    def list_ms(histogram: str, key: str) -> list[float]:
        return [round((second[histogram][key] or 0) / 1000, 2) for second in seconds]

    return {
        "offered_reads": compute_mean("offered_reads_per_s"),
        "reads": compute_mean("answered_reads_per_s"),
        "offered_log_mb": compute_mean("offered_log_mb_per_s"),
        "log_mb": compute_mean("log_mb_per_s"),
        "p50_ms": statistics.median_high(list_ms("reads", "p50_us")),
        "p99_ms": statistics.median_high(list_ms("reads", "p99_us")),
        "max_failure_ms": max(list_ms("read_failures", "max_us")),
    }


def describe_step(arguments: argparse.Namespace, report: Any, step: Step) -> dict[str, Any]:
    """offered and goodput are in units of --read-rate and --log-rate."""
    figures = summarize_seconds(report["seconds"][step.start_second : step.end_second])
    read_share = READ_SHARES[arguments.kind]
    goodput = (read_share > 0) * figures["reads"] / arguments.read_rate
    goodput += (read_share < 1) * figures["log_mb"] / arguments.log_rate
    return {"kind": arguments.kind, "offered": step.factor, "goodput": round(goodput, 3)} | figures


def measure_capacity(arguments: argparse.Namespace) -> float:
    steps = list_steps([(factor, arguments.sweep_seconds) for factor in SWEEP_FACTORS])
    report = run_workload(arguments, steps)
    descriptions = [describe_step(arguments, report, step) for step in steps[1:]]
    print(*map(json.dumps, descriptions), sep="\n", flush=True)
    return max(float(description["goodput"]) for description in descriptions)


def measure_overloads(arguments: argparse.Namespace, capacity: float) -> None:
    loads: list[tuple[float | None, int]] = []
    for multiple in arguments.multiples:
        loads.append((round(multiple * capacity, 3), arguments.overload_seconds))
        loads.append((None, RECOVERY_SECONDS + NORMAL_SECONDS))
    steps = list_steps(loads)
    report = run_workload(arguments, steps)

    def get_p99_ms(start_second: int) -> float:
        return summarize_seconds(report["seconds"][start_second:][:NORMAL_SECONDS])["p99_ms"]

    for step in steps[1::2]:
        recovery = {
            "p99_before_ms": get_p99_ms(0),
            "p99_after_ms": get_p99_ms(step.end_second + RECOVERY_SECONDS),
            "peak_memory_mib": report["servers"]["shard-1"]["peak_memory_mib"],
            "steal_cores": report["steal_cores"],
        }
        print(json.dumps(describe_step(arguments, report, step) | recovery))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--kind", choices=READ_SHARES, required=True)
    parser.add_argument("--read-rate", type=float, default=60_000, help="estimated capacity, 1/s")
    parser.add_argument("--log-rate", type=float, default=140, help="estimated capacity, MB/s")
    parser.add_argument("--sweep-seconds", type=int, default=4, help="of each step")
    parser.add_argument("--multiples", type=float, nargs="+", default=[2, 5])
    parser.add_argument("--overload-seconds", type=int, default=60)
    parser.add_argument("--read-timeout-seconds", type=float, default=1)
    arguments = parser.parse_args()
    measure_overloads(arguments, measure_capacity(arguments))


if __name__ == "__main__":
    main()
