"""One database of a real cluster, driven through the command line."""

import json
import random
import tempfile
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from tests.oracle.comparison import compare_forks, index_forks
from tests.oracle.recording import Recording
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import (
    TIMEOUT_SECONDS,
    format_lsn,
    get_import_options,
    get_wal_options,
    parse_lsn,
)


class OracleDatabase:
    """A method whose command fails raises RuntimeError with its standard error."""

    def __init__(self, cluster: Cluster, name: str, recording: Recording) -> None:
        self.cluster = cluster
        self.name = name
        self.recording = recording
        self._random = random.Random(0)
        self._keeps_history = True

    def run_command(self, *words: str) -> bytes:
        """words are the command's name, followed by options in the form --name=value."""
        return self.cluster.run(*words, self.name).stdout

    def run_json_command(self, *words: str) -> Any:
        return json.loads(self.run_command(*words, "--json"))

    def create(self, shard_count: int, stripe_size: int, keeps_history: bool) -> None:
        self._keeps_history = keeps_history
        options = [f"--shards={shard_count}", f"--stripe-size={stripe_size}"]
        options += [] if keeps_history else ["--retention=0"]
        import_options = get_import_options(self.recording.backup_directory)
        self.run_command("database", "create", *options, *import_options)

    def append(self, until_lsn: int | None = None, wal_directory: Path | None = None) -> Any:
        options = [f"--until-lsn={format_lsn(until_lsn)}"] if until_lsn else []
        options = get_wal_options(wal_directory or self.recording.wal_directory, *options)
        return self.run_json_command("wal", "append", *options)

    def get_commit_lsn(self) -> int:
        return parse_lsn(self.run_json_command("database", "show")["commit_lsn"])

    def wait_for_retention(self) -> None:
        """Waits until the history below the end of the log is no longer readable."""

        def has_caught_up() -> bool:
            description = self.run_json_command("database", "show")
            return bool(description["retention_lsn"] == description["commit_lsn"])

        wait_until(has_caught_up, "the retention LSN is the commit LSN", TIMEOUT_SECONDS)

    def split_shard(self) -> int:
        """Splits a random active shard and returns the cutover LSN."""
        shards = self.run_json_command("database", "show")["shards"]
        shard = self._random.choice([shard for shard in shards if shard["state"] == "active"])
        result = self.run_json_command("shard", "split", f"--shard={shard['id']}")
        return parse_lsn(result["cutover_lsn"])

    def get_page(self, relation: str, fork: str, block: int, lsn: int, *options: str) -> bytes:
        key_options = [f"--relation={relation}", f"--fork={fork}", f"--block={block}"]
        return self.run_command("page", "get", *key_options, f"--lsn={format_lsn(lsn)}", *options)

    def export(self, lsn: int, output_directory: Path) -> None:
        options = [f"--lsn={format_lsn(lsn)}", f"--output-directory={output_directory}"]
        self.run_command("export", *options)

    def verify(self, lsn: int, *options: str) -> Any:
        return self.run_json_command("verify", f"--lsn={format_lsn(lsn)}", *options)

    def restart_cluster(self) -> None:
        self.cluster.kill_all_nodes()
        self.cluster.start()

    def compare_with_recovery(self, lsn: int) -> None:
        """Asserts that the cluster equals both stock recovery and the reference replayer at lsn."""
        with (
            tempfile.TemporaryDirectory() as output_directory,
            self.recording.recover_forks(lsn) as expected,
        ):
            self.export(lsn, Path(output_directory))
            assert len(expected) > 800, "the system catalogs alone have more forks"
            differences = compare_forks(expected, index_forks(Path(output_directory)))
        assert not differences, "\n".join([f"at lsn={format_lsn(lsn)}:", *differences])
        self.verify(lsn)

    def ingest_and_compare(self, lsns: Sequence[int]) -> None:
        """Appends up to each of the ascending lsns during a split, then compares at each."""
        cutover_lsns = []
        with ThreadPoolExecutor() as executor:
            for lsn in lsns:
                split = executor.submit(self.split_shard)
                self.append(lsn)
                cutover_lsns.append(split.result())
        for lsn in lsns:
            self.compare_with_recovery(lsn)
        self.run_command("audit")
        # Before its end, a base backup can lack pages that the WAL refers to.
        consistent_lsn = self.recording.get_consistent_lsn()
        for lsn in sorted(set(cutover_lsns) - set(lsns)):
            if lsn >= consistent_lsn and self._keeps_history:
                self.verify(lsn)
