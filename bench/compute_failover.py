"""The main job with PostgreSQL as its client.

Usage: python3 -m bench.compute_failover [--directory DIR]
pgbench and a bulk load run on a compute while the hot shard splits, and while a shard server and
the log's leader are killed. The compute is then killed under load, and its directories deleted.
The script fails unless all earlier transactions succeed, the successor has every acknowledged
commit, and `pg_amcheck` and `verify` pass.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, redirect_stdout
from dataclasses import dataclass, fields
from pathlib import Path
from typing import Any, NamedTuple

import psycopg2

from bench.synchronous_standby import create_directory
from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute

DATABASE_NAME = "job"
MIN_DATABASE_TO_CACHE_RATIO = 8
# An automatic split could seal the hot shard before the script's split.
NO_AUTOMATIC_SPLITS = "--controller-options=load-operations=0"
BULK_TABLE_DEFINITION = "create table bulk(batch_index int, id int, payload text)"


@dataclass(frozen=True)
class JobOptions:
    scale: int = 150  # Of pgbench; each unit is 15 MiB.
    cache_mib: int = 256
    shared_buffers_mib: int = 128
    shard_count: int = 8
    stripe_size: int = 2048
    client_count: int = 16
    batch_row_count: int = 10_000  # Of one bulk transaction; each row has 1 KB.
    phase_seconds: int = 5


class Transaction(NamedTuple):
    client_index: int
    end_time: float
    latency_ms: float


class Phase(NamedTuple):
    """An action and the load that follows it. Times are Unix times, like those of pgbench."""

    start_time: float
    end_time: float
    figures: dict[str, float]


def format_bulk_insert(batch_index: int, row_count: int) -> str:
    return (
        f"insert into bulk select {batch_index}, id, repeat(md5(id::text), 30) "
        f"from generate_series(1, {row_count}) id"
    )


class BulkLoad:
    def __init__(self, compute: Compute, batch_row_count: int) -> None:
        compute.run_sql(BULK_TABLE_DEFINITION)
        self._compute = compute
        self._batch_row_count = batch_row_count
        self.batch_count = 0

    def run_until_error(self) -> tuple[float, psycopg2.Error]:
        """Returns the first error and its Unix time."""
        with self._compute.open_session() as session:
            try:
                while True:
                    session.run_sql(format_bulk_insert(self.batch_count, self._batch_row_count))
                    self.batch_count += 1
            except psycopg2.Error as error:
                return time.time(), error

    def check_rows(self, successor: Compute) -> None:
        """The batch that the kill has interrupted is either complete or absent."""
        batches = successor.run_sql(
            "select batch_index, count(*), "
            "sum(id) filter (where payload = repeat(md5(id::text), 30)) "
            "from bulk group by 1 order by 1"
        )
        assert len(batches) - self.batch_count in (0, 1), (len(batches), self.batch_count)
        row_count = self._batch_row_count
        id_sum = row_count * (row_count + 1) // 2
        assert batches == [(index, row_count, id_sum) for index in range(len(batches))]


def start_pgbench(compute: Compute, directory: Path, options: JobOptions) -> subprocess.Popen[str]:
    """Runs `tpcb-like` with the client's index in each history row, until its connections fail."""
    script = postgres.run_program("pgbench", "--show-script=tpcb-like")[1]
    script = script.replace("mtime)", "mtime, filler)").replace("STAMP)", "STAMP, :client_id)")
    (directory / "script.sql").write_text(script)
    arguments = [f"--file={directory}/script.sql", f"--scale={options.scale}", "--no-vacuum"]
    arguments += [f"--client={options.client_count}", "--jobs=4", "--time=86400"]
    arguments += ["--log", f"--log-prefix={directory}/transactions", compute.conninfo]
    output = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
    return postgres.start_program("pgbench", *arguments, **output)


def read_transactions(directory: Path) -> list[Transaction]:
    transactions = []
    for path in directory.glob("transactions.*"):
        for line in path.read_text().splitlines():
            client_index, _, latency_us, _, seconds, microseconds = line.split()
            assert latency_us.isdigit(), f"a transaction has failed: {line}"
            end_time = int(seconds) + int(microseconds) / 1e6
            transactions.append(Transaction(int(client_index), end_time, int(latency_us) / 1e3))
    return transactions


def check_transactions(successor: Compute, transactions: list[Transaction]) -> None:
    """Each client can have one commit whose acknowledgement the kill has prevented."""
    acknowledged_counts = Counter(transaction.client_index for transaction in transactions)
    rows = successor.run_sql("select filler::int, count(*) from pgbench_history group by 1")
    stored_counts = Counter({client_index: count for client_index, count in rows})
    for index in acknowledged_counts | stored_counts:
        assert stored_counts[index] - acknowledged_counts[index] in (0, 1), (
            f"{stored_counts=}, {acknowledged_counts=}"
        )
    for table, prefix in (("accounts", "a"), ("tellers", "t"), ("branches", "b")):
        assert successor.run_sql(
            f"select count(*) from (select * from pgbench_{table} where {prefix}balance <> 0)"
            f" changed full join (select {prefix}id, sum(delta) from pgbench_history group by 1)"
            f" history using ({prefix}id) where coalesce({prefix}balance, 0) <> coalesce(sum, 0)"
        ) == [(0,)], f"balances of pgbench_{table} differ from the history"


class FaultInjector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def split_hot_shard(self) -> None:
        """Splits the shard that has ingested the most pieces."""
        replicas = self._cluster.run_json("shard", "status", DATABASE_NAME)["replicas"]
        replica = max(replicas, key=lambda row: int(sum(row.get("piece_counts", {}).values())))
        self._cluster.run("shard", "split", DATABASE_NAME, f"--shard={replica['id']}")

    def kill_shard_server(self) -> None:
        """Kills the primary of a child of the split."""
        shards = self._cluster.show_database(DATABASE_NAME)["shards"]
        self._cluster.kill_node(max(shards, key=lambda shard: int(shard["id"]))["server"])

    def kill_log_leader(self) -> None:
        self._cluster.kill_node(self._cluster.show_database(DATABASE_NAME)["log"]["leader"])


def run_phase(
    compute: Compute, bulk_load: BulkLoad, action: Callable[[], None], options: JobOptions
) -> Phase:
    """Lasts until each client has also committed after the action."""
    metric_names = ("appended_bytes_total", "fetched_pages_total")
    start_values = [compute.read_metric(name) for name in metric_names]
    start_time = time.time()
    action()
    action_end_time, batch_count = time.time(), bulk_load.batch_count
    count_active_clients = (
        "select count(distinct filler) from pgbench_history "
        f"where mtime > to_timestamp({action_end_time})"
    )

    def has_finished() -> bool:
        # Otherwise the kernel would cache the whole database, whatever --cache-mib is.
        compute.drop_kernel_cache()
        return (
            time.time() >= start_time + options.phase_seconds
            and bulk_load.batch_count >= batch_count + 2
            and compute.run_sql(count_active_clients) == [(options.client_count,)]
        )

    wait_until(has_finished, "every client has committed", options.phase_seconds + 120)
    end_time = time.time()
    byte_rate, page_rate = (
        (compute.read_metric(name) - start_value) / (end_time - start_time)
        for name, start_value in zip(metric_names, start_values, strict=True)
    )
    figures = {
        "action_seconds": round(action_end_time - start_time, 2),
        "wal_mb_per_s": round(byte_rate / 1e6, 1),
        "fetched_pages_per_s": round(page_rate),
    }
    return Phase(start_time, end_time, figures)


def summarize_phase(phase: Phase, transactions: list[Transaction]) -> dict[str, float]:
    latencies = sorted(
        transaction.latency_ms
        for transaction in transactions
        if phase.start_time <= transaction.end_time < phase.end_time
    )
    return phase.figures | {
        "tps": round(len(latencies) / (phase.end_time - phase.start_time)),
        "p99_ms": round(latencies[len(latencies) * 99 // 100], 1),
        "max_ms": round(latencies[-1], 1),
    }


def run_job(cluster: Cluster, directory: Path, options: JobOptions) -> dict[str, Any]:
    """directory must belong to the server's user. Leaves two nodes of cluster stopped."""
    layout = [f"--shards={options.shard_count}", f"--stripe-size={options.stripe_size}"]
    cluster.run("database", "create", DATABASE_NAME, *layout, "--initdb", "--", "--auth=trust")
    settings = {"shared_buffers": f"{options.shared_buffers_mib}MB"}
    injector = FaultInjector(cluster)
    actions: dict[str, Callable[[], None]] = {
        "no_fault": lambda: None,
        "split": injector.split_hot_shard,
        "shard_server_killed": injector.kill_shard_server,
        "log_leader_killed": injector.kill_log_leader,
    }
    with ExitStack() as stack:
        executor = stack.enter_context(ThreadPoolExecutor())
        compute = stack.enter_context(Compute(cluster, DATABASE_NAME, directory / "compute"))
        compute.start(cache_mib=options.cache_mib, settings=settings)
        compute.run_client("pgbench", "-i", "--init-steps=dtGvp", f"--scale={options.scale}")
        [(database_mib,)] = compute.run_sql("select pg_database_size('postgres') >> 20")
        if database_mib < MIN_DATABASE_TO_CACHE_RATIO * options.cache_mib:
            raise ValueError(
                f"{database_mib=} is below {MIN_DATABASE_TO_CACHE_RATIO} times "
                f"cache_mib={options.cache_mib}"
            )
        compute.drop_kernel_cache()
        bulk_load = BulkLoad(compute, options.batch_row_count)
        bulk_result = executor.submit(bulk_load.run_until_error)
        pgbench = stack.enter_context(start_pgbench(compute, directory, options))
        stack.callback(pgbench.kill)
        try:
            phases = {
                name: run_phase(compute, bulk_load, action, options)
                for name, action in actions.items()
            }
            # pgbench closes the connection of a client whose statement has failed.
            assert compute.run_sql(
                "select count(*) from pg_stat_activity where application_name = 'pgbench'"
            ) == [(options.client_count,)], "a pgbench client has failed"
            assert compute.read_metric("replacements_total") == 0
        finally:
            kill_time = time.time()
            compute.kill()
            error_time, bulk_error = bulk_result.result(postgres.TIMEOUT_SECONDS)
            print(bulk_error, pgbench.communicate(timeout=postgres.TIMEOUT_SECONDS)[0])
        assert error_time >= kill_time, f"the bulk load has failed: {bulk_error}"
    shutil.rmtree(compute.cache_directory)
    compute.mount_point.rmdir()

    transactions = read_transactions(directory)
    with Compute(cluster, DATABASE_NAME, directory / "successor") as successor:
        successor.start(cache_mib=options.cache_mib, settings=settings)
        check_transactions(successor, transactions)
        bulk_load.check_rows(successor)
        successor.check_relations("--jobs=4")
        successor.stop()
    cluster.verify_database(DATABASE_NAME)
    assert cluster.sum_metric("pagestore_replay_verification_failures_total") == 0
    return {
        "initial_database_mib": database_mib,
        "transaction_count": len(transactions),
        "bulk_row_count": bulk_load.batch_count * options.batch_row_count,
        "phases": {name: summarize_phase(phase, transactions) for name, phase in phases.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    for field in fields(JobOptions):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=int, default=field.default)
    arguments = vars(parser.parse_args())
    with (
        create_directory(arguments.pop("directory")) as directory,
        redirect_stdout(sys.stderr),
        Cluster(directory / "cluster") as cluster,
    ):
        cluster.start(NO_AUTOMATIC_SPLITS)
        report = run_job(cluster, directory, JobOptions(**arguments))
    print(json.dumps(report))


if __name__ == "__main__":
    main()
