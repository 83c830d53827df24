"""Runs workloads/fleet.toml on a local cluster, then measures the idle cost and the restarts.

Usage: python3 -m bench.fleet --directory /dev/shm --scale 1
At scale 1 the processes and the directory need about 55 GiB of memory together.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path
from typing import Any

from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster, Node, wait_until

IDLE_SECONDS = 10
COLD_READ_COUNT = 100
FIRST_RELATION = "1663/5/16384"


def read_cpu_seconds(node: Node) -> float:
    """Returns utime plus stime, which include the threads that have exited."""
    fields = Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_resident_bytes(node: Node) -> int:
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * os.sysconf("SC_PAGESIZE")


def measure_idle_cost(cluster: Cluster, seconds: float) -> dict[str, dict[str, float]]:
    """Returns the CPU time, the CPU cores and the resident and allocated MiB of each role."""
    nodes = cluster.list_nodes()
    start_seconds = [read_cpu_seconds(node) for node in nodes]
    time.sleep(seconds)
    end_seconds = [read_cpu_seconds(node) for node in nodes]
    costs: dict[str, dict[str, float]] = {}
    for node, start, end in zip(nodes, start_seconds, end_seconds, strict=True):
        cost = costs.setdefault(node.role, defaultdict(float))
        cost["total_cpu_seconds"] += end
        cost["cores"] += (end - start) / seconds
        cost["resident_mib"] += read_resident_bytes(node) / 2**20
        cost["allocated_mib"] += read_allocated_bytes(cluster, node.name) / 2**20
    return costs


def read_allocated_bytes(cluster: Cluster, name: str) -> float:
    return cluster.read_metrics(name).get("pagestore_heap_allocated_bytes", 0)


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return round(time.monotonic() - start_time, 2)


def list_servers(cluster: Cluster) -> dict[str, Any]:
    return {server["name"]: server for server in cluster.run_json("node", "list")["nodes"]}


def measure_server_restart(cluster: Cluster, name: str) -> dict[str, float]:
    """Times from the kill until the server answers for a shard of its newest database."""
    databases = sorted(
        cluster.run_json("database", "list")["databases"], key=itemgetter("id"), reverse=True
    )
    database_name = next(
        database["name"]
        for database in databases
        if any(s["server"] == name for s in cluster.show_database(database["name"])["shards"])
    )
    shard_count = list_servers(cluster)[name]["replica_count"]

    def is_serving() -> bool:
        replicas = cluster.run_json("shard", "status", database_name)["replicas"]
        return not any(replica["error"] for replica in replicas)

    def restart_server() -> None:
        cluster.restart_node(name)
        wait_until(is_serving, f"{name} serves {database_name}")

    seconds = measure_seconds(restart_server)
    time.sleep(3)
    return {
        "shard_count": shard_count,
        "seconds": seconds,
        "shard_count_afterwards": list_servers(cluster)[name]["replica_count"],
        "allocated_bytes": read_allocated_bytes(cluster, name),
        "resident_bytes": read_resident_bytes(cluster.get_node(name)),
    }


def measure_cold_reads(cluster: Cluster) -> dict[str, Any]:
    """Restarts all shard servers, and times two `page get` commands in each of 100 idle databases.

    The times include the start of the program and its request for the route.
    """
    cluster.kill_node(*(node.name for node in cluster.list_nodes("shard-server")))
    restart_seconds = measure_seconds(cluster.start)
    first_ms: list[float] = []
    second_ms: list[float] = []
    for number in range(1, COLD_READ_COUNT + 1):
        name = f"idle-{number}"
        command = ["page", "get", name, f"--relation={FIRST_RELATION}", "--fork=main", "--block=0"]
        command.append(f"--lsn={cluster.show_database(name)['commit_lsn']}")
        for times_ms in (first_ms, second_ms):
            start_time = time.monotonic()
            page = cluster.run(*command).stdout
            times_ms.append(round(1000 * (time.monotonic() - start_time), 1))
            if not any(page):
                raise RuntimeError(f"block 0 of {FIRST_RELATION} in database {name} is empty")
    return {"restart_seconds": restart_seconds} | {
        name: {"p50": sorted(times)[len(times) // 2], "p99": sorted(times)[-2], "max": max(times)}
        for name, times in [("first_ms", first_ms), ("second_ms", second_ms)]
    }


def measure_controller_restart(cluster: Cluster) -> float:
    """Times from the kill of all controllers until one of them has restarted and answers."""
    names = [node.name for node in cluster.list_nodes("controller")]

    def restart_controller() -> None:
        cluster.kill_node(*names)
        cluster.start_node(names[0])
        list_servers(cluster)

    return measure_seconds(restart_controller)


def measure_failover(cluster: Cluster, name: str) -> dict[str, float]:
    """Times from the kill until the server has no primary or leadership."""
    leader_count = list_servers(cluster)[name]["leader_count"]

    def fail_over() -> None:
        cluster.kill_node(name)
        wait_until(lambda: not list_servers(cluster)[name]["leader_count"], f"{name} is replaced")

    return {"leader_count": leader_count, "seconds": measure_seconds(fail_over)}


def run_workload(cluster: Cluster, scale: float, duration_seconds: float) -> Any:
    workload = REPOSITORY_DIRECTORY / "bench/workloads/fleet.toml"
    command = [str(cluster.program), "--json", "bench", f"--workload={workload}"]
    command += [f"--scale={scale}", f"--duration={duration_seconds}"]
    result = subprocess.run(command, env=cluster.environment, stdout=subprocess.PIPE)
    return {"exit_status": result.returncode} | json.loads(result.stdout or "{}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, required=True)
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--shard-servers", type=int, default=10)
    parser.add_argument("--duration", type=float, default=30, help="seconds of measured load")
    parser.add_argument(
        "--idle-at", type=float, default=480, help="seconds from the start to the idle measurement"
    )
    arguments = parser.parse_args()

    def print_result(name: str, value: object) -> None:
        print(json.dumps({name: value}), file=sys.__stdout__, flush=True)

    idle_time = time.monotonic() + arguments.idle_at
    sys.stdout = sys.stderr  # Cluster prints the nodes' logs on exit.
    with Cluster(Path(tempfile.mkdtemp(dir=arguments.directory))) as cluster:
        cluster.start(
            f"--shard-servers={arguments.shard_servers}",
            "--workers=1",
            "--memory-mib=512",
            "--shard-server-options=busy-poll-us=0",
            "--log-server-options=busy-poll-us=0",
        )
        print_result("empty_cluster", measure_idle_cost(cluster, 2))
        print_result("workload", run_workload(cluster, arguments.scale, arguments.duration))
        print_result("after_workload", measure_idle_cost(cluster, 1))
        time.sleep(max(0, idle_time - time.monotonic()))
        print_result("idle_fleet", measure_idle_cost(cluster, IDLE_SECONDS))
        shard_server = cluster.list_nodes("shard-server")[0].name
        print_result("shard_server_restart", measure_server_restart(cluster, shard_server))
        print_result("controller_restart_seconds", measure_controller_restart(cluster))
        print_result("cold_reads", measure_cold_reads(cluster))
        print_result("shard_failover", measure_failover(cluster, shard_server))
        log_server = cluster.list_nodes("log-server")[0].name
        print_result("log_failover", measure_failover(cluster, log_server))


if __name__ == "__main__":
    main()
