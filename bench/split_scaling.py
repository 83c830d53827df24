"""Measures one split of bench/workloads/large_split.toml for each given shard size.

Usage: python3 -m bench.split_scaling --controller HOST:PORT --metrics-url URL... --pages N...
Prints one JSON line for each size, the input of bench.plot_split_scaling.
"""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, fetch_url

WORKLOAD_FILE = REPOSITORY_DIRECTORY / "bench/workloads/large_split.toml"
FETCHED_METRIC = "pagestore_storage_fetched_bytes_total"
RESIDENT_METRIC = "pagestore_resident_bytes"
SAMPLE_INTERVAL_SECONDS = 0.1
PAGE_BYTES = 8192


@dataclass(frozen=True)
class Sample:
    unix_seconds: float
    fetched_bytes: float  # By all shard servers since the first sample.
    max_resident_bytes: float  # Of one shard server.


def fetch_metrics(url: str) -> dict[str, str]:
    """Returns the samples without labels. Uses the client's credentials, if it has any."""
    if directory := os.environ.get("PAGESTORE_CREDENTIALS"):
        token = Path(directory, "token").read_text().strip()
        text = fetch_url(url, Path(directory, "ca.crt"), token)
    else:
        text = fetch_url(url)
    return dict(re.findall(r"^(\w+) (\S+)$", text, re.MULTILINE))


class ServerSampler:
    """Samples the shard servers' metrics. A server may restart between two samples."""

    def __init__(self, urls: list[str]) -> None:
        self.samples: list[Sample] = []
        self._counters: dict[str, float | None] = dict.fromkeys(urls)
        self._fetched_bytes = 0.0

    def add_sample(self) -> None:
        resident_bytes = 0.0
        for url, previous in self._counters.items():
            try:
                metrics = fetch_metrics(url)
            except OSError:
                continue
            counter = float(metrics.get(FETCHED_METRIC, 0))
            if previous is not None:
                self._fetched_bytes += counter - previous if counter >= previous else counter
            self._counters[url] = counter
            resident_bytes = max(resident_bytes, float(metrics.get(RESIDENT_METRIC, 0)))
        self.samples.append(Sample(time.time(), self._fetched_bytes, resident_bytes))

    def count_fetched_bytes(self, start_seconds: float, end_seconds: float) -> float:
        """Returns the bytes between the samples that enclose the interval of Unix time."""
        first = [sample for sample in self.samples if sample.unix_seconds <= start_seconds][-1]
        later = (sample for sample in self.samples if sample.unix_seconds >= end_seconds)
        return next(later, self.samples[-1]).fetched_bytes - first.fetched_bytes


def write_workload(directory: Path, page_count: int, row_bytes: int) -> Path:
    text = re.sub(r"static_pages = \w+", f"static_pages = {page_count}", WORKLOAD_FILE.read_text())
    path = directory / "workload.toml"
    path.write_text(re.sub(r"static_row_bytes = \d+", f"static_row_bytes = {row_bytes}", text))
    return path


def summarize_report(report: Any, sampler: ServerSampler) -> dict[str, Any]:
    split = report["events"][0]
    start_seconds = report["start_unix_ms"] / 1000 + split["at_seconds"]
    end_seconds = start_seconds + split["elapsed_seconds"]
    return {
        "split_seconds": split["elapsed_seconds"],
        "moved_mb": round(sampler.count_fetched_bytes(start_seconds, end_seconds) / 1e6),
        "later_fetched_mb": round(sampler.count_fetched_bytes(end_seconds, end_seconds + 10) / 1e6),
        "max_server_mib": round(max(s.max_resident_bytes for s in sampler.samples) / 2**20),
        "reads_before_split": split["reads_before_split"],
        "reads_during_split": split["reads_during_split"],
        "static_reads": report["read_classes"]["static_page"],
        "max_commit_us": split["max_commit_stall_us"],
    } | {
        key: report[key]
        for key in ("preload_seconds", "log_mb_per_s", "checked_reads", "wrong_reads", "errors")
    }


def measure_split(page_count: int, arguments: argparse.Namespace) -> dict[str, Any]:
    command = [BUILD_DIRECTORY / "pagestore", "--json", "--controller", arguments.controller]
    sampler = ServerSampler(arguments.metrics_url)
    with tempfile.TemporaryDirectory() as directory, tempfile.TemporaryFile() as output:
        workload = write_workload(Path(directory), page_count, arguments.row_bytes)
        with subprocess.Popen([*command, "bench", "--workload", workload], stdout=output) as bench:
            while bench.poll() is None:
                sampler.add_sample()
                time.sleep(SAMPLE_INTERVAL_SECONDS)
        output.seek(0)
        report = json.load(output)
    if arguments.report_directory:
        report_name = f"split-{page_count}-{arguments.row_bytes}.json"
        (arguments.report_directory / report_name).write_text(json.dumps(report))
    name = report["databases"][0]["name"]
    replicas = json.loads(subprocess.check_output([*command, "shard", "status", name]))["replicas"]
    subprocess.check_output([*command, "database", "delete", name])
    return {
        "logical_gb": round(page_count * PAGE_BYTES / 1e9, 2),
        "row_bytes": arguments.row_bytes,
        "stored_gb": round((replicas[0]["stored_bytes"] or 0) / 1e9, 2),
    } | summarize_report(report, sampler)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--controller", required=True, help="HOST:PORT,...")
    parser.add_argument("--metrics-url", nargs="+", required=True, help="Of each shard server")
    parser.add_argument("--pages", nargs="+", type=int, required=True, help="Static page counts")
    parser.add_argument("--row-bytes", type=int, default=32, help="8160 is incompressible")
    parser.add_argument("--report-directory", type=Path, help="Receives the complete reports")
    arguments = parser.parse_args()
    for page_count in arguments.pages:
        print(json.dumps(measure_split(page_count, arguments)), flush=True)


if __name__ == "__main__":
    main()
