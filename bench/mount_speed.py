"""Compares PostgreSQL on `pagestore mount` with PostgreSQL on a restored directory.

Usage: python3 -m bench.mount_speed --scale 67
A scale of 67 is a database of 1 GB. The directory needs about three times that.
"""

import argparse
import json
import os
import re
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager, redirect_stdout
from pathlib import Path

from tests.mount.mounting import Mount
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.restore.restoring import restore
from tests.support import postgres
from tests.support.cluster import Cluster
from tests.support.postgres import PostgresServer, format_lsn

# PostgreSQL's defaults, in place of those of the tests.
SERVER_OPTIONS = [
    "--fsync=on",
    "--shared_buffers=128MB",
    "--bgwriter_lru_maxpages=100",
    "--dynamic_shared_memory_type=posix",
    "--max_wal_size=1GB",
    "--wal_init_zero=on",
    "--wal_keep_size=0",
]


def load_database(cluster: Cluster, directory: Path, scale: int) -> tuple[OracleDatabase, str]:
    """Returns the database and the option that names the end of its log."""
    with PostgresServer.initialize(directory / "source", {"wal_keep_size": "64MB"}) as server:
        server.start("--max_wal_size=256MB")
        server.run_pgbench("--initialize", f"--scale={scale}")
        recording = Recording.start(server)
        lsn = server.mark_lsn()
    shutil.rmtree(server.data_directory / "base")
    database = OracleDatabase(cluster, "pgbench", recording)
    database.create(shard_count=8, stripe_size=2048, keeps_history=True)
    database.append()
    shutil.rmtree(recording.backup_directory)
    shutil.rmtree(server.data_directory)
    return database, f"--lsn={format_lsn(lsn)}"


def evict_cached_files(directory: Path) -> None:
    for path in directory.glob("base/*/*"):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


@contextmanager
def provide_restore(database: OracleDatabase, option: str, directory: Path) -> Iterator[Path]:
    restore(database, option, directory / "restored")
    yield directory / "restored"
    shutil.rmtree(directory / "restored")


@contextmanager
def provide_mount(database: OracleDatabase, option: str, directory: Path) -> Iterator[Path]:
    with Mount(database, option, directory) as mount:
        mount.start()
        yield mount.mount_point
    shutil.rmtree(mount.overlay_directory)


def measure_tps(server: PostgresServer, script: str, seconds: int) -> int:
    options = ["-n", "-c8", "-j4", "-Mprepared", f"--builtin={script}", f"--time={seconds}"]
    output = postgres.run_program("pgbench", *options, f"{server.conninfo} dbname=postgres")[0]
    return int(re.findall(r"tps = (\d+)", output)[0])


def measure_server(
    server: PostgresServer, start_time: float, options: argparse.Namespace
) -> dict[str, float]:
    server.start(*SERVER_OPTIONS)
    assert server.run_sql("SELECT bid FROM pgbench_accounts WHERE aid = 77777") == "1"
    result = {"first_query_seconds": round(time.monotonic() - start_time, 2)}
    evict_cached_files(server.data_directory)
    scan_time = time.monotonic()
    row_count = int(server.run_sql("SELECT count(filler) FROM pgbench_accounts"))
    result["cold_scan_seconds"] = round(time.monotonic() - scan_time, 2)
    assert row_count == options.scale * 100_000
    server.run_sql("CREATE EXTENSION pg_prewarm; SELECT pg_prewarm('pgbench_accounts_pkey')")
    for script in ("select-only", "tpcb-like"):
        result[f"{script}_tps"] = measure_tps(server, script, options.seconds)
    sums = "SELECT sum(abalance) FROM pgbench_accounts UNION SELECT sum(delta) FROM pgbench_history"
    assert len(server.run_sql(sums).split()) == 1
    return result


def run_benchmark(directory: Path, options: argparse.Namespace) -> object:
    report: dict[str, dict[str, list[float]]] = {"restore": {}, "mount": {}}
    with Cluster(directory / "cluster") as cluster:
        cluster.start()
        database, target_option = load_database(cluster, directory, options.scale)
        for _ in range(options.runs):
            for name, provide_directory in (("restore", provide_restore), ("mount", provide_mount)):
                start_time = time.monotonic()
                with (
                    provide_directory(database, target_option, directory) as data_directory,
                    PostgresServer(data_directory) as server,
                ):
                    for key, value in measure_server(server, start_time, options).items():
                        report[name].setdefault(key, []).append(value)
    return report


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--scale", type=int, default=67, help="Scale factor of pgbench")
    parser.add_argument("--seconds", type=int, default=10, help="Duration of each pgbench run")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory, prefix="mount-") as name,
        redirect_stdout(sys.stderr),
    ):
        postgres.grant_to_server_user(Path(name))
        report = run_benchmark(Path(name), options)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
