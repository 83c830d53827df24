"""Times `pagestore restore` against a base backup plus stock recovery, on a pgbench log.

Usage: python3 -m bench.restore_speed --directory /dev/shm --log-gb 10
The directory needs about six times the size of the log.
"""

import argparse
import json
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import redirect_stdout
from functools import partial
from pathlib import Path

from tests.oracle.comparison import compare_forks, index_forks
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.restore.restoring import list_state_differences, restore
from tests.support import postgres
from tests.support.cluster import Cluster
from tests.support.postgres import PostgresServer, format_lsn, parse_lsn


def measure_seconds(operation: Callable[[], object], description: str) -> float:
    start_time = time.monotonic()
    operation()
    seconds = round(time.monotonic() - start_time, 2)
    print(f"{description}: {seconds} s", file=sys.stderr, flush=True)
    return seconds


def write_log(server: PostgresServer, end_lsn: int) -> None:
    while parse_lsn(server.run_sql("SELECT pg_current_wal_lsn()")) < end_lsn:
        server.run_pgbench(
            "--no-vacuum", "--client=6", "--jobs=2", "--protocol=prepared", "--time=3"
        )


def recover_to_lsn(recording: Recording, lsn: int, output_directory: Path) -> None:
    """Gives recovery 2 GB of buffers, and links to the WAL in place of copies."""
    with PostgresServer.copy_from(recording.backup_directory, output_directory) as server:
        server.add_settings(
            {
                **postgres.RECOVERY_SETTINGS,
                "max_wal_size": "100GB",
                "recovery_target_lsn": format_lsn(lsn),
                "restore_command": f"ln {recording.wal_directory}/%f %p 2>/dev/null",
                "shared_buffers": "2GB",
            }
        )
        (output_directory / "recovery.signal").touch()
        server.start()
        server.stop()


def compare_methods(database: OracleDatabase, lsn: int, directory: Path) -> dict[str, float]:
    expected, actual = directory / "recovered", directory / "restored"
    run_restore = partial(restore, database, f"--lsn={format_lsn(lsn)}", actual)
    run_recovery = partial(recover_to_lsn, database.recording, lsn, expected)
    result = {
        "restore_seconds": measure_seconds(run_restore, "restore"),
        "recovery_seconds": measure_seconds(run_recovery, "recovery"),
    }
    differences = list_state_differences(expected, actual)
    differences += compare_forks(index_forks(expected), index_forks(actual))
    if differences:
        raise RuntimeError(f"the restore differs from stock recovery: {differences}")
    shutil.rmtree(expected)
    shutil.rmtree(actual)
    return result


def run_benchmark(directory: Path, log_bytes: int, scale: int, run_count: int) -> object:
    # The checkpoint distance is PostgreSQL's default.
    settings = {"max_wal_size": "1GB", "shared_buffers": "2GB", "synchronous_commit": "off"}
    with (
        PostgresServer.initialize(directory / "source", settings) as server,
        Cluster(directory / "cluster") as cluster,
    ):
        server.start()
        server.run_pgbench("--initialize", "--init-steps=dtGvp", f"--scale={scale}")
        recording = Recording.start(server)
        first_lsn = recording.get_consistent_lsn()
        cluster.start("--controllers=1", "--shard-servers=4", "--workers=2", "--memory-mib=2048")
        database = OracleDatabase(cluster, "pgbench", recording)
        database.create(shard_count=8, stripe_size=2048, keeps_history=True)
        cluster.start_command("wal", "follow", database.name, "--source", server.conninfo)
        measure_seconds(partial(write_log, server, first_lsn + log_bytes), "pgbench")
        lsn = server.mark_lsn()
        transaction_count = int(server.run_sql("SELECT count(*) FROM pgbench_history"))
        server.stop()
        database.append()
        return {
            "log_bytes": lsn - first_lsn,
            "transaction_count": transaction_count,
            "runs": [compare_methods(database, lsn, directory) for _ in range(run_count)],
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--log-gb", type=float, default=10)
    parser.add_argument("--scale", type=int, default=100, help="Scale factor of pgbench")
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory, prefix="restore-") as name,
        redirect_stdout(sys.stderr),
    ):
        postgres.grant_to_server_user(Path(name))
        report = run_benchmark(Path(name), int(options.log_gb * 1e9), options.scale, options.runs)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
