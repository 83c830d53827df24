"""Times ingest and redo of pgbench WAL without full-page images, against stock recovery.

Usage: python3 -m bench.wal_ingest [--directory DIR] [--log-gb 1] [--runs 3]
Each run does stock recovery, `redo_speed` on one core, and `wal append` into a new
cluster. Both results must equal that of stock recovery. The directories need ten times the log.
"""

import argparse
import json
import os
import re
import resource
import shutil
import subprocess
import sys
import tempfile
import time
from contextlib import redirect_stdout
from pathlib import Path
from typing import Any

from bench.restore_speed import recover_to_lsn, write_log
from tests.oracle.comparison import compare_forks, index_forks
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.cluster import BUILD_DIRECTORY, Cluster, wait_until
from tests.support.postgres import PostgresServer, format_lsn, parse_lsn

Figures = dict[str, Any]


def record_pgbench(directory: Path, log_bytes: int, scale: int) -> tuple[Recording, int]:
    """Returns the recording and its last LSN. Reuses one that directory already has."""
    lsn_path = directory / "last_lsn"
    if not lsn_path.exists():
        settings = {"full_page_writes": "off", "shared_buffers": "2GB", "synchronous_commit": "off"}
        directory.mkdir(exist_ok=True)
        postgres.grant_to_server_user(directory)
        with PostgresServer.initialize(directory / "source", settings) as server:
            server.start()
            server.run_pgbench("--initialize", "--init-steps=dtGvp", f"--scale={scale}")
            write_log(server, Recording.start(server).get_consistent_lsn() + log_bytes)
            lsn_path.write_text(str(server.mark_lsn()))
            server.stop()
    recording = Recording(directory / "source.backup", directory / "source/pg_wal")
    return recording, int(lsn_path.read_text())


def check_forks(expected: Path, actual: Path) -> None:
    if differences := compare_forks(index_forks(expected), index_forks(actual)):
        raise RuntimeError(f"{actual.name} differs from stock recovery: {differences}")
    shutil.rmtree(actual)


def measure_recovery(recording: Recording, lsn: int, output_directory: Path) -> Figures:
    """Times the redo loop alone, without the start of the server and the final flush."""
    recover_to_lsn(recording, lsn, output_directory)
    pattern = r"redo done at .* user: (\S+) s, system: (\S+) s, elapsed: (\S+) s"
    times = re.findall(pattern, output_directory.with_suffix(".log").read_text())[0]
    user_seconds, system_seconds, seconds = map(float, times)
    return {"seconds": seconds, "cpu_seconds": user_seconds + system_seconds}


def measure_redo(recording: Recording, lsn: int, expected: Path) -> dict[str, float]:
    """Returns the CPU seconds of each stage."""
    actual = expected.with_name("replayed")
    command = [
        str(BUILD_DIRECTORY / "redo_speed"),
        f"--base-backup={recording.backup_directory}",
        f"--wal-directory={recording.wal_directory}",
        f"--lsn={format_lsn(lsn)}",
        f"--output-directory={actual}",
    ]
    report = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)
    check_forks(expected, actual)
    return {stage: round(seconds, 3) for stage, seconds in report["cpu_seconds"].items()}


def read_cpu_seconds(pids: list[int]) -> float:
    stats = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split() for pid in pids]
    return sum(int(fields[11]) + int(fields[12]) for fields in stats) / os.sysconf("SC_CLK_TCK")


def read_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def has_replayed(database: OracleDatabase, lsn: int) -> bool:
    replicas = database.run_json_command("shard", "status")["replicas"]
    return all(parse_lsn(replica.get("replayed_lsn") or "0/0") >= lsn for replica in replicas)


def measure_ingest(database: OracleDatabase, lsn: int, expected: Path) -> Figures:
    pids = {
        role: [node.pid for node in database.cluster.list_nodes(role) if node.pid]
        for role in ("log-server", "shard-server")
    }

    def read_all_cpu_seconds() -> dict[str, float]:
        servers = {role: read_cpu_seconds(role_pids) for role, role_pids in pids.items()}
        return {"client": read_child_cpu_seconds(), **servers}

    first_cpu_seconds = read_all_cpu_seconds()
    start_time = time.monotonic()
    summary = database.append(lsn)
    end_lsn = parse_lsn(summary["end_lsn"])
    append_seconds = time.monotonic() - start_time
    wait_until(lambda: has_replayed(database, end_lsn), "every shard has replayed the log")
    seconds = time.monotonic() - start_time
    cpu_seconds = {
        role: round(value - first_cpu_seconds[role], 2)
        for role, value in read_all_cpu_seconds().items()
    }
    actual = expected.with_name("exported")
    database.export(lsn, actual)
    seconds_with_export = time.monotonic() - start_time
    check_forks(expected, actual)
    return {
        "record_count": summary["record_count"],
        "append_seconds": round(append_seconds, 3),
        "seconds": round(seconds, 3),
        "seconds_with_export": round(seconds_with_export, 3),
        "cpu_seconds": cpu_seconds,
    }


def run_comparison(
    recording: Recording, lsn: int, directory: Path, options: argparse.Namespace
) -> Figures:
    expected = directory / "recovered"
    recovery = measure_recovery(recording, lsn, expected)
    redo_seconds = measure_redo(recording, lsn, expected)
    with Cluster(directory / "cluster") as cluster:
        cluster.start("--controllers=1", *options.cluster_options.split())
        database = OracleDatabase(cluster, "pgbench", recording)
        database.create(shard_count=8, stripe_size=options.stripe_size, keeps_history=True)
        ingest = measure_ingest(database, lsn, expected)
    shutil.rmtree(expected)
    log_mb = (lsn - recording.get_consistent_lsn()) / 1e6
    record_count = ingest["record_count"]
    return {
        "ingest_mb_per_s": round(log_mb / ingest["seconds"], 1),
        "recovery_mb_per_s": round(log_mb / recovery["seconds"], 1),
        "ingest_ratio": round(recovery["seconds"] / ingest["seconds"], 2),
        "redo_records_per_core_s": round(record_count / sum(redo_seconds.values())),
        "recovery_records_per_core_s": round(record_count / recovery["cpu_seconds"]),
        "redo_ratio": round(recovery["cpu_seconds"] / sum(redo_seconds.values()), 2),
        "redo_cpu_seconds": redo_seconds,
        "ingest": ingest,
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, help="Parent of the temporary files")
    parser.add_argument("--recording", type=Path, help="Keeps the backup and WAL for further runs")
    parser.add_argument("--log-gb", type=float, default=1)
    parser.add_argument("--scale", type=int, default=30, help="Scale factor of pgbench")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--stripe-size", type=int, default=2048)
    parser.add_argument("--cluster-options", default="", help="Further options of `cluster up`")
    options = parser.parse_args()
    with (
        tempfile.TemporaryDirectory(dir=options.directory, prefix="ingest-") as name,
        redirect_stdout(sys.stderr),
    ):
        directory = Path(name)
        postgres.grant_to_server_user(directory)
        recording, lsn = record_pgbench(
            options.recording or directory, int(options.log_gb * 1e9), options.scale
        )
        report = {
            "log_bytes": lsn - recording.get_consistent_lsn(),
            "runs": [
                run_comparison(recording, lsn, directory, options) for _ in range(options.runs)
            ],
        }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
