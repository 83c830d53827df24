"""A base backup with its WAL, and what stock recovery makes of them."""

import json
import random
import re
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from tests.oracle.comparison import ForkIndex, index_forks
from tests.support import postgres
from tests.support.cluster import BUILD_DIRECTORY
from tests.support.postgres import PostgresServer

WORKLOAD_PATHS = sorted((Path(__file__).parent / "workloads").glob("*.sql"))
# Most of a short log of large segments is the padding after segment switches.
MAX_SAMPLE_ATTEMPT_COUNT = 500


@dataclass(frozen=True)
class Recording:
    backup_directory: Path
    wal_directory: Path

    @classmethod
    def start(cls, server: PostgresServer, *backup_options: str) -> "Recording":
        backup_directory = server.data_directory.with_suffix(".backup")
        return cls(server.take_base_backup(backup_directory, *backup_options), server.wal_directory)

    def get_consistent_lsn(self) -> int:
        return postgres.read_backup_end_lsn(self.backup_directory)

    def has_hint_logging(self) -> bool:
        control_data = postgres.run_program("pg_controldata", self.backup_directory)[0]
        return bool(re.search(r"wal_log_hints setting: +on|checksum version: +1", control_data))

    def measure_detection(self, *extra_options: str) -> Any:
        """Checks all evidence in the WAL, which the cluster's verifier does only at its own rate.

        Asserts that none contradicts a correct replay, and returns the tool's report.
        """
        options = [
            f"--base-backup={self.backup_directory}",
            f"--wal-directory={self.wal_directory}",
            *extra_options,
        ]
        report = json.loads(
            subprocess.check_output([BUILD_DIRECTORY / "measure_detection", *options])
        )
        assert report["false_alarms"] == []
        return report

    def sample_lsns(self, last_lsn: int, count: int, seed: int) -> list[int]:
        """Returns last_lsn and up to count record boundaries between the backup's end and it."""
        generator = random.Random(seed)
        first_lsn = self.get_consistent_lsn()
        lsns = {last_lsn}
        for _ in range(MAX_SAMPLE_ATTEMPT_COUNT):
            if len(lsns) > count:
                break
            with suppress(RuntimeError):
                lsn = generator.randrange(first_lsn, last_lsn)
                lsns.add(postgres.find_record(self.wal_directory, lsn)[0])
        assert len(lsns) > min(count, 1)
        return sorted(lsns)

    @contextmanager
    def recover_forks(self, lsn: int) -> Iterator[ForkIndex]:
        """Yields the expected forks at lsn.

        With hint logging, recovery loses free space map updates at buffer eviction; 15.18 and 15.19
        lose only those of a truncation. Those forks come from a second recovery without it.
        """
        with tempfile.TemporaryDirectory(dir=self.backup_directory.parent) as name:
            postgres.grant_to_server_user(Path(name))

            def recover(disables_hint_logging: bool) -> ForkIndex:
                output_directory = Path(name) / str(int(disables_hint_logging))
                postgres.recover_to_lsn(
                    self.backup_directory,
                    self.wal_directory,
                    lsn,
                    output_directory,
                    disables_hint_logging,
                )
                return index_forks(output_directory)

            variants = [False, True] if self.has_hint_logging() else [False]
            with ThreadPoolExecutor() as executor:
                results = list(executor.map(recover, variants))
            yield {
                **{name: files for name, files in results[0].items() if not name.endswith("_fsm")},
                **{name: files for name, files in results[-1].items() if name.endswith("_fsm")},
            }


def run_workloads(server: PostgresServer, is_concurrent: bool = False) -> None:
    """Runs every workloads/*.sql. A concurrent run gives each its own database."""

    def run_in_new_database(path: Path) -> None:
        server.run_sql(f"CREATE DATABASE workload_{path.stem} TEMPLATE template0")
        server.run_sql(path.read_text(), f"workload_{path.stem}")

    if is_concurrent:
        with ThreadPoolExecutor(len(WORKLOAD_PATHS)) as executor:
            list(executor.map(run_in_new_database, WORKLOAD_PATHS))
        return
    for index, path in enumerate(WORKLOAD_PATHS):
        server.run_sql(path.read_text())
        if index % 3 == 2:
            server.run_sql("CHECKPOINT")
