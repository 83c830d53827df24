"""Measures how the cost of ingesting a record depends on the numbers of relations and shards.

Usage: python3 -m bench.ingest_scaling --directory /dev/shm
Every case has the same servers, pages and log rate. The directory needs about 14 GB.
"""

import argparse
import contextlib
import json
import statistics
import sys
import tempfile
from dataclasses import asdict, dataclass
from pathlib import Path

from tests.support.cluster import Cluster

THREAD_COUNT = 2
WORKLOAD_TEMPLATE = """
duration_seconds = {duration_seconds}
warmup_seconds = 5
floor_seconds = 0
busy_poll = false

[[databases]]
name = "scaling"
size_mib = 3200  # The generator needs 4 pages for each relation.
shards = {shard_count}
threads = {thread_count}
log_mb_per_s = {log_mb_per_s}
append_interval_ms = 1
schema = {{ tables_per_thread = {table_count}, indexes_per_table = 1 }}
skew = {{ zipf_exponent = 0 }}
reads = {{ just_acknowledged = 20 }}
"""


@dataclass(frozen=True)
class Case:
    relation_count: int
    shard_count: int


BASE_CASE = Case(relation_count=100, shard_count=8)
CASES = (BASE_CASE, Case(100_000, 8), Case(100, 64))


def read_log_counters(cluster: Cluster) -> tuple[float, float]:
    """Returns the bytes appended, and the bytes sent to shards."""
    samples = [cluster.read_metrics(node.name) for node in cluster.list_nodes("log-server")]
    return (
        sum(sample.get("pagestore_log_appended_bytes_total", 0) for sample in samples),
        sum(sample.get("pagestore_stream_sent_bytes_total", 0) for sample in samples),
    )


def measure_workload(cluster: Cluster, workload_file: Path) -> dict[str, float]:
    process = cluster.start_command("bench", "--workload", workload_file)
    assert process.stderr is not None
    progress_lines = []
    for line in process.stderr:
        progress_lines.append(line)
        if line.lstrip().startswith("1/"):
            break
    initial_appended_bytes, initial_sent_bytes = read_log_counters(cluster)
    output, error_text = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"the benchmark failed: {''.join(progress_lines)}{error_text}{output}")
    appended_bytes, sent_bytes = read_log_counters(cluster)
    report = json.loads(output)
    log_ns, shard_ns = (
        report["roles"][role]["cpu_cores"] * 1e9 / report["records_per_s"]
        for role in ("log-server", "shard-server")
    )
    return {
        "log_ns_per_record": log_ns,
        "shard_ns_per_record": shard_ns,
        "cpu_ns_per_record": log_ns + shard_ns,
        "sent_bytes_per_appended_byte": (sent_bytes - initial_sent_bytes)
        / (appended_bytes - initial_appended_bytes),
        "mean_record_bytes": report["mean_record_bytes"],
        "log_mb_per_s": report["log_mb_per_s"],
    }


def measure_case(case: Case, arguments: argparse.Namespace) -> dict[str, float]:
    directory = Path(tempfile.mkdtemp(dir=arguments.directory))
    with contextlib.redirect_stdout(None), Cluster(directory) as cluster:
        # Polling would count idle time as CPU time.
        cluster.start(
            *("--shard-servers", 4, "--workers", 2, "--memory-mib", 4096),
            *("--log-server-options", "busy-poll-us=0", "--shard-server-options", "busy-poll-us=0"),
        )
        workload_file = directory / "workload.toml"
        workload_file.write_text(
            WORKLOAD_TEMPLATE.format(
                duration_seconds=arguments.duration_seconds,
                log_mb_per_s=arguments.log_mb_per_s,
                shard_count=case.shard_count,
                thread_count=THREAD_COUNT,
                table_count=case.relation_count // 2 // THREAD_COUNT,
            )
        )
        return measure_workload(cluster, workload_file)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--directory", type=Path, default=Path(tempfile.gettempdir()))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--duration-seconds", type=int, default=20)
    parser.add_argument("--log-mb-per-s", type=int, default=60)
    arguments = parser.parse_args()

    runs: dict[Case, list[dict[str, float]]] = {case: [] for case in CASES}
    for _ in range(arguments.repeats):
        for case in CASES:
            runs[case].append(measure_case(case, arguments))
            print(case, json.dumps(runs[case][-1]), file=sys.stderr, flush=True)
    medians = {
        case: {name: statistics.median(run[name] for run in results) for name in results[0]}
        for case, results in runs.items()
    }
    for case, median in medians.items():
        ratios = {
            f"{name}_ratio": round(median[name] / medians[BASE_CASE][name], 3)
            for name in ("cpu_ns_per_record", "sent_bytes_per_appended_byte")
        }
        rounded = {name: round(value, 3) for name, value in median.items()}
        print(json.dumps(asdict(case) | rounded | ratios))


if __name__ == "__main__":
    main()
