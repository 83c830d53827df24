"""Times a compute's takeover by a standby, its switchover, and its wake by a connection.

Usage: python3 -m bench.compute_takeover [--directory DIR] [--scale 30] [--runs 3]
A takeover and a switchover last from the writer's signal to the first commit on the standby.
"""

import argparse
import itertools
import json
import re
import shutil
import signal
import socket
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, redirect_stdout, suppress
from pathlib import Path

import psycopg2

from bench.compute_speed import MIB_PER_SCALE, query_value
from bench.synchronous_standby import create_directory
from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute

Report = dict[str, list[object]]
ComputeFactory = Callable[[], Compute]


def run_pgbench(compute: Compute, script: str, seconds: int) -> list[int]:
    """Returns the transactions of each second."""
    options = ["-n", "-c8", "-j4", "-P1", f"-T{seconds}", f"-b{script}"]
    progress = postgres.run_program("pgbench", *options, f"{compute.conninfo} dbname=postgres")[1]
    return [round(float(rate)) for rate in re.findall(r"([\d.]+) tps", progress)]


def time_replacement(writer: Compute, standby: Compute, signal_number: int) -> float:
    start_time = time.monotonic()
    writer.send_signal(signal_number)
    while standby.is_running():
        with suppress(psycopg2.OperationalError):
            standby.run_sql("update pgbench_branches set bbalance = bbalance where bid = 1")
            return round(time.monotonic() - start_time, 2)
        time.sleep(0.005)
    raise RuntimeError(standby.read_log())


def measure_replacements(make_compute: ComputeFactory, scale: int, run_count: int) -> Report:
    def start_standby() -> Compute:
        compute = make_compute()
        compute.start("--standby", cache_mib=2 * scale * MIB_PER_SCALE + 64)
        return compute

    report: Report = {}
    writer = start_standby()
    writer.wait_for_server(1)
    writer.run_client("pgbench", "--initialize", "--quiet", f"--scale={scale}", "postgres")
    cases = [
        ("takeover", signal.SIGKILL, "select-only"),
        ("switchover", signal.SIGTERM, "tpcb-like"),
    ]
    for name, signal_number, script in cases * run_count:
        standby = start_standby()
        writer.run_sql("checkpoint", "select count(filler) from pgbench_accounts")
        former_rate = run_pgbench(writer, script, 8)[-1]
        writer.run_sql("checkpoint")
        figures = {
            "s": time_replacement(writer, standby, signal_number),
            "former_rate": former_rate,
        }
        rates = run_pgbench(standby, script, 6)
        fetched_count = int(standby.read_metric("fetched_pages_total"))
        report.setdefault(name, []).append(figures | {"rates": rates, "fetched": fetched_count})
        writer.wait_for_exit()
        shutil.rmtree(writer.cache_directory)
        writer = standby
    writer.stop()
    return report


def measure_wakes(compute: Compute, run_count: int) -> Report:
    def time_query(port: int) -> float:
        start_time = time.monotonic()
        query_value(f"host=127.0.0.1 port={port} user=postgres", "select 1")
        return round(time.monotonic() - start_time, 2)

    hba_path = compute.directory / "hba.conf"
    hba_path.write_text("host all all 127.0.0.2/32 trust\n")
    with socket.create_server(("127.0.0.1", 0)) as probe:
        settings = {"hba_file": hba_path, "port": probe.getsockname()[1]}
    report: Report = {"wake_s": [], "inherited_wake_s": []}
    compute.start("--listen=127.0.0.1:0", "--idle-timeout=1", settings=settings)
    for _ in range(run_count):
        wait_until(lambda: compute.read_metric("idle") == 1, "the compute is idle")
        report["wake_s"].append(time_query(compute.result["listen_port"]))
    compute.stop()
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor() as executor:
        for _ in range(run_count):
            query = executor.submit(time_query, listener.getsockname()[1])
            compute.start("--idle-timeout=1", settings=settings, listener=listener)
            report["inherited_wake_s"].append(query.result())
            compute.wait_for_exit()
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--scale", type=int, default=30, help="Scale factor of pgbench")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with redirect_stdout(sys.stderr), ExitStack() as stack:
        directory = stack.enter_context(create_directory(options.directory))
        cluster = stack.enter_context(Cluster(directory / "cluster"))
        cluster.start()
        creation = ["--shards=8", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
        cluster.run("database", "create", "db", *creation, "--", "--auth=trust")
        indexes = itertools.count()

        def make_compute() -> Compute:
            return stack.enter_context(Compute(cluster, "db", directory / str(next(indexes))))

        report = measure_replacements(make_compute, options.scale, options.runs)
        report |= measure_wakes(make_compute(), options.runs)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
