"""Runs `pagestore bench --json` and prints the shard servers' storage work for each interval.

The table goes to standard error when the run ends, and the report to standard output.
Rows start with the warm-up. Counters are rates per second, and bytes are in MB.
"""

import argparse
import json
import os
import subprocess
import sys
import time
import urllib.request
from pathlib import Path
from threading import Thread
from typing import Any

MB = 1e6
# By heading: the prefix of the summed samples, their unit, and whether they are counters.
COLUMNS = {
    "ingest": ("storage_ingested_bytes_total", MB, True),
    "miss": ('storage_reads_total{cache="miss"}', 1, True),
    "blocks": ("storage_block_reads_total", 1, True),
    "index": ("storage_index_reads_total", 1, True),
    "kpiece": ("storage_replayed_pieces_total", 1e3, True),
    "flush": ('storage_written_bytes_total{cause="flush"}', MB, True),
    "merge": ('storage_written_bytes_total{cause="compaction"}', MB, True),
    "summ": ('storage_written_bytes_total{cause="summary"}', MB, True),
    "read": ("read_bytes", MB, True),
    "point": ('storage_read_bytes_total{cause="point"}', MB, True),
    "batch": ('storage_read_bytes_total{cause="batch"}', MB, True),
    "scan": ('storage_read_bytes_total{cause="scan"}', MB, True),
    "check": ('storage_read_bytes_total{cause="upload_check"}', MB, True),
    "layer": ("storage_layers", 1, False),
    "drop": ("storage_dropped_tails_total", 0.1, True),
    "pres%": ("shard_write_pressure_seconds_total", 0.01, True),
    "sat%": ("shard_saturated_seconds_total", 0.01, True),
    "loop%": ("loop_step_seconds_sum", 0.01, True),
    "cpu%": ("cpu_seconds", 0.01, True),
}


def sample_node(node: dict[str, Any]) -> dict[str, float]:
    """Returns the value of each of COLUMNS."""
    with urllib.request.urlopen(node["metrics_url"], timeout=5) as response:
        lines = response.read().decode().splitlines()
    process_directory = Path(f"/proc/{node['pid']}")
    lines += (process_directory / "io").read_text().splitlines()
    tick_counts = (process_directory / "stat").read_text().rpartition(")")[2].split()[11:13]
    lines.append(f"cpu_seconds {sum(map(int, tick_counts)) / os.sysconf('SC_CLK_TCK')}")
    lines = [line.removeprefix("pagestore_") for line in lines]
    return {
        heading: sum(float(line.split()[-1]) for line in lines if line.startswith(prefix)) / unit
        for heading, (prefix, unit, _) in COLUMNS.items()
    }


def sample_until_exit(
    process: subprocess.Popen[str], nodes: list[dict[str, Any]], arguments: argparse.Namespace
) -> list[list[str]]:
    rows = [["s", *COLUMNS]]
    start_time = previous_time = time.monotonic()
    previous_samples = [sample_node(node) for node in nodes]
    while process.poll() is None:
        time.sleep(arguments.interval)
        try:
            samples = [sample_node(node) for node in nodes]
        except OSError:
            break  # The benchmark has stopped its cluster.
        now = time.monotonic()
        node_rows = [
            [
                (sample[heading] - previous[heading]) / (now - previous_time)
                if is_counter
                else sample[heading]
                for heading, (_, _, is_counter) in COLUMNS.items()
            ]
            for sample, previous in zip(samples, previous_samples, strict=True)
        ]
        if not arguments.each_server:
            node_rows = [[sum(column) for column in zip(*node_rows, strict=True)]]
        rows += [[f"{value:.0f}" for value in (now - start_time, *row)] for row in node_rows]
        previous_time, previous_samples = now, samples
    return rows


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--interval", type=float, default=5, help="seconds between rows")
    parser.add_argument("--each-server", action="store_true", help="do not sum the servers")
    parser.add_argument("command", nargs="+", help="the benchmark's command, after --")
    arguments = parser.parse_args()
    with subprocess.Popen(arguments.command, stderr=subprocess.PIPE, text=True) as process:
        assert process.stderr is not None
        line = directory = ""
        for line in process.stderr:
            if line.startswith("starting a cluster in "):
                directory = line.removeprefix("starting a cluster in ").strip()
            if line.startswith("preloaded "):
                break
        else:
            sys.exit(f"the benchmark ended before its warm-up: {line}")
        Thread(target=process.stderr.read, daemon=True).start()
        status_command = [arguments.command[0], "cluster", "status", "--json"]
        status = json.loads(subprocess.check_output([*status_command, "--cluster", directory]))
        nodes = [node for node in status["nodes"] if node["role"] == "shard-server"]
        rows = sample_until_exit(process, nodes, arguments)
        process.wait()
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    for row in rows:
        print(*map(str.rjust, row, widths), file=sys.stderr)
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
