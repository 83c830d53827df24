"""Measures the controller and etcd with 1,000 shard server processes and 240,000 empty shards.

All nodes are the real program. Needs about 12 GiB of memory and 20,000 threads.
"""

import argparse
import ctypes
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from bench.fleet_support import (
    FLEET_CLIENT,
    ResultTable,
    list_servers,
    measure_controller_restart,
    read_cpu_seconds,
    read_private_bytes,
    sum_samples,
    wait_for_failover,
    wait_until_controller_is_idle,
)
from tests.support.cluster import Cluster, wait_until

ZONES = ("a", "b", "c")
PR_SET_THP_DISABLE = 41
# A shard stays open for 30 s after its creation.
SETTLING_SECONDS = 40


class ControlPlaneBenchmark:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.table = ResultTable()
        self.servers: dict[str, subprocess.Popen[str]] = {}
        self.etcd = cluster.get_node("etcd-1")

    def start_servers(self, server_count: int) -> None:
        template = self.cluster.get_node("shard-1")
        for index in range(server_count):
            zone = ZONES[index % len(ZONES)]
            name = f"{zone}-{index}"
            self.servers[name] = self.cluster.start_extra_node(template, name, f"--zone={zone}")
        self.wait_until_up(server_count + 1)

    def wait_until_up(self, server_count: int) -> None:
        def count_servers() -> int:
            servers = list_servers(self.cluster).values()
            return sum(s["role"] == "shard-server" and s["is_up"] for s in servers)

        wait_until(lambda: count_servers() == server_count, f"{server_count} servers are up", 300)

    def read_counters(self) -> dict[str, float]:
        urls = [self.etcd.metrics_url]
        controllers = self.cluster.list_nodes("controller")
        return {
            "etcd requests": sum_samples(urls, "grpc_server_handled_total"),
            "etcd keys written": sum_samples(urls, "etcd_mvcc_put_total"),
            "etcd CPU seconds": read_cpu_seconds([self.etcd.pid]),
            "Controllers' CPU seconds": read_cpu_seconds(node.pid for node in controllers),
        }

    def measure_phase(self, title: str, operation: Callable[[], object]) -> None:
        start_counters = self.read_counters()
        start_time = time.monotonic()
        operation()
        seconds = time.monotonic() - start_time
        self.table.print_heading(title)
        self.table.print_row("Duration", seconds, "s")
        for name, value in self.read_counters().items():
            increase = value - start_counters[name]
            self.table.print_row(f"{name} ({increase / seconds:.3g} a second)", increase)

    def print_sizes(self) -> None:
        controller = self.cluster.get_node(self.cluster.find_active_controller())
        for name, byte_count in {
            "etcd's database file": sum_samples(
                [self.etcd.metrics_url], "etcd_mvcc_db_total_size_in_bytes"
            ),
            "Memory of etcd": read_private_bytes([self.etcd.pid]),
            "Memory of the active controller": read_private_bytes([controller.pid]),
            "Memory of all shard servers": read_private_bytes(p.pid for p in self.servers.values()),
        }.items():
            self.table.print_row(name, byte_count / 2**20, "MiB")
        servers = list_servers(self.cluster)
        counts = [servers[name]["replica_count"] for name in self.servers]
        self.table.print_row("Fewest shards on a server", min(counts))
        self.table.print_row("Most shards on a server", max(counts))

    def measure_loss(self, title: str, names: list[str]) -> None:
        servers = list_servers(self.cluster)
        shard_count = sum(servers[name]["replica_count"] for name in names)
        processes = [self.servers.pop(name) for name in names]

        def fail_over() -> None:
            for process in processes:
                process.send_signal(signal.SIGKILL)
            wait_for_failover(self.cluster, names)

        self.measure_phase(f"{title} with {shard_count} shards, until all are placed", fail_over)
        self.measure_phase("The following 5 s, in which the shards attach", lambda: time.sleep(5))

    def run_phases(self, server_count: int, database_count: int) -> None:
        command = [str(FLEET_CLIENT), "create-databases", str(database_count)]
        self.measure_phase(
            f"Start of {server_count} servers", lambda: self.start_servers(server_count - 1)
        )
        self.measure_phase(
            f"Creation of {database_count} databases of 8 shards",
            lambda: subprocess.run(command, env=self.cluster.environment, check=True),
        )
        time.sleep(SETTLING_SECONDS)
        wait_until_controller_is_idle(self.cluster)
        self.measure_phase("Steady state", lambda: time.sleep(10))
        self.print_sizes()
        self.measure_loss("Loss of one server", [next(iter(self.servers))])
        self.measure_loss("Loss of a zone", [n for n in self.servers if n.startswith("c-")])
        self.print_sizes()
        seconds = measure_controller_restart(self.cluster)
        self.table.print_row("Restart of the controller", seconds, "s", maximum=10)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--shard-servers", type=int, default=1000)
    parser.add_argument("--databases", type=int, default=30_000)
    arguments = parser.parse_args()
    # Both settings are inherited, and make a process small.
    ctypes.CDLL(None).prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    os.environ["MALLOC_CONF"] = "narenas:1"
    sys.stdout = sys.stderr  # Cluster prints the nodes' logs on exit.
    with Cluster(Path(tempfile.mkdtemp(dir=arguments.directory))) as cluster:
        cluster.start(
            "--shard-servers=1",
            "--workers=1",
            "--memory-mib=512",
            "--shard-server-options=busy-poll-us=0",
        )
        benchmark = ControlPlaneBenchmark(cluster)
        benchmark.run_phases(arguments.shard_servers, arguments.databases)
    return 1 if benchmark.table.missed_names else 0


if __name__ == "__main__":
    sys.exit(main())
