"""Measures reads of one shard server on a local cluster, with its peers or floor.

Usage: python3 -m bench.reads {cached,cold,scan,fairness}
Prints one JSON report; bench/reads/README.md defines its figures. The server's workers get the
first CPUs that the command may use, and all other threads share the rest.
"""

import argparse
import json
import os
import statistics
import tempfile
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

from bench.reads import peers
from bench.reads.processes import CpuPlan
from bench.reads.store import Figures, Store, start_store

PAGES_PER_MIB = 128
CACHED_DEPTH = 64
MAX_COLD_P99_US = 1000
NEIGHBOUR_READS_PER_S = 5000


def divide(dividend: float, divisor: float) -> float:
    return round(dividend / divisor, 2)


def compute_median(runs: list[Figures], name: str) -> float:
    return float(statistics.median(run[name] for run in runs))


def open_store(
    arguments: argparse.Namespace, cpus: CpuPlan, memory_mib: int, uses_direct_io: bool
) -> AbstractContextManager[Store]:
    return start_store(arguments.directory, cpus, memory_mib, uses_direct_io, arguments.uses_tls)


def load_database(store: Store, arguments: argparse.Namespace, name: str, size_mib: int) -> int:
    return store.load_database(name, size_mib, size_mib // 32, arguments.write_skew)


def measure_cached_reads(arguments: argparse.Namespace, cpus: CpuPlan) -> Figures:
    peers.require_program(peers.VALKEY_DIRECTORY / "valkey-server")
    runs: list[Figures] = []
    valkey_runs: list[Figures] = []
    size_mib = arguments.size_mib or 900
    with open_store(arguments, cpus, max(4 * size_mib, 256), uses_direct_io=False) as store:
        page_count = min(load_database(store, arguments, "cached", size_mib), 100_000)
        stream = {"database": "cached", "cpus": cpus.client_cpus[:3], "page_count": page_count}
        store.measure(stream | {"pages_per_read": 256}, seconds=3)
        for _ in range(arguments.repeats):
            reads, server = store.measure(
                stream | {"depth": CACHED_DEPTH}, seconds=arguments.seconds
            )
            rate = round(reads["pages_per_s"] / server["cores"])
            runs.append(reads | server | {"pages_per_core_second": rate})
            request_count = round(150_000 * arguments.seconds)
            valkey_runs.append(
                peers.measure_valkey(
                    cpus, page_count, CACHED_DEPTH, request_count, arguments.uses_tls
                )
            )
    postgres = peers.measure_postgres(cpus, page_count, round(arguments.seconds))
    median_rate = compute_median(runs, "pages_per_core_second")
    return {
        "valkey_ratio": divide(median_rate, compute_median(valkey_runs, "pages_per_core_second")),
        "postgres_ratio": divide(median_rate, postgres["pages_per_s"]),
        "page_count": page_count,
        "pagestore": runs,
        "valkey": valkey_runs,
        "postgres": postgres,
    }


def measure_cold_reads(arguments: argparse.Namespace, cpus: CpuPlan) -> Figures:
    peers.require_program("fio")
    size_mib = arguments.size_mib or 2048
    runs: list[Figures] = []
    with open_store(arguments, cpus, size_mib // 8, uses_direct_io=True) as store:
        load_database(store, arguments, "cold", size_mib)
        stream = {"database": "cold", "cpus": cpus.client_cpus[-2:]}
        store.measure(stream | {"depth": 16}, seconds=1)
        reads, server = store.measure(stream | {"depth": 24}, seconds=arguments.seconds)
        saturated = reads | server
        for rate in arguments.rates:
            reads, server = store.measure(
                stream | {"reads_per_s": rate},
                seconds=arguments.seconds,
                ingest_mb_per_s=arguments.ingest_mb_per_s,
            )
            runs.append({"offered_per_s": rate} | reads | server)
            if reads["pages_per_s"] < 0.9 * rate:
                break
    device = peers.measure_device(arguments.directory, cpus, round(arguments.seconds))
    rate = max(
        (
            run["pages_per_s"] / max(run["cores"], 1)
            for run in runs
            if run["p99_us"] <= MAX_COLD_P99_US
        ),
        default=0,
    )
    return {
        "pages_per_core_second": round(rate),
        "device_ratio": divide(rate, device["pages_per_s"]),
        "size_mib": size_mib,
        "runs": runs,
        "saturated_without_ingest": saturated,
        "device": device,
    }


def compare_neighbour(
    store: Store, arguments: argparse.Namespace, neighbour: Figures, load: Figures
) -> Figures:
    """Alternates runs of neighbour alone and beside load."""
    alone: list[Figures] = []
    beside: list[Figures] = []
    loads: list[Figures] = []
    for _ in range(arguments.repeats):
        alone.append(store.measure(neighbour, seconds=arguments.seconds / 2)[0])
        reads, load_reads, _ = store.measure(neighbour, load, seconds=arguments.seconds / 2)
        beside.append(reads)
        loads.append(load_reads)
    return {
        "p99_ratio": divide(compute_median(beside, "p99_us"), compute_median(alone, "p99_us")),
        "load_pages_per_s": round(compute_median(loads, "pages_per_s")),
        "p99_us_alone": [run["p99_us"] for run in alone],
        "p99_us_beside_load": [run["p99_us"] for run in beside],
    }


def make_neighbour(database: str, cpus: CpuPlan, page_count: int) -> Figures:
    return {
        "database": database,
        "cpus": cpus.client_cpus[-1:],
        "polls": True,
        "reads_per_s": NEIGHBOUR_READS_PER_S,
        "page_count": page_count,
    }


def measure_scan(arguments: argparse.Namespace, cpus: CpuPlan) -> Figures:
    size_mib = arguments.size_mib or 2048
    scan = {"database": "cold", "cpus": cpus.client_cpus[:-1][:2], "pages_per_read": 64, "depth": 8}
    with open_store(arguments, cpus, size_mib // 8, uses_direct_io=True) as store:
        load_database(store, arguments, "cold", size_mib)
        runs = [store.measure(scan, seconds=arguments.seconds) for _ in range(arguments.repeats)]
        neighbours = {
            name: compare_neighbour(store, arguments, make_neighbour("cold", cpus, count), scan)
            for name, count in (("cached", 256), ("cold", size_mib * PAGES_PER_MIB))
        }
    for figures in neighbours.values():
        figures["scan_mb_per_s"] = round(figures["load_pages_per_s"] * peers.PAGE_SIZE / 1e6)
    return {
        "worker_count": len(cpus.server_cpus),
        "scan_mb_per_s": [round(run[0]["pages_per_s"] * peers.PAGE_SIZE / 1e6) for run in runs],
        "server": runs[-1][-1],
        "beside_readers": neighbours,
    }


def measure_fairness(arguments: argparse.Namespace, cpus: CpuPlan) -> Figures:
    size_mib = arguments.size_mib or 1024
    memory_mib = size_mib // 4
    cache_page_count = memory_mib * PAGES_PER_MIB // 3
    load = {"database": "cold", "cpus": cpus.client_cpus[:2], "depth": 256}
    neighbour = make_neighbour("neighbour", cpus, cache_page_count // 4)
    cases = {
        "event_loop": (neighbour, load | {"page_count": cache_page_count // 4}),
        "cache": (neighbour, load | {"page_count": 2 * cache_page_count}),
        "device": (neighbour | {"page_count": size_mib * PAGES_PER_MIB}, load),
    }
    with open_store(arguments, cpus, memory_mib, uses_direct_io=True) as store:
        load_database(store, arguments, "neighbour", size_mib // 2)
        load_database(store, arguments, "cold", size_mib)
        store.measure(neighbour | {"reads_per_s": 0, "depth": 8}, seconds=1)
        return {name: compare_neighbour(store, arguments, *case) for name, case in cases.items()}


BENCHMARKS: dict[str, Callable[[argparse.Namespace, CpuPlan], Figures]] = {
    "cached": measure_cached_reads,
    "cold": measure_cold_reads,
    "scan": measure_scan,
    "fairness": measure_fairness,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("benchmark", choices=BENCHMARKS)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--plaintext", dest="uses_tls", action="store_false", help="without TLS")
    parser.add_argument("--size-mib", type=int, help="size of the database")
    parser.add_argument("--seconds", type=float, default=3, help="duration of one run")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--write-skew", type=float, default=1, help="Zipf exponent; 0 is uniform")
    parser.add_argument("--ingest-mb-per-s", type=float, default=10, help="for cold")
    parser.add_argument("--worker-count", type=int, default=1, help="for scan; at most 4")
    rates = [20_000, 40_000, 50_000, 60_000, 70_000, 80_000]
    parser.add_argument("--rates", type=int, nargs="+", default=rates, help="for cold")
    arguments = parser.parse_args()
    cpus = CpuPlan.from_affinity(arguments.worker_count if arguments.benchmark == "scan" else 1)
    os.sched_setaffinity(0, cpus.client_cpus)
    report = BENCHMARKS[arguments.benchmark](arguments, cpus)
    conditions = {"uses_tls": arguments.uses_tls, "load_average": round(os.getloadavg()[0])}
    print(json.dumps(conditions | report, indent=2))


if __name__ == "__main__":
    main()
