"""Measures the goodput of one shard worker against the offered load, and its recovery.

Usage: python3 -m bench.goodput --kind reads --factors 0.5,1,2,5 --step-seconds 10
Prints one JSON line for each factor, and one for the recovery. It needs 16 CPUs, and free disk for
six times the log that is acknowledged.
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

SHARD_SERVER_CPU_COUNT = 2
LOG_SERVER_CPU_COUNT = 4
DATABASE_COUNT = 6
NORMAL_FACTOR = 0.2
NORMAL_SECONDS = 5  # Before the first step, and again after RECOVERY_SECONDS.
RECOVERY_SECONDS = 5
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


def list_steps(factors: list[float], step_seconds: int) -> list[Step]:
    steps = [Step(None, 0, NORMAL_SECONDS)]
    for factor in factors:
        steps.append(Step(factor, steps[-1].end_second, steps[-1].end_second + step_seconds))
    end_second = steps[-1].end_second
    return [*steps, Step(None, end_second, end_second + RECOVERY_SECONDS + NORMAL_SECONDS)]


def make_curve(steps: list[Step], capacity: float, share: float) -> list[list[float]]:
    """Returns the rates of one database. With a share of 0 they stay at the normal load."""
    points = []
    for step in steps:
        factor = step.factor * share if step.factor and share else NORMAL_FACTOR
        rate = factor * capacity / DATABASE_COUNT
        points += [[step.start_second, rate], [step.end_second, rate]]
    return points


def start_cluster(cluster: Cluster) -> None:
    """Gives the shard server, the other servers and this process disjoint CPUs."""
    cpus = sorted(os.sched_getaffinity(0), reverse=True)
    server_cpu_count = SHARD_SERVER_CPU_COUNT + LOG_SERVER_CPU_COUNT
    os.sched_setaffinity(0, cpus[SHARD_SERVER_CPU_COUNT:server_cpu_count])
    cluster.start("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=4096")
    for thread in Path(f"/proc/{cluster.get_node('shard-1').pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cpus[:SHARD_SERVER_CPU_COUNT])
    os.sched_setaffinity(0, cpus[server_cpu_count:])


def run_workload(arguments: argparse.Namespace, steps: list[Step]) -> Any:
    read_share = {"reads": 1, "appends": 0, "both": 0.5}[arguments.kind]
    workload = WORKLOAD_TEMPLATE.format(
        duration_seconds=steps[-1].end_second,
        read_timeout_seconds=arguments.read_timeout_seconds,
        database_count=DATABASE_COUNT,
        log_curve=make_curve(steps, arguments.log_capacity, 1 - read_share),
        read_curve=make_curve(steps, arguments.read_capacity, read_share),
    )
    directory = Path(tempfile.mkdtemp(prefix="pagestore-goodput-", dir=arguments.directory))
    with contextlib.redirect_stdout(sys.stderr), Cluster(directory) as cluster:
        start_cluster(cluster)
        (directory / "workload.toml").write_text(workload)
        process = cluster.start_command("bench", "--workload", directory / "workload.toml")
        output, errors = process.communicate()
    if not output:  # Refused reads also make the exit status 1.
        raise RuntimeError(f"pagestore bench exited with status {process.returncode}: {errors}")
    return json.loads(output)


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


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--kind", choices=("reads", "appends", "both"), required=True)
    parser.add_argument("--factors", default="0.5,0.75,1,1.5,2,3,5", help="of the capacities")
    parser.add_argument("--step-seconds", type=int, default=5)
    parser.add_argument("--read-timeout-seconds", type=float, default=1)
    parser.add_argument("--read-capacity", type=float, default=30_000, help="reads per second")
    parser.add_argument("--log-capacity", type=float, default=100, help="MB per second")
    arguments = parser.parse_args()

    steps = list_steps(list(map(float, arguments.factors.split(","))), arguments.step_seconds)
    report = run_workload(arguments, steps)
    seconds = report["seconds"]
    for step in steps[1:-1]:
        figures = summarize_seconds(seconds[step.start_second : step.end_second])
        print(json.dumps({"kind": arguments.kind, "factor": step.factor} | figures))
    recovery = {
        "kind": arguments.kind,
        "p99_before_ms": summarize_seconds(seconds[:NORMAL_SECONDS])["p99_ms"],
        "p99_after_ms": summarize_seconds(seconds[-NORMAL_SECONDS:])["p99_ms"],
        "peak_memory_mib": report["servers"]["shard-1"]["peak_memory_mib"],
    }
    keys = ("wrong_reads", "failed_writers", "steal_cores")
    print(json.dumps(recovery | {key: report[key] for key in keys}))


if __name__ == "__main__":
    main()
