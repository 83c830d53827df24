"""Runs workloads/fleet.toml on a local cluster, then measures the idle cost and the restarts.

Prints every figure beside its target, and exits with status 1 if one is missed. At scale 1 it
needs about 30 GiB of memory and 10 GB of disk.
"""

import argparse
import contextlib
import json
import math
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from bench.fleet_support import (
    FLEET_CLIENT,
    ResultTable,
    list_servers,
    measure_controller_restart,
    measure_seconds,
    read_cpu_seconds,
    read_private_bytes,
    sum_samples,
    wait_for_failover,
    wait_until_controller_is_idle,
)
from tests.support.cluster import REPOSITORY_DIRECTORY, Cluster, wait_until

OPEN_METRIC = "pagestore_shard_open_replicas"
CLOSED_METRIC = "pagestore_shard_closed_replicas"
IDLE_SECONDS = 10
# The controller's last round for a database follows its last publication by 30 s.
SETTLING_SECONDS = 35
FIRST_READ_COUNT = 300


def run_workload(cluster: Cluster, table: ResultTable, scale: float, seconds: float) -> None:
    workload = REPOSITORY_DIRECTORY / "bench/workloads/fleet.toml"
    command = [str(cluster.program), "--json", "bench", f"--workload={workload}"]
    command += [f"--scale={scale}", f"--duration={seconds}"]
    result = subprocess.run(command, env=cluster.environment, stdout=subprocess.PIPE)
    report = json.loads(result.stdout)
    if "error" in report:
        raise RuntimeError(report["error"])
    table.print_heading("Load")
    table.print_row("Databases", report["database_count"], minimum=30_000 * scale)
    table.print_row("Shards", report["shard_count"], minimum=240_000 * scale)
    table.print_row("Generator processes", report["generator_count"], minimum=300 * scale)
    table.print_row("Creation and preload", report["preload_seconds"], "s")
    table.print_row("Log", report["log_mb_per_s"], "MB/s")
    table.print_row("Reads", report["reads_per_s"], "/s")
    table.print_row("Checked reads", report["checked_reads"])
    failure_count = report["wrong_reads"] + report["failed_reads"] + report["failed_writers"]
    table.print_row("Wrong reads, failed reads and failed writers", failure_count, maximum=0)
    for group in report["groups"]:
        name, reads = f"Read of the {group['name']} databases", group["reads"]
        table.print_row(f"{name}, p50", reads["p50_us"] / 1e3, "ms")
        maximum = 50 if group["name"] == "idle" else None
        table.print_row(f"{name}, p99", reads["p99_us"] / 1e3, "ms", maximum)
    for name in ("floor_reads", "send_delay", "commits", "floor_commits"):
        table.print_row(f"p99 of {name}", report[name]["p99_us"] / 1e3, "ms")
    for role, usage in report["roles"].items():
        if usage["process_count"]:
            table.print_row(f"CPU of role {role}", usage["cpu_cores"], "cores")
            table.print_row(f"Peak memory of role {role}", usage["max_memory_mib"], "MiB")


def wait_until_idle(cluster: Cluster, scale: float) -> None:
    urls = [node.metrics_url for node in cluster.list_nodes("shard-server")]
    # The few shards above 16 MiB stay open for minutes.
    while sum_samples(urls, OPEN_METRIC) > 240 * scale:
        time.sleep(2)
    time.sleep(SETTLING_SECONDS)
    wait_until_controller_is_idle(cluster)


def measure_idle_cost(cluster: Cluster, table: ResultTable, title: str, empty_bytes: int) -> None:
    nodes = cluster.list_nodes()
    pids_by_role = {n.role: [m.pid for m in nodes if m.role == n.role] for n in nodes}
    start_seconds = {role: read_cpu_seconds(pids) for role, pids in pids_by_role.items()}
    time.sleep(IDLE_SECONDS)
    cores = {
        role: (read_cpu_seconds(pids) - start_seconds[role]) / IDLE_SECONDS
        for role, pids in pids_by_role.items()
    }
    table.print_heading(title)
    table.print_row("CPU of all nodes", sum(cores.values()), "cores", maximum=0.5)
    urls = [node.metrics_url for node in nodes if node.role == "shard-server"]
    shard_count = sum_samples(urls, OPEN_METRIC, CLOSED_METRIC)
    resident_kb = (read_private_bytes(pids_by_role["shard-server"]) - empty_bytes) / 1e3
    allocated_kb = sum_samples(urls, "pagestore_heap_allocated_bytes") / 1e3
    table.print_row("Open shards", sum_samples(urls, OPEN_METRIC))
    table.print_row("Shard servers' heap in use, per shard", allocated_kb / shard_count, "KB", 8)
    table.print_row("Their resident growth, per shard", resident_kb / shard_count, "KB", 8)
    for role, pids in pids_by_role.items():
        table.print_row(f"CPU of role {role}", cores[role], "cores")
        table.print_row(f"Resident memory of role {role}", read_private_bytes(pids) / 2**20, "MiB")


def evict_from_kernel_cache(cluster: Cluster, database_names: set[str]) -> None:
    databases = cluster.run_json("database", "list")["databases"]
    patterns = [
        f"objects/databases/{d['id']}/**/*" for d in databases if d["name"] in database_names
    ]
    for pattern in ["data/log-*/*/journal/*", *patterns]:
        for path in filter(Path.is_file, cluster.directory.glob(pattern)):
            with path.open() as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure_cold_reads(cluster: Cluster, table: ResultTable, scale: float) -> None:
    """Restarts all shard servers under clients that have the routes, and reads one at a time."""
    # The idle databases replay their logs; the small ones have flushed, and read layers.
    names_by_group = {
        group: [
            f"{group}-{1 + index * count // FIRST_READ_COUNT}" for index in range(FIRST_READ_COUNT)
        ]
        for group, count in [("idle", int(27_000 * scale)), ("small", int(2900 * scale))]
    }
    with contextlib.ExitStack() as stack:
        clients = {}
        for group, names in names_by_group.items():
            command = [str(FLEET_CLIENT), "--json", "first-reads", ",".join(dict.fromkeys(names))]
            clients[group] = stack.enter_context(
                subprocess.Popen(
                    command, env=cluster.environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE
                )
            )
        for client in clients.values():
            assert client.stdout and client.stdout.readline() == b"ready\n"
        evict_from_kernel_cache(cluster, {n for names in names_by_group.values() for n in names})
        table.print_heading("Restart of all shard servers")
        server_names = [node.name for node in cluster.list_nodes("shard-server")]
        table.print_row(
            "Until all shards are attached", measure_restart(cluster, server_names), "s"
        )
        for group, client in clients.items():
            latencies = sorted(json.loads(client.communicate(b"\n")[0])["latencies_ms"])
            name = f"First read of {len(latencies)} {group} databases"
            table.print_row(f"{name}, p50", latencies[len(latencies) // 2], "ms")
            table.print_row(
                f"{name}, p99", latencies[math.ceil(0.99 * len(latencies)) - 1], "ms", 50
            )


def measure_restart(cluster: Cluster, names: list[str]) -> float:
    """Times from the kill until the shard servers have attached every shard that is theirs."""
    urls = [node.metrics_url for node in cluster.list_nodes() if node.name in names]

    def is_attached() -> bool:
        servers = list_servers(cluster)
        expected_count = sum(servers[name]["replica_count"] for name in names)
        return bool(sum_samples(urls, OPEN_METRIC, CLOSED_METRIC) == expected_count)

    def restart_servers() -> None:
        cluster.kill_node(*names)
        cluster.start()
        wait_until(is_attached, "the shards are attached", 120)

    return measure_seconds(restart_servers)


def measure_server_restart(cluster: Cluster, table: ResultTable) -> None:
    table.print_heading("Restart of one shard server")
    table.print_row("Its shards before", list_servers(cluster)["shard-1"]["replica_count"])
    table.print_row("Until all are attached", measure_restart(cluster, ["shard-1"]), "s", 5)
    table.print_row("Its shards afterwards", list_servers(cluster)["shard-1"]["replica_count"])


def measure_failovers(cluster: Cluster, table: ResultTable) -> None:
    table.print_heading("Failures")
    for name in ("shard-1", "log-1"):
        count = list_servers(cluster)[name]["leader_count"]
        start_time = time.monotonic()
        cluster.kill_node(name)
        wait_for_failover(cluster, [name])
        seconds = time.monotonic() - start_time
        table.print_row(f"Kill of {name}, until its {count} roles are reassigned", seconds, "s")
    table.print_row("Restart of the controller", measure_controller_restart(cluster), "s", 10)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--scale", type=float, default=1)
    parser.add_argument("--duration", type=float, default=30, help="seconds of measured load")
    arguments = parser.parse_args()
    table = ResultTable()
    sys.stdout = sys.stderr  # Cluster prints the nodes' logs on exit.
    with Cluster(Path(tempfile.mkdtemp(dir=arguments.directory))) as cluster:
        cluster.start(
            f"--shard-servers={max(2, round(50 * arguments.scale))}",
            "--workers=1",
            "--memory-mib=256",
            "--shard-server-options=busy-poll-us=0",
        )
        shard_servers = cluster.list_nodes("shard-server")
        empty_bytes = read_private_bytes(node.pid for node in shard_servers)
        run_workload(cluster, table, arguments.scale, arguments.duration)
        seconds = measure_seconds(lambda: wait_until_idle(cluster, arguments.scale))
        table.print_row("From the end of the load until the fleet is idle", seconds, "s")
        measure_idle_cost(cluster, table, "Idle, without a restart", empty_bytes)
        measure_server_restart(cluster, table)
        measure_cold_reads(cluster, table, arguments.scale)
        measure_idle_cost(cluster, table, "Idle, after the restart", empty_bytes)
        measure_failovers(cluster, table)
        table.print_heading(f"Missed targets: {len(table.missed_names)}")
    return 1 if table.missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
