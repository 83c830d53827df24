"""Compares a compute with stock PostgreSQL: alone, with a synchronous standby, and with a quorum.

Usage: python3 -m bench.compute_speed [--directory DIR] [--scale 67] [--seconds 10] [--runs 3]
PAGESTORE_POSTGRES_BIN selects the version of PostgreSQL. Data checksums have its default.
The cluster or the standbys have one half of the CPUs, and the primary and pgbench the other.
A scale of 67 is a database of 1 GB. Everything syncs to DIR's disk.
"""

import argparse
import json
import os
import random
import re
import statistics
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, contextmanager, redirect_stdout
from pathlib import Path
from typing import Any

from bench.compute_failover import BULK_TABLE_DEFINITION, format_bulk_insert, read_transactions
from bench.compute_statements import Figures, measure_statements
from bench.mount_speed import SERVER_OPTIONS, evict_cached_files
from bench.synchronous_standby import create_directory
from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute, Session
from tests.support.postgres import PostgresServer

CPUS = sorted(os.sched_getaffinity(0))
PRIMARY_CPUS, STORAGE_CPUS = CPUS[: len(CPUS) // 2], CPUS[len(CPUS) // 2 :]
STOCK_OPTIONS = [*SERVER_OPTIONS, "--autovacuum=on"]
MIB_PER_SCALE = 15
PGBENCH_CASES = (("select-only", 8), ("tpcb-like", 1), ("tpcb-like", 32))


@contextmanager
def use_storage_cpus() -> Iterator[None]:
    """Processes that start in this context inherit STORAGE_CPUS."""
    os.sched_setaffinity(0, STORAGE_CPUS)
    yield
    os.sched_setaffinity(0, PRIMARY_CPUS)


def query_value(conninfo: str, *statements: str) -> Any:
    session = Session(conninfo)
    with closing(session.connection):
        return session.run_sql(*statements)[0][0]


def load_tables(conninfo: str, options: argparse.Namespace) -> None:
    postgres.run_program("pgbench", "-i", "-IdtGvp", f"--scale={options.scale}", conninfo)
    tables = [f"create table extra_{index} as select 1" for index in range(options.extra_tables)]
    statements = [*tables, BULK_TABLE_DEFINITION, "create extension pg_prewarm", "checkpoint"]
    query_value(conninfo, *statements, "select 1")


def measure_cold_scan(conninfo: str, scale: int) -> Figures:
    start_time = time.monotonic()
    row_count = query_value(conninfo, "select count(filler) from pgbench_accounts")
    seconds = time.monotonic() - start_time
    assert row_count == scale * 100_000
    byte_count = query_value(conninfo, "select pg_relation_size('pgbench_accounts')")
    return {"cold_scan_mb_per_s": round(byte_count / seconds / 1e6)}


def measure_pgbench(conninfo: str, directory: Path, seconds: int) -> Figures:
    for relation in ("pgbench_accounts", "pgbench_accounts_pkey"):
        query_value(conninfo, f"select pg_prewarm('{relation}', 'read')")
    figures: Figures = {}
    for script, client_count in PGBENCH_CASES:
        with create_directory(directory) as log_directory:
            arguments = ["--no-vacuum", "--protocol=prepared", f"--builtin={script}"]
            arguments += [f"--client={client_count}", "--jobs=4", f"--time={seconds}"]
            arguments += ["--log", f"--log-prefix={log_directory}/transactions"]
            output = postgres.run_program("pgbench", *arguments, conninfo)[0]
            latencies = sorted(entry.latency_ms for entry in read_transactions(log_directory))
        figures[f"{script}_{client_count}_tps"] = int(re.findall(r"tps = (\d+)", output)[0])
        figures[f"{script}_{client_count}_p99_ms"] = latencies[len(latencies) * 99 // 100]
    assert query_value(
        conninfo,
        "select sum(abalance) = (select sum(delta) from pgbench_history) from pgbench_accounts",
    )
    return figures


def measure_bulk_load(conninfo: str, scale: int) -> Figures:
    """Loads about the size of the pgbench tables in one transaction."""
    row_count = scale * MIB_PER_SCALE * 1024
    get_lsn = "select pg_current_wal_lsn() - '0/0'"
    start_lsn, start_time = query_value(conninfo, get_lsn), time.monotonic()
    byte_count = int(query_value(conninfo, format_bulk_insert(0, row_count), get_lsn) - start_lsn)
    seconds = time.monotonic() - start_time
    assert query_value(conninfo, "select count(*) from bulk") == row_count
    return {"bulk_wal_mb_per_s": round(byte_count / seconds / 1e6)}


def measure_random_updates(conninfo: str, options: argparse.Namespace) -> Figures:
    """Starts with a checkpoint, after which a stock server logs an image of each changed page."""
    script = f"\\set id random(1, {options.scale * 100_000})\n"
    script += "update pgbench_accounts set bid = bid + 1 where aid = :id;\n"
    query = "select sum(bid) from pgbench_accounts"
    initial_sum = query_value(conninfo, query, "checkpoint", query)
    arguments = ["--no-vacuum", "--protocol=prepared", "--file=-", "--client=32", "--jobs=4"]
    arguments += [f"--time={options.seconds}", conninfo]
    output = postgres.run_program("pgbench", *arguments, input_text=script)[0]
    update_count = int(re.findall(r"actually processed: (\d+)", output)[0])
    assert query_value(conninfo, query) == initial_sum + update_count
    return {"random_update_32_tps": update_count // options.seconds}


def measure_transactions(conninfo: str, directory: Path, options: argparse.Namespace) -> Figures:
    figures = measure_pgbench(conninfo, directory, options.seconds)
    return figures | measure_random_updates(conninfo, options)


def measure_replica_lag(conninfo: str, replica_conninfo: str, seconds: int) -> Figures:
    """Times the interval from a commit's response until a query of the replica returns its row."""
    primary, replica = Session(conninfo), Session(replica_conninfo)
    [(lsn,)] = primary.run_sql("create table marker as select 0 id", "select pg_current_wal_lsn()")
    query = f"select pg_last_wal_replay_lsn() >= '{lsn}'"
    wait_until(lambda: replica.run_sql(query) == [(True,)], "the replica has caught up")
    for relation in ("pgbench_accounts", "pgbench_accounts_pkey"):
        replica.run_sql(f"select pg_prewarm('{relation}', 'read')")
    os.sync()
    arguments = ["--no-vacuum", "--protocol=prepared", "--client=32", "--jobs=4", f"-T{seconds}"]
    lags_ms: list[float] = []
    with closing(primary.connection), closing(replica.connection), ThreadPoolExecutor() as executor:
        load = executor.submit(postgres.run_program, "pgbench", *arguments, conninfo)
        while not load.done():
            rows = primary.run_sql("update marker set id = id + 1 returning id")
            commit_time = time.monotonic()
            while replica.run_sql("table marker") != rows:
                assert time.monotonic() - commit_time < 60
            lags_ms.append(1000 * (time.monotonic() - commit_time))
        load.result()
    # Each sample counts in proportion to its duration, as it would for commits at a fixed rate.
    interval_ms = 1000 * seconds / len(lags_ms) - statistics.mean(lags_ms)
    weights = [lag_ms + interval_ms for lag_ms in lags_ms]
    percentiles = statistics.quantiles(random.choices(lags_ms, weights, k=100_000), n=100)
    return {f"replica_lag_p{rank}_ms": round(percentiles[rank - 1], 1) for rank in (50, 99)}


def measure_cache_miss(compute: Compute) -> Figures:
    """Reads pages of an index that neither the kernel nor the compute has cached."""
    [(path,)] = compute.run_sql("select pg_relation_filepath('pgbench_accounts_pkey')")
    latencies_us = []
    with (compute.mount_point / path).open("rb") as file:
        offsets = range(0, os.fstat(file.fileno()).st_size, 32 * 8192)
        for offset in random.sample(offsets, min(500, len(offsets))):
            start_time = time.perf_counter()
            assert any(os.pread(file.fileno(), 8192, offset))
            latencies_us.append(1e6 * (time.perf_counter() - start_time))
    return {"cache_miss_p50_us": round(statistics.median(latencies_us))}


def measure_compute(directory: Path, options: argparse.Namespace) -> Figures:
    database_mib = options.scale * MIB_PER_SCALE
    with ExitStack() as stack:
        cluster = stack.enter_context(Cluster(directory / "cluster"))
        with use_storage_cpus():
            cluster.start()
        creation = ["--shards=8", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
        cluster.run("database", "create", "db", *creation, "--", "--auth=trust")

        def start_compute(name: str, cache_mib: int, *arguments: str) -> Compute:
            compute = stack.enter_context(Compute(cluster, "db", directory / name))
            compute.start(*arguments, cache_mib=cache_mib)
            return compute

        compute = start_compute("loader", 2 * database_mib)
        load_tables(compute.conninfo, options)
        os.sync()
        if options.workload == "statements":

            def restart_compute() -> None:
                compute.stop()
                compute.start(cache_mib=2 * database_mib)

            return measure_statements(compute.conninfo, restart_compute)
        if options.workload == "transactions":
            return measure_transactions(compute.conninfo, directory, options)
        kill_time = time.monotonic()
        compute.kill()
        compute = start_compute("large_cache", 2 * database_mib)
        assert compute.run_sql("select bid from pgbench_accounts where aid = 77777") == [(1,)]
        figures = {"first_query_seconds": round(time.monotonic() - kill_time, 2)}
        figures |= measure_cold_scan(compute.conninfo, options.scale)
        os.sync()
        figures |= measure_cache_miss(compute)
        figures |= measure_transactions(compute.conninfo, directory, options)
        compute.run_sql("checkpoint")
        replica = start_compute("replica", 2 * database_mib, "--read-only")
        figures |= measure_replica_lag(compute.conninfo, replica.conninfo, options.seconds)
        replica.stop()
        compute.stop()
        compute = start_compute("small_cache", database_mib // 8)
        figures |= measure_bulk_load(compute.conninfo, options.scale)
    return figures


def measure_stock(directory: Path, options: argparse.Namespace, standby_count: int) -> Figures:
    with ExitStack() as stack:
        initdb_options = ["--data-checksums"] if postgres.get_major_version() >= 18 else []
        primary = stack.enter_context(
            PostgresServer.initialize(directory / "primary", {}, initdb_options)
        )
        primary.start(*STOCK_OPTIONS)
        load_tables(primary.conninfo, options)
        for name in (f"standby_{index}" for index in range(standby_count)):
            slot_options = ["--wal-method=stream", "--create-slot", f"--slot={name}"]
            backup = primary.take_base_backup(directory / name, "-R", *slot_options)
            with use_storage_cpus():
                standby = stack.enter_context(PostgresServer(backup))
                standby.start(*STOCK_OPTIONS, ready_message="started streaming WAL")
        if standby_count:
            primary.run_sql("alter system set synchronous_standby_names = 'ANY 1 (*)'")
            primary.run_sql("select pg_reload_conf()")
        query = "select count(*) from pg_stat_replication where sync_state = 'quorum'"
        wait_until(lambda: int(primary.run_sql(query)) == standby_count, "the quorum is complete")
        os.sync()
        if options.workload == "statements":

            def restart_primary() -> None:
                primary.stop()
                primary.start(*STOCK_OPTIONS)
                wait_until(lambda: int(primary.run_sql(query)) == standby_count, "it has standbys")

            return measure_statements(primary.conninfo, restart_primary)
        if options.workload == "transactions":
            return measure_transactions(primary.conninfo, directory, options)
        evict_cached_files(primary.data_directory)
        figures = measure_cold_scan(primary.conninfo, options.scale)
        figures |= measure_transactions(primary.conninfo, directory, options)
        if standby_count:
            figures |= measure_replica_lag(primary.conninfo, standby.conninfo, options.seconds)
        figures |= measure_bulk_load(primary.conninfo, options.scale)
    return figures


SYSTEMS: dict[str, Callable[[Path, argparse.Namespace], Figures]] = {
    "local": lambda directory, options: measure_stock(directory, options, standby_count=0),
    "standby": lambda directory, options: measure_stock(directory, options, standby_count=1),
    "quorum": lambda directory, options: measure_stock(directory, options, standby_count=2),
    "compute": measure_compute,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--scale", type=int, default=67, help="Scale factor of pgbench")
    parser.add_argument("--extra-tables", type=int, default=0, help="Further tables of one row")
    parser.add_argument("--seconds", type=int, default=10, help="Duration of each pgbench run")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--systems", nargs="+", choices=SYSTEMS, default=list(SYSTEMS))
    parser.add_argument(
        "--workload",
        choices=["default", "transactions", "statements"],
        default="default",
        help="default has the transactions, a restart, a cold scan, a replica and a bulk load",
    )
    options = parser.parse_args()
    os.sched_setaffinity(0, PRIMARY_CPUS)
    report: dict[str, dict[str, list[float]]] = {}
    for system in options.systems * options.runs:
        with create_directory(options.directory) as directory, redirect_stdout(sys.stderr):
            for name, value in SYSTEMS[system](directory, options).items():
                report.setdefault(name, {}).setdefault(system, []).append(value)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
