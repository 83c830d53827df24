"""A running `pagestore follower`."""

import json
import signal
from typing import Any

from tests.support.admin_api import HttpClient
from tests.support.cluster import Cluster, fetch_url, wait_until


class FollowerService:
    def __init__(
        self,
        cluster: Cluster,
        databases: list[dict[str, str | int]],
        seed_addresses: list[str] | None = None,
    ) -> None:
        """Each element of databases has the keys of one [[databases]] table."""
        self.seed_addresses = seed_addresses or [
            node.address for node in cluster.list_nodes("controller")
        ]
        self._path = cluster.directory / "follower.toml"
        self._write_configuration(databases)
        self.process = cluster.start_command("follower", "--config", self._path)
        assert self.process.stderr
        self._port = int(self.process.stderr.readline().rpartition("metrics_port=")[2])
        self._metrics_url = f"http://127.0.0.1:{self._port}/metrics"

    def _write_configuration(self, databases: list[dict[str, str | int]]) -> None:
        lines = [f"controller = {json.dumps(self.seed_addresses)}", "metrics-port = 0"]
        for database in databases:
            lines += [
                "[[databases]]",
                *(f"{key} = {json.dumps(value)}" for key, value in database.items()),
            ]
        self._path.write_text("\n".join(lines))

    def reload(self, databases: list[dict[str, str | int]]) -> None:
        self._write_configuration(databases)
        self.process.send_signal(signal.SIGHUP)

    def fetch_path(self, path: str) -> tuple[int, str]:
        reply = HttpClient(f"127.0.0.1:{self._port}").send("GET", path)
        return reply.status, reply.text

    def fetch_readiness(self) -> tuple[int, Any]:
        status, text = self.fetch_path("/health/ready")
        return status, json.loads(text)

    def read_metrics(self) -> dict[str, float]:
        lines = fetch_url(self._metrics_url).splitlines()
        samples = (line.rpartition(" ") for line in lines if not line.startswith("#"))
        return {name: float(value) for name, _, value in samples}

    def read_metric(self, metric_name: str, database_name: str) -> float | None:
        return self.read_metrics().get(
            f'pagestore_follower_{metric_name}{{database="{database_name}"}}'
        )

    def wait_for_failure(self, database_name: str) -> None:
        wait_until(
            lambda: self.read_metric("failures_total", database_name),
            f"the follower of {database_name} has failed",
        )
