"""The history checker as a background process that keeps one database under load."""

import json
import re
import subprocess
from pathlib import Path
from typing import Any

from tests.support.cluster import BUILD_DIRECTORY, COMMAND_TIMEOUT_SECONDS, Cluster, wait_until

# A fraction of a core. The checker neither splits nor migrates unless a test asks for it.
DEFAULT_OPTIONS = {
    "seconds": 3600,
    "progress_interval_ms": 50,
    "shards": 2,
    "pages": 100,
    "append_interval_ms": 5,
    "read_interval_ms": 4,
    "split_interval_ms": 0,
    "migration_interval_ms": 0,
}
# More than the appends in progress and those of one progress interval.
PROGRESS_EVENT_COUNT = 40
PROGRESS_TIMEOUT_SECONDS = 120
CRASH_PATTERN = r".*(check failed|Sanitizer|runtime error).*"


class Checker:
    """options are those of check_cluster, with underscores for dashes."""

    def __init__(self, cluster: Cluster, database: str, **options: int) -> None:
        self.cluster = cluster
        self.database = database
        self._output_path = cluster.directory / f"{database}.output"
        self._stop_path = cluster.directory / f"{database}.stop"
        seeds = cluster.list_nodes("controller") + cluster.list_nodes("shard-server")
        arguments = DEFAULT_OPTIONS | options
        command = [
            str(BUILD_DIRECTORY / "check_cluster"),
            f"--controller={','.join(node.address for node in seeds)}",
            f"--database={database}",
            f"--stop-file={self._stop_path}",
            *(f"--{name.replace('_', '-')}={value}" for name, value in arguments.items()),
        ]
        with self._output_path.open("w") as output:
            self._process = subprocess.Popen(command, stdout=output)

    def close(self) -> None:
        with self._process:
            self._process.kill()

    def read_counts(self) -> dict[str, Any]:
        lines = self._output_path.read_bytes().split(b"\n")[-20:-1]
        documents = [line for line in lines if line.startswith(b"{")]
        return dict(json.loads(documents[-1])) if documents else {}

    def wait_for_increase(self, increase: int, *count_names: str) -> None:
        first_counts = self.read_counts()

        def has_increased() -> bool:
            counts = self.read_counts()
            assert self._process.poll() is None, f"the checker has exited: {counts}"
            return all(
                counts.get(name, 0) >= first_counts.get(name, 0) + increase for name in count_names
            )

        description = f"{count_names} have grown by {increase} from {first_counts}"
        wait_until(has_increased, description, PROGRESS_TIMEOUT_SECONDS)

    def wait_for_appends(self) -> None:
        self.wait_for_increase(PROGRESS_EVENT_COUNT, "acknowledged_count")

    def wait_for_progress(self) -> None:
        """Returns when new appends have been acknowledged and new reads answered."""
        self.wait_for_increase(PROGRESS_EVENT_COUNT, "acknowledged_count", "client_answer_count")

    def show_database(self) -> Any:
        return self.cluster.show_database(self.database)

    def verify_pages(self, *options: str) -> None:
        """Reads every page at the present end of the log, so every shard must be serving."""
        lsn = self.cluster.show_database(self.database, *options)["commit_lsn"]
        self.cluster.run("verify", self.database, f"--lsn={lsn}", *options)

    def finish(self) -> dict[str, Any]:
        """Ends the load, and returns the counts and the violations. All nodes must be running."""
        self._stop_path.touch()
        status = self._process.wait(COMMAND_TIMEOUT_SECONDS)
        summary = self.read_counts()
        assert "violations" in summary, f"the checker exited with status {status}"
        return summary

    def assert_promises_kept(self) -> dict[str, Any]:
        summary = self.finish()
        assert not summary["violations"], "\n".join(summary["violations"])
        for kind in ("client", "direct", "main", "vm", "fsm", "size"):
            assert summary.get(f"{kind}_answer_count", 0) > 0, f"no {kind} read was checked"
        for node in self.cluster.list_nodes():
            assert node.pid, f"{node.name} has exited"
            # A restart of the killed nodes would hide an earlier crash of another one.
            crash = re.search(CRASH_PATTERN, Path(node.log_file).read_text(errors="replace"))
            assert not crash, f"{node.name}: {crash.group()}"
        return summary
