"""Compares stripe sizes by balance, piece count, CPU time and the latency of scans and FSM reads.

Usage: python3 -m bench.stripe_size [--directory DIR] [--scale 0.25] [--duration-seconds 10]
Each case runs a workload without its split and its artificial hot shard, and checks every answer.
"""

import argparse
import itertools
import json
import re
import sys
import tempfile
from collections import Counter
from contextlib import redirect_stdout
from pathlib import Path
from typing import Any

from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster

READ_CLASSES = ("just_acknowledged", "scan", "fsm_page")
READS = "[databases.reads]\njust_acknowledged = 20000\nscan = 40\nscan_pages = 512\nfsm_page = 40\n"


def make_workload(name: str, stripe_size: int) -> str:
    text = (REPOSITORY_DIRECTORY / f"bench/workloads/{name}.toml").read_text()
    text = re.sub(r"hot_fraction = [\d.]+", "hot_fraction = 0", text.split("[databases.reads]")[0])
    text = text.replace("\nshards =", f"\nstripe_size_pages = {stripe_size}\nshards =")
    return f"floor_seconds = 0\nbusy_poll = false\n{text}{READS}"


def run_case(directory: Path, name: str, stripe_size: int, options: argparse.Namespace) -> Any:
    path = directory / "workload.toml"
    path.write_text(make_workload(name, stripe_size))
    with Cluster(directory / "cluster") as cluster:
        cluster.start(
            "--controllers=1",
            "--controller-options=warm-replica-reads=0",
            "--log-server-options=busy-poll-us=0",
            "--shard-server-options=busy-poll-us=0",
        )
        arguments = [f"--scale={options.scale}", f"--duration={options.duration_seconds}"]
        report = cluster.run_json("bench", "--workload", path, *arguments)
        replicas = cluster.run_json("shard", "status", report["databases"][0]["name"])["replicas"]
    counts = [Counter(replica.get("piece_counts", {})) for replica in replicas]
    deltas = [count["block_delta"] for count in counts]
    return {
        "workload": name,
        "stripe_size_pages": stripe_size,
        "max_to_mean_deltas": round(max(deltas) * len(deltas) / sum(deltas), 2),
        "piece_counts": sum(counts, Counter()),
        "shard_server_cores": report["roles"]["shard-server"]["cpu_cores"],
        "log_mb_per_s": report["log_mb_per_s"],
        "reads": {read_class: report["read_classes"][read_class] for read_class in READ_CLASSES},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--scale", type=float, default=0.25, help="Of the sizes and rates")
    parser.add_argument("--duration-seconds", type=float, default=10)
    parser.add_argument("--workloads", nargs="+", default=["main", "inserts"])
    parser.add_argument("--stripe-sizes", nargs="+", type=int, default=[16, 256, 2048, 32768])
    options = parser.parse_args()
    cases = itertools.product(options.workloads, options.stripe_sizes)
    with (
        tempfile.TemporaryDirectory(dir=options.directory, prefix="stripe-") as name,
        redirect_stdout(sys.stderr),
    ):
        report = [run_case(Path(name), workload, size, options) for workload, size in cases]
    print(json.dumps(report))


if __name__ == "__main__":
    main()
