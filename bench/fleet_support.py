"""What fleet.py and control_plane.py share: resource usage, timing and the table of results."""

import os
import sys
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from tests.support.cluster import BUILD_DIRECTORY, Cluster, fetch_url, wait_until

FLEET_CLIENT = BUILD_DIRECTORY / "fleet_client"


def read_cpu_seconds(pids: Iterable[int | None]) -> float:
    """Returns utime plus stime, which include the threads that have exited."""
    fields = (
        Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids if pid
    )
    return sum(int(field[11]) + int(field[12]) for field in fields) / os.sysconf("SC_CLK_TCK")


def read_private_bytes(pids: Iterable[int | None]) -> int:
    """Returns the resident memory without file pages, such as the program's shared code."""
    fields = (Path(f"/proc/{pid}/statm").read_text().split() for pid in pids if pid)
    return sum(int(field[1]) - int(field[2]) for field in fields) * os.sysconf("SC_PAGESIZE")


def sum_samples(metrics_urls: Iterable[str], *metric_names: str) -> float:
    """Returns the sum of the metrics over all their labels and all URLs."""
    lines = (line for url in metrics_urls for line in fetch_url(url).splitlines())
    samples = (line.rpartition(" ") for line in lines)
    return sum(float(value) for key, _, value in samples if key.partition("{")[0] in metric_names)


def measure_seconds(operation: Callable[[], object]) -> float:
    start_time = time.monotonic()
    operation()
    return time.monotonic() - start_time


def list_servers(cluster: Cluster) -> dict[str, Any]:
    return {server["name"]: server for server in cluster.run_json("node", "list")["nodes"]}


def wait_for_failover(cluster: Cluster, names: list[str]) -> None:
    """Returns when the servers have no primary and no leadership."""

    def has_failed_over() -> bool:
        servers = list_servers(cluster)
        return not any(servers[name]["leader_count"] for name in names)

    wait_until(has_failed_over, f"{len(names)} servers are replaced", 300)


def wait_until_controller_is_idle(cluster: Cluster) -> None:
    """Returns when, for 5 s, the controllers have only renewed the term and polled etcd."""
    urls = [node.metrics_url for node in cluster.list_nodes("controller")]

    def is_idle() -> bool:
        start_count = sum_samples(urls, "pagestore_etcd_requests_total")
        time.sleep(5)
        return sum_samples(urls, "pagestore_etcd_requests_total") - start_count < 5 * 50

    wait_until(is_idle, "the controller has finished its rounds of retention", 600)


def measure_controller_restart(cluster: Cluster) -> float:
    """Times from the kill of all controllers until one of them has restarted and answers."""
    names = [node.name for node in cluster.list_nodes("controller")]

    def restart_controller() -> None:
        cluster.kill_node(*names)
        cluster.start_node(names[0])
        list_servers(cluster)

    return measure_seconds(restart_controller)


@dataclass
class ResultTable:
    """Prints each row to the process's standard output as soon as it is known."""

    missed_names: list[str] = field(default_factory=list)
    start_time: float = field(default_factory=time.monotonic)

    def print_row(
        self,
        name: str,
        value: float,
        unit: str = "",
        maximum: float | None = None,
        minimum: float | None = None,
    ) -> None:
        target = ""
        if maximum is not None or minimum is not None:
            is_met = (maximum is None or value <= maximum) and (minimum is None or value >= minimum)
            bound = f"<= {maximum:g}" if maximum is not None else f">= {minimum:g}"
            target = f"{bound:<10} {'met' if is_met else 'MISSED'}"
            if not is_met:
                self.missed_names.append(name)
        text = f"{value:,.0f}" if abs(value) >= 100 else f"{value:.3g}"
        print(f"{name:<64} {text:>9} {unit:<6} {target}".rstrip(), file=sys.__stdout__, flush=True)

    def print_heading(self, title: str) -> None:
        context = f"at {time.monotonic() - self.start_time:.0f} s, load {os.getloadavg()[0]:.0f}"
        print(f"\n{title} ({context})", file=sys.__stdout__, flush=True)
