"""Faults of a compute and its cluster, under the clients of a History."""

import contextlib
import itertools
import os
import random
import shutil
import signal
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import BinaryIO

from tests.compute.history import CREATE_TABLES, History
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute
from tests.support.network import FIRST_GROUP_ID, Network, get_port_range
from tests.support.postgres import parse_lsn

TERMINATION_SECONDS = 0.5
SETTINGS = {"shared_buffers": "1MB", "autovacuum_naptime": "1s"}


@dataclass
class Faults:
    """After each fault, self.compute must come to commit without further help."""

    cluster: Cluster
    network: Network
    history: History
    directory: Path
    cache_disk: Path  # A small file system.
    exit_stack: contextlib.ExitStack
    generator: random.Random
    store_timeout_seconds: int = 8

    def __post_init__(self) -> None:
        self._indexes = itertools.count()
        self._group_ids: dict[Compute, int] = {}
        self.compute = self._start_process()
        self.compute.run_sql(CREATE_TABLES)
        self.history.start_clients(self.compute)

    def _start_process(self) -> Compute:
        index = next(self._indexes)
        compute = Compute(self.cluster, "db", self.directory / f"compute_{index}")
        compute.cache_directory = self.cache_disk / str(index)
        self._group_ids[compute] = FIRST_GROUP_ID + index
        self.exit_stack.enter_context(compute).start(
            f"--store-timeout={self.store_timeout_seconds}",
            cache_mib=1,
            settings=SETTINGS,
            group_id=self._group_ids[compute],
        )
        return compute

    def _start_successor(self, max_stale_seconds: float) -> Compute:
        """Returns the predecessor."""
        self.history.max_stale_seconds[self.compute] = max_stale_seconds
        predecessor, self.compute = self.compute, self._start_process()
        self.history.start_clients(self.compute)
        self.wait_for_commits()
        return predecessor

    def _drop_kernel_cache(self) -> None:
        with contextlib.suppress(OSError):
            self.compute.drop_kernel_cache()

    def _count_replacements(self) -> int:
        return self.compute.read_log().count("server_replaced")

    def _drop_compute_packets(self, match: str = "") -> None:
        self.network.drop_packets(f"meta skgid {self._group_ids[self.compute]} {match}")

    def wait_for_commits(self, commit_count: int = 30) -> None:
        expected_count = self.history.count_commits(self.compute) + commit_count

        def has_committed() -> bool:
            assert self.compute.is_running(), self.compute.read_log()[-2000:]
            self._drop_kernel_cache()
            return self.history.count_commits(self.compute) >= expected_count

        wait_until(has_committed, f"{self.compute.directory} commits", 120)

    def kill_compute(self) -> None:
        self.compute.kill()
        shutil.rmtree(self.compute.cache_directory, ignore_errors=True)
        self._start_successor(TERMINATION_SECONDS)

    def kill_postmaster(self) -> None:
        os.kill(self.compute.get_postmaster_pid(), signal.SIGKILL)

    def replace_compute(self) -> None:
        assert self._start_successor(0).wait_for_exit() == 1

    def start_two_computes(self) -> None:
        with ThreadPoolExecutor() as executor:
            starts = [executor.submit(self._start_process) for _ in range(2)]
        computes = [start.result() for start in starts if not start.exception()]
        for compute in computes:
            self.history.start_clients(compute)
        assert self.compute.wait_for_exit() == 1
        wait_until(lambda: sum(map(Compute.is_running, computes)) <= 1, "one is fenced")
        [self.compute] = filter(Compute.is_running, computes)

    def pause_compute(self) -> None:
        self.compute.send_signal(signal.SIGSTOP)
        predecessor = self._start_successor(self.store_timeout_seconds + TERMINATION_SECONDS)
        predecessor.send_signal(signal.SIGCONT)
        assert predecessor.wait_for_exit() == 1

    def commit_without_log(self) -> None:
        """Only a defective compute can, for store_timeout_seconds. Its reads continue."""
        flush_lsn = parse_lsn(self.compute.run_sql("select pg_current_wal_flush_lsn()")[0][0])
        wait_until(
            lambda: parse_lsn(self.cluster.show_database("db")["commit_lsn"]) >= flush_lsn,
            "the log has the tables that the successor's clients need",
        )
        for node in self.cluster.list_nodes("log-server"):
            self._drop_compute_packets(f"tcp dport {get_port_range(node)}")
        self.wait_for_commits(6)
        self._start_successor(self.store_timeout_seconds + TERMINATION_SECONDS)
        self.network.remove_rules()

    def partition_compute(self) -> None:
        expected_count = self._count_replacements() + 1
        self._drop_compute_packets()
        predecessor = self._start_successor(self.store_timeout_seconds + TERMINATION_SECONDS)
        wait_until(
            lambda: predecessor.read_log().count("server_replaced") >= expected_count,
            "the predecessor has ended its server",
        )
        self.network.remove_rules()
        assert predecessor.wait_for_exit() == 1

    def partition_compute_without_successor(self) -> None:
        self._drop_compute_packets()
        time.sleep(self.generator.uniform(0, 1.5 * self.store_timeout_seconds))
        self.network.remove_rules()

    def split_shard(self) -> None:
        shards = self.cluster.show_database("db")["shards"]
        shard = self.generator.choice([shard for shard in shards if shard["state"] == "active"])
        self.cluster.run("shard", "split", "db", f"--shard={shard['id']}")

    def kill_servers(self) -> None:
        database = self.cluster.show_database("db")
        names = [database["shards"][-1]["server"], database["log"]["leader"]]
        self.cluster.kill_node(*names)
        self.wait_for_commits()
        for name in names:
            self.cluster.start_node(name)

    def restart_cluster(self) -> None:
        self.cluster.kill_all_nodes()
        self.cluster.start()

    @contextlib.contextmanager
    def _open_cache_files(self) -> Iterator[list[BinaryIO]]:
        with contextlib.ExitStack() as stack:
            paths = self.compute.cache_directory.glob("compute-*")
            yield [stack.enter_context(path.open("r+b")) for path in paths]

    def _damage_cache(self, truncates: bool) -> None:
        expected_count = self._count_replacements() + 1

        def is_replaced_after_damage() -> bool:
            self._drop_kernel_cache()
            if self._count_replacements() >= expected_count:
                return True
            for file in files:
                size = os.fstat(file.fileno()).st_size
                if truncates:
                    file.truncate(self.generator.randint(0, size))
                    continue
                for offset in self.generator.sample(range(size), size // 50_000):
                    byte = os.pread(file.fileno(), 1, offset) or b"\0"
                    os.pwrite(file.fileno(), bytes([byte[0] ^ 1 << offset % 8]), offset)
            return False

        # The next server has new files.
        with self._open_cache_files() as files:
            wait_until(is_replaced_after_damage, "the damage is detected")

    def flip_cache_bits(self) -> None:
        self._damage_cache(truncates=False)

    def truncate_cache(self) -> None:
        self._damage_cache(truncates=True)

    def delete_cache(self) -> None:
        shutil.rmtree(self.compute.cache_directory)
        self.wait_for_commits()
        self.kill_postmaster()

    def fill_cache_disk(self) -> None:
        """The disk stays full until a replacement has failed too."""
        expected_count = self._count_replacements() + 2
        filler_path = self.cache_disk / "filler"
        # The open files keep their space after the compute has removed them.
        with self._open_cache_files():
            with contextlib.suppress(OSError), filler_path.open("wb", buffering=0) as file:
                while True:
                    file.write(bytes(4096))
            with contextlib.suppress(OSError, IndexError):
                self.kill_postmaster()
            wait_until(
                lambda: (
                    self._count_replacements() >= expected_count or not self.compute.is_running()
                ),
                "a replacement has failed",
            )
        filler_path.unlink()


FAULTS = [
    Faults.kill_compute,
    Faults.flip_cache_bits,
    Faults.split_shard,
    Faults.replace_compute,
    Faults.truncate_cache,
    Faults.pause_compute,
    Faults.kill_servers,
    Faults.start_two_computes,
    Faults.delete_cache,
    Faults.partition_compute,
    Faults.fill_cache_disk,
    Faults.partition_compute_without_successor,
    Faults.restart_cluster,
]
