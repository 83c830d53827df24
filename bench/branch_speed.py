"""Measures the creation of branches, their reads at depth, and the cost of idle ones.

Usage: python3 -m bench.branch_speed [--workload FILE] [--scale FACTOR]
The cluster is in TMPDIR. The main job needs about 20 GB there.
"""

import argparse
import json
import re
import shutil
import statistics
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import redirect_stdout
from pathlib import Path
from typing import Any

from tests.support.cluster import Cluster

# After the start of the warm-up of 3 s. The main job splits later.
BRANCH_SECONDS = (6, 9, 12)
WARM_UP_SECONDS = 3
SPLIT_SECOND = 15
IDLE_SECONDS = 45


def measure_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run(*arguments)
    return round(time.monotonic() - start_time, 3)


def create_branch(cluster: Cluster, name: str, parent_name: str) -> float:
    return measure_command(cluster, "database", "branch", name, f"--from={parent_name}")


def measure_under_load(cluster: Cluster, options: list[str]) -> tuple[str, dict[str, Any]]:
    """Returns the name of the workload's database, and the figures."""
    process = cluster.start_command("bench", *options)
    assert process.stderr
    if not any("warming up" in line for line in process.stderr):
        raise RuntimeError(f"the benchmark has failed: {process.communicate()}")
    start_time = time.monotonic()
    name = cluster.run_json("database", "list")["databases"][0]["name"]
    durations = []
    for second in BRANCH_SECONDS:
        time.sleep(max(0, start_time + second + 0.2 - time.monotonic()))
        durations.append(create_branch(cluster, f"loaded-{second}", name))
    report = json.loads(process.communicate()[0])
    p99s = [second["reads"]["p99_us"] for second in report["seconds"][:SPLIT_SECOND]]
    indexes = [second - WARM_UP_SECONDS for second in BRANCH_SECONDS]
    return name, {
        "branch_seconds": durations,
        "read_p99_us_during_branches": [p99s[index] for index in indexes],
        "read_p99_us_of_other_seconds": [p99 for i, p99 in enumerate(p99s) if i not in indexes],
        **{key: report[key] for key in ("log_mb_per_s", "wrong_reads", "failed_reads")},
    }


def measure_depth(cluster: Cluster, name: str, depth: int, directory: Path) -> dict[str, Any]:
    """Exports the parent and the deepest branch alternately. The branch's first export is cold."""
    names = [name, *(f"depth-{index + 1}" for index in range(depth))]
    durations = [create_branch(cluster, names[i + 1], names[i]) for i in range(depth)]
    lsn = cluster.show_database(name)["commit_lsn"]
    exports: dict[str, list[float]] = {name: [], names[-1]: []}
    for _ in range(3):
        for exported_name, seconds in exports.items():
            options = [f"--lsn={lsn}", f"--output-directory={directory}"]
            seconds.append(measure_command(cluster, "export", exported_name, *options))
            shutil.rmtree(directory)
    return {"branch_seconds": durations, "export_seconds": exports}


def read_resident_kib(cluster: Cluster) -> int:
    texts = [Path(f"/proc/{node.pid}/status").read_text() for node in cluster.list_nodes()]
    return sum(int(re.findall(r"RssAnon:\s+(\d+)", text)[0]) for text in texts)


def measure_idle_cost(directory: Path, count: int, is_branch: bool) -> dict[str, Any]:
    """Adds count branches of a small database, or as many empty databases, to a new cluster."""
    with Cluster(directory) as cluster, ThreadPoolExecutor(4) as executor:
        cluster.start()
        cluster.run("database", "create", "parent", "--shards=8", "--initdb")
        action, option = ("branch", "--from=parent") if is_branch else ("create", "--shards=8")

        def create(index: int) -> float:
            return measure_command(cluster, "database", action, f"idle-{index}", option)

        # The first half absorbs what the servers allocate or release once after their start.
        durations: list[float] = []
        resident_kibs = []
        for indexes in (range(count // 2), range(count // 2, count)):
            durations += executor.map(create, indexes)
            time.sleep(IDLE_SECONDS)
            resident_kibs.append(read_resident_kib(cluster))
        return {
            "median_creation_seconds": statistics.median(durations),
            "resident_kib_each": round((resident_kibs[1] - resident_kibs[0]) / len(indexes)),
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workload", default="bench/workloads/main.toml")
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--depth", type=int, default=20, help="0 skips the exports")
    parser.add_argument("--idle-count", type=int, default=1000, help="0 skips that comparison")
    arguments = parser.parse_args()
    result = {}
    with tempfile.TemporaryDirectory() as path, redirect_stdout(sys.stderr):
        directory = Path(path)
        with Cluster(directory / "cluster") as cluster:
            cluster.start()
            options = [f"--workload={arguments.workload}", f"--scale={arguments.scale}"]
            name, result["under_load"] = measure_under_load(cluster, options)
            if arguments.depth > 0:
                result["depth"] = measure_depth(cluster, name, arguments.depth, directory / "pages")
        for kind in ("branches", "databases") if arguments.idle_count > 0 else ():
            result[f"idle_{kind}"] = measure_idle_cost(
                directory / kind, arguments.idle_count, kind == "branches"
            )
    print(json.dumps(result))


if __name__ == "__main__":
    main()
