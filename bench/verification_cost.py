"""Compares the shard servers' CPU time with and without verification, alternately.

Usage: bench/verification_cost.py PROGRAM PROGRAM_WITHOUT_VERIFICATION
"""

import argparse
import json
import os
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

WORKLOAD = """
duration_seconds = {duration_seconds}
warmup_seconds = 1
floor_seconds = 0
busy_poll = false

[[databases]]
name = "main"
size_mib = 256
shards = 4
log_mb_per_s = {log_mb_per_s}
append_interval_ms = 4
digests = {has_digests}
schema = {{ row_bytes = 256, update_bytes = 96 }}
mix = {{ preset = "tpcb", update = 8, checkpoint_interval_mib = {checkpoint_interval_mib} }}
reads = {{ just_acknowledged = {reads_per_s} }}
"""
# Polling would count as CPU time.
CLUSTER_OPTIONS = [
    "--shard-servers=1",
    "--workers=1",
    "--memory-mib=2048",
    "--shard-server-options=busy-poll-us=0",
]


@dataclass(frozen=True)
class Scenario:
    name: str
    log_mb_per_s: float
    reads_per_s: int = 0
    has_digests: bool = True
    checkpoint_interval_mib: int = 0


SCENARIOS = [
    Scenario("ingest", 30),
    Scenario("ingest_images", 30, has_digests=False, checkpoint_interval_mib=256),
    Scenario("read", 2, reads_per_s=20000),
]


def read_cpu_seconds(process_id: int) -> float:
    """Excludes the prefault thread, whose time in a VM depends on the host's state."""

    def read_ticks(directory: Path) -> int:
        fields = (directory / "stat").read_text().rpartition(")")[2].split()
        return int(fields[11]) + int(fields[12])

    process = Path(f"/proc/{process_id}")
    threads = [path for path in process.glob("task/*") if "prefault" in (path / "comm").read_text()]
    return (read_ticks(process) - sum(map(read_ticks, threads))) / os.sysconf("SC_CLK_TCK")


def run_bench(command: list[str], workload_path: Path) -> tuple[Any, float]:
    """Returns the report, and the cores that the shard server used between two progress lines."""
    nodes = json.loads(subprocess.check_output([*command, "cluster", "status"]))["nodes"]
    process_id = next(node["pid"] for node in nodes if node["role"] == "shard-server")
    report_path = workload_path.with_suffix(".json")
    command = [*command, "bench", f"--workload={workload_path}"]
    with (
        report_path.open("w") as output,
        subprocess.Popen(command, stdout=output, stderr=subprocess.PIPE, text=True) as process,
    ):
        lines = (line for line in process.stderr or [] if " s: log " in line)
        samples = [(time.monotonic(), read_cpu_seconds(process_id)) for _ in lines]
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    (start_time, start_cpu_seconds), (end_time, end_cpu_seconds) = samples[0], samples[-1]
    core_count = (end_cpu_seconds - start_cpu_seconds) / (end_time - start_time)
    return json.loads(report_path.read_text()), core_count


def measure_cpu_ns(program: Path, scenario: Scenario, duration_seconds: int) -> float:
    """Returns the CPU time for each read, or for each record if the scenario has no reads."""
    with tempfile.TemporaryDirectory(prefix="verification-cost-") as directory:
        workload_path = Path(directory) / "workload.toml"
        values = vars(scenario) | {"has_digests": json.dumps(scenario.has_digests)}
        workload_path.write_text(WORKLOAD.format(duration_seconds=duration_seconds, **values))
        command = [str(program), "--json", f"--cluster={directory}/cluster"]
        try:
            subprocess.check_output([*command, "cluster", "up", *CLUSTER_OPTIONS])
            report, core_count = run_bench(command, workload_path)
        finally:
            subprocess.check_output([*command, "cluster", "down"])
    rate = report["reads_per_s" if scenario.reads_per_s else "records_per_s"]
    return float(core_count * 1e9 / rate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs=2, type=Path)
    parser.add_argument("--duration-seconds", type=int, default=10)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    for round_index in range(arguments.round_count):
        for scenario in SCENARIOS:
            cpu_ns = {
                program: measure_cpu_ns(program, scenario, arguments.duration_seconds)
                for program in arguments.programs[:: -1 if round_index % 2 else 1]
            }
            verified_ns, unverified_ns = (cpu_ns[program] for program in arguments.programs)
            print(
                f"{scenario.name}: verified_ns={verified_ns:.0f} unverified_ns={unverified_ns:.0f}"
                f" throughput_ratio={unverified_ns / verified_ns:.2f}",
                flush=True,
            )


if __name__ == "__main__":
    main()
