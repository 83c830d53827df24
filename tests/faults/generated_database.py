"""A database of one shard with generated WAL, whose pages are known."""

from typing import Any

from pagestore import Client, PagestoreError

from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key

FAST_RETENTION_OPTION = "--controller-options=collection-interval=0.5"


class GeneratedDatabase:
    def __init__(
        self, cluster: Cluster, client: Client, name: str = "db", retention_seconds: int = 0
    ) -> None:
        options = ["--shards=1", "--stripe-size=1", f"--retention={retention_seconds}"]
        cluster.run("database", "create", name, *options)
        self.name = name
        self._cluster = cluster
        self._database = client.open_database(name)
        self._writer = self._database.open_writer()
        self._wal = WalGenerator()

    def append_pages(self, page_count: int = 32) -> None:
        """Appends a new image of each block below page_count."""
        for block in range(page_count):
            self._wal.append_page_image(make_key(block))
        self._writer.append(self._wal.take_chunk())

    def wait_for_flush(self) -> None:
        """Returns when all pages are in published layers. Needs retention_seconds=0."""
        wait_until(
            lambda: (
                parse_lsn(self._cluster.show_database(self.name)["retention_lsn"])
                >= self._wal.end_lsn
            ),
            "retention reaches the commit LSN",
        )

    def list_shards(self) -> Any:
        return self._cluster.show_database(self.name)["shards"]

    def move_shard(self, server_name: str) -> None:
        if self.list_shards()[0]["server"] != server_name:
            self._cluster.run("shard", "migrate", self.name, "--shard=1", f"--to={server_name}")

    def check_pages(self) -> None:
        assert count_wrong_pages(self._database, self._wal.pages, self._wal.end_lsn) == 0

    def wait_until_readable(self) -> None:
        def is_readable() -> bool:
            try:
                self.check_pages()
            except PagestoreError as error:
                print(error)
                return False
            return True

        wait_until(is_readable, "all pages are readable")
