"""Compares pgbench's rate with pagestore as the synchronous standby, and with stock standbys.

Usage: python3 -m bench.synchronous_standby [--directory DIR] [--seconds 10] [--runs 3]
"quorum" is `ANY 1` of two stock standbys, and "stock" a single one.
Each run starts a copy of one primary with each standby in turn. Everything syncs to DIR's disk.
"""

import argparse
import json
import os
import re
import statistics
import sys
import tempfile
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager, redirect_stdout
from functools import partial
from pathlib import Path

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer

CLIENT_COUNTS = (1, 16)
WARMUP_SECONDS = 3
SETTINGS = {"fsync": "on", "shared_buffers": "1GB", "wal_init_zero": "on"}


@contextmanager
def create_directory(parent: Path | None) -> Iterator[Path]:
    with tempfile.TemporaryDirectory(dir=parent, prefix="standby-") as name:
        postgres.grant_to_server_user(Path(name))
        yield Path(name)


@contextmanager
def run_stock_standbys(primary: PostgresServer, directory: Path, count: int) -> Iterator[None]:
    with ExitStack() as stack:
        for index in range(count):
            backup = primary.take_base_backup(
                directory / f"standby-{index}", "--write-recovery-conf"
            )
            standby = stack.enter_context(PostgresServer(backup))
            standby.start(ready_message="started streaming WAL")
        yield


@contextmanager
def run_pagestore_standby(primary: PostgresServer, directory: Path) -> Iterator[None]:
    with Cluster(directory / "cluster") as cluster:
        cluster.start()
        database = OracleDatabase(cluster, "pgbench", Recording.start(primary))
        database.create(shard_count=8, stripe_size=2048, keeps_history=True)
        cluster.start_command("wal", "follow", database.name, f"--source={primary.conninfo}")
        yield


STANDBYS: dict[str, Callable[[PostgresServer, Path], AbstractContextManager[None]]] = {
    "quorum": partial(run_stock_standbys, count=2),
    "pagestore": run_pagestore_standby,
}


@contextmanager
def run_variant(primary, directory, variant):
    from unittest import mock
    with mock.patch.dict(os.environ, dict(("PS_" + item).split("=") for item in variant.split(","))), run_pagestore_standby(primary, directory):
        yield


for variant in os.environ.get("VARIANTS", "").split():
    STANDBYS[variant] = partial(run_variant, variant=variant)


def make_standby_synchronous(primary: PostgresServer) -> None:
    primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (*)'")
    primary.run_sql("SELECT pg_reload_conf()")
    query = "SELECT DISTINCT sync_state FROM pg_stat_replication"
    wait_until(lambda: primary.run_sql(query) == "quorum", "the standbys are synchronous")


def measure_rate(primary: PostgresServer, client_count: int, seconds: int) -> int:
    options = [f"--client={client_count}", f"--jobs={min(client_count, 4)}", f"--time={seconds}"]
    output, _ = postgres.run_program("pgbench", *options, f"{primary.conninfo} dbname=postgres")
    return round(float(re.findall(r"tps = (\S+)", output)[0]))


def measure_standby(name: str, template: Path, seconds: int) -> dict[int, int]:
    """Returns the transactions per second by client count."""
    with (
        create_directory(template.parent) as directory,
        PostgresServer.copy_from(template, directory / "primary") as primary,
    ):
        primary.start()
        with STANDBYS[name](primary, directory):
            make_standby_synchronous(primary)
            os.sync()
            measure_rate(primary, max(CLIENT_COUNTS), WARMUP_SECONDS)
            return {count: measure_rate(primary, count, seconds) for count in CLIENT_COUNTS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--scale", type=int, default=20, help="Scale factor of pgbench")
    parser.add_argument("--seconds", type=int, default=10)
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    rates: dict[int, dict[str, list[int]]] = {count: defaultdict(list) for count in CLIENT_COUNTS}
    with create_directory(options.directory) as directory, redirect_stdout(sys.stderr):
        with PostgresServer.initialize(directory / "template", SETTINGS) as template:
            template.start()
            template.run_pgbench("--initialize", "--init-steps=dtGvp", f"--scale={options.scale}")
            template.stop()
        for name in list(STANDBYS) * options.runs:
            run_rates = measure_standby(name, template.data_directory, options.seconds)
            for client_count, rate in run_rates.items():
                rates[client_count][name].append(rate)
    report = [
        {
            "client_count": client_count,
            "transactions_per_s": by_name,
            "ratio": round(
                statistics.median(by_name["pagestore"]) / statistics.median(by_name["quorum"]), 2
            ),
        }
        for client_count, by_name in rates.items()
    ]
    print(json.dumps(report))


if __name__ == "__main__":
    main()
