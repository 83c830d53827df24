#!/usr/bin/python3
"""Prints the time and peak memory of database create, wal append, export and verify.

Usage, from the repository root: PYTHONPATH=. scripts/measure-postgres-load.py PGBENCH_SCALE...
The base backup holds pgbench's tables, and the WAL is one update of every account and a vacuum.
All files are in TMPDIR, and need about 400 MB for each unit of scale.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from tests.support import postgres
from tests.support.cluster import Cluster


def get_directory_size(directory: Path) -> int:
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def get_peak_server_mib(cluster: Cluster) -> int:
    statuses = (Path(f"/proc/{node.pid}/status").read_text() for node in cluster.list_nodes())
    return max(int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) for status in statuses) // 1024


def measure_command(cluster: Cluster, byte_count: int, name: str, *arguments: object) -> None:
    command = [str(cluster.program), *name.split(), "measured", *map(str, arguments)]
    start_time = time.monotonic()
    process = subprocess.Popen(command, env=cluster.environment, stdout=subprocess.DEVNULL)
    _, status, usage = os.wait4(process.pid, 0)
    seconds = time.monotonic() - start_time
    if status != 0:
        raise RuntimeError(f"{command} failed with wait status {status}")
    megabytes = byte_count / 1e6
    print(
        f"| `{name}` | {megabytes:,.0f} | {seconds:.1f} | {megabytes / seconds:,.0f} "
        f"| {usage.ru_maxrss // 1024:,} | {get_peak_server_mib(cluster):,} |",
        flush=True,
    )


def measure_scale(directory: Path, scale: int) -> None:
    with postgres.PostgresServer.initialize(directory / "source", {}) as server:
        server.start()
        server.run_pgbench("--initialize", "--init-steps=dtGvp", f"--scale={scale}")
        backup_directory = server.take_base_backup(directory / "backup")
        server.run_sql("UPDATE pgbench_accounts SET abalance = abalance + 1; VACUUM")
        lsn = server.mark_lsn()
    wal_size = lsn - postgres.read_backup_end_lsn(backup_directory)
    backup_size = get_directory_size(backup_directory)
    relation_size = get_directory_size(server.data_directory / "base")
    lsn_option = f"--lsn={postgres.format_lsn(lsn)}"

    with Cluster(directory / "cluster") as cluster:
        cluster.start("--shard-servers=4", "--workers=2", "--memory-mib=1024")
        create_options = ["--shards=8", f"--from-base-backup={backup_directory}"]
        measure_command(cluster, backup_size, "database create", *create_options)
        measure_command(cluster, wal_size, "wal append", *server.get_wal_options())
        output_option = f"--output-directory={directory / 'export'}"
        measure_command(cluster, relation_size, "export", lsn_option, output_option)
        measure_command(cluster, backup_size + wal_size, "verify", lsn_option, "--memory-mib=1024")


def main() -> None:
    print("| Command | MB | Seconds | MB/s | Command's peak MiB | Largest server's peak MiB |")
    for scale in map(int, sys.argv[1:]):
        with postgres.create_scratch_directory() as directory:
            measure_scale(directory, scale)


if __name__ == "__main__":
    main()
