"""Compares, alternately, a shard server's CPU time for pgbench WAL that is nearly all page images.

Usage: python3 -m bench.image_verification_cost PROGRAM [PROGRAM...]
"""

import argparse
import json
import os
import sys
import time
from collections import Counter
from contextlib import redirect_stdout
from pathlib import Path

from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory

# Polling would count as CPU time.
CLUSTER_OPTIONS = [
    "--controllers=1",
    "--shard-servers=1",
    "--workers=1",
    "--memory-mib=512",
    "--shard-server-options=busy-poll-us=0",
]


def record_pgbench(directory: Path, checkpoint_count: int) -> None:
    with PostgresServer.initialize(directory / "source", {"wal_log_hints": "on"}) as server:
        server.start()
        server.run_pgbench("--initialize", "--init-steps=dtGvp", "--scale=20")
        server.take_base_backup(directory / "backup")
        for _ in range(checkpoint_count):
            server.run_sql("CHECKPOINT")
            server.run_pgbench("--no-vacuum", "--client=4", "--transactions=2500")
        server.stop()


def read_thread_ticks(process_id: int) -> Counter[str]:
    ticks: Counter[str] = Counter()
    for path in Path(f"/proc/{process_id}").glob("task/*/stat"):
        name, _, rest = path.read_text().partition("(")[2].rpartition(")")
        if "prefault" not in name:
            ticks["loop" if name.startswith("worker") else "pool"] += sum(
                map(int, rest.split()[11:13])
            )
    return ticks


def measure_append(program: Path, directory: Path) -> dict[str, float]:
    def is_finished() -> bool:
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        has_replayed = all(replica.get("replayed_lsn") == end_lsn for replica in replicas)
        metrics = cluster.read_metrics("shard-1")
        return has_replayed and not metrics.get("pagestore_storage_verification_lag_bytes")

    with redirect_stdout(sys.stderr), Cluster(directory / "cluster") as cluster:
        cluster.program = program
        cluster.start(*CLUSTER_OPTIONS)
        backup_option = f"--from-base-backup={directory / 'backup'}"
        cluster.run("database", "create", "db", backup_option, "--shards=4")
        process_id = cluster.get_node("shard-1").pid or 0
        start_ticks, start_time = read_thread_ticks(process_id), time.monotonic()
        wal_option = f"--wal-directory={directory / 'source/pg_wal'}"
        print(cluster.run_json("wal", "append", "db", wal_option))
        append_seconds = time.monotonic() - start_time
        end_lsn = cluster.show_database("db")["commit_lsn"]
        wait_until(is_finished, "the shards have replayed and verified the log")
        ticks = read_thread_ticks(process_id) - start_ticks
        return {
            "append_seconds": round(append_seconds, 1),
            "seconds": round(time.monotonic() - start_time, 1),
            "check_count": cluster.sum_metric("pagestore_storage_verified_versions_total"),
            "failure_count": cluster.sum_metric("pagestore_storage_quarantine_entries"),
            **{f"{name}_cpu_seconds": ticks[name] / os.sysconf("SC_CLK_TCK") for name in ticks},
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=Path)
    parser.add_argument("--checkpoint-count", type=int, default=8)
    parser.add_argument("--round-count", type=int, default=3)
    arguments = parser.parse_args()
    with create_scratch_directory() as directory:
        record_pgbench(directory, arguments.checkpoint_count)
        for _ in range(arguments.round_count):
            for program in arguments.programs:
                print(program, json.dumps(measure_append(program, directory)), flush=True)


if __name__ == "__main__":
    main()
