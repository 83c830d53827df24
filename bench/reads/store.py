"""A cluster with one shard server, and the checked loads that read_load runs on it."""

import contextlib
import json
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from bench.reads.processes import CpuPlan, pin_threads, read_cpu_seconds, read_proc_field
from tests.support.cluster import BUILD_DIRECTORY, Cluster, wait_until

Figures = dict[str, Any]
SERVER_NAME = "shard-1"


class Store:
    def __init__(self, cluster: Cluster, loader: "subprocess.Popen[str]", cpus: CpuPlan) -> None:
        self._cluster = cluster
        self._loader = loader
        self._cpus = cpus
        self._pid = cluster.get_node(SERVER_NAME).pid or 0

    def load_database(self, name: str, size_mib: int, update_mib: int, zipf_exponent: float) -> int:
        """Returns the page count of the largest relation."""
        sizes = {"size_mib": size_mib, "update_mib": update_mib}
        sizes["shard_count"] = len(self._cpus.server_cpus)
        self._send_command({"database": name, "zipf_exponent": zipf_exponent, **sizes})
        page_count = int(self._receive_line()["relation_page_count"])
        self._wait_for_compaction()
        return page_count

    def _wait_for_compaction(self) -> None:
        """Returns when the server has been nearly idle for half a second."""

        def is_idle() -> bool:
            start_cpu_seconds = read_cpu_seconds(self._pid)
            time.sleep(0.5)
            return read_cpu_seconds(self._pid) - start_cpu_seconds < 0.05

        wait_until(is_idle, "the shard server is idle", timeout_seconds=300)

    def measure(
        self,
        *streams: Figures,
        seconds: float,
        warmup_seconds: float = 0.5,
        ingest_mb_per_s: float = 0,
    ) -> list[Figures]:
        """Returns the figures of each stream, and last those of the server.

        Raises RuntimeError after a wrong page or a failed read.
        """
        pin_threads(self._pid, self._cpus.client_cpus)
        for index, cpu in enumerate(self._cpus.server_cpus):
            pin_threads(self._pid, [cpu], f"worker-{index}")
        times = {"seconds": seconds, "warmup_seconds": warmup_seconds}
        self._send_command({"streams": streams, "ingest_mb_per_s": ingest_mb_per_s, **times})
        self._receive_line()
        start = self._sample_server()
        time.sleep(max(0, start["seconds"] + seconds - time.monotonic()))
        end = self._sample_server()
        results: list[Figures] = self._receive_line()
        for result in results:
            if error := result.pop("first_error"):
                raise RuntimeError(f"{error}: {result}")
        results.append(self._describe_server({name: end[name] - start[name] for name in end}))
        print(json.dumps(results), file=sys.stderr, flush=True)
        return results

    def _sample_server(self) -> dict[str, float]:
        samples = {
            "seconds": time.monotonic(),
            "cpu_seconds": read_cpu_seconds(self._pid),
            "device_bytes": read_proc_field(self._pid, "io", "read_bytes"),
        }
        metrics = self._cluster.read_metrics(SERVER_NAME)
        return samples | {
            "pages": metrics.get("pagestore_shard_read_keys_total", 0),
            "cache_hits": metrics.get('pagestore_storage_reads_total{cache="hit"}', 0),
            "block_reads": metrics.get("pagestore_storage_block_reads_total", 0),
            "index_reads": metrics.get("pagestore_storage_index_reads_total", 0),
        }

    def _describe_server(self, increases: dict[str, float]) -> Figures:
        page_count = max(increases["pages"], 1)
        return {
            "cores": round(increases["cpu_seconds"] / increases["seconds"], 2),
            "resident_mib": read_proc_field(self._pid, "status", "VmRSS") // 1024,
            **{
                f"{name}_per_page": round(increases[name] / page_count, 2)
                for name in ("cache_hits", "block_reads", "index_reads", "device_bytes")
            },
        }

    def _send_command(self, command: Figures) -> None:
        print(json.dumps(command), file=self._loader.stdin, flush=True)

    def _receive_line(self) -> Any:
        assert self._loader.stdout is not None
        if not (line := self._loader.stdout.readline()):
            raise RuntimeError(f"read_load exited with status {self._loader.wait()}")
        return json.loads(line)


@contextlib.contextmanager
def attach_store(cluster: Cluster, cpus: CpuPlan) -> Iterator[Store]:
    command = [BUILD_DIRECTORY / "read_load", cluster.directory]
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True) as loader:
        try:
            yield Store(cluster, loader, cpus)
        finally:
            loader.kill()


@contextlib.contextmanager
def start_store(
    parent_directory: Path, cpus: CpuPlan, memory_mib: int, uses_direct_io: bool, uses_tls: bool
) -> Iterator[Store]:
    directory = Path(tempfile.mkdtemp(prefix="pagestore-reads-", dir=parent_directory))
    with contextlib.redirect_stdout(None), Cluster(directory) as cluster:
        cluster.start(
            *(
                "--shard-servers=1",
                f"--workers={len(cpus.server_cpus)}",
                "--controllers=1",
                f"--memory-mib={memory_mib}",
            ),
            "--controller-options=load-operations=0",  # The shard must not split.
            "--log-server-options=busy-poll-us=0",  # They share their CPUs with the clients.
            "--tls" if uses_tls else "--plaintext",
            *(["--shard-server-options=direct-io=1"] if uses_direct_io else []),
        )
        with attach_store(cluster, cpus) as store:
            yield store
