"""Makes pages fail replay verification on stock WAL, without a test hook.

Five bytes of an INSERT record are altered such that its CRC-32C stays valid. Replay then yields a
row that the source never had, and the source's next image of the page contradicts it.
"""

from pathlib import Path

from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer

ROW_TEXT = "balance=0000001000"
CRC32C_POLYNOMIAL = bytes.fromhex("f176ec0501").rjust(len(ROW_TEXT), b"\0")
ALTERED_ROW = bytes(a ^ b for a, b in zip(ROW_TEXT.encode(), CRC32C_POLYNOMIAL, strict=True))


class AlteredDatabase:
    """The database "db", which gets the WAL of a source with wal_log_hints."""

    def __init__(self, source: PostgresServer, cluster: Cluster, shard_count: int = 1) -> None:
        self.source = source
        self.cluster = cluster
        self.relation = ""
        self.block = 0
        self._directory = source.data_directory.parent
        self._replacements: list[tuple[str, int, bytes]] = []
        self.backup_directory = source.take_base_backup(self._directory / "backup")
        options = [f"--from-base-backup={self.backup_directory}", f"--shards={shard_count}"]
        self.set_database_id(cluster.run_json("database", "create", "db", *options)["id"])

    def set_database_id(self, database_id: int) -> None:
        self._id_option = f"--database-id={database_id}"  # For outages of etcd.

    def _list_segments(self) -> list[Path]:
        return sorted(self.source.wal_directory.glob("[0-9A-F]" * 24))

    def replace_logged_bytes(self, original: bytes, replacement: bytes) -> None:
        """Alters each occurrence of original in the WAL so far, for all later appends."""
        previous_count = len(self._replacements)
        self.source.mark_lsn()
        for path in self._list_segments():
            content, offset = path.read_bytes(), -1
            while (offset := content.find(original, offset + 1)) >= 0:
                self._replacements.append((path.name, offset, replacement))
        assert len(self._replacements) > previous_count, f"the WAL lacks original={original!r}"

    def alter_logged_rows(self) -> None:
        self.replace_logged_bytes(ROW_TEXT.encode(), ALTERED_ROW)

    def append_wal(self) -> str:
        """Returns the commit LSN."""
        wal_directory = self._directory / "wal"
        wal_directory.mkdir(exist_ok=True)
        self.source.mark_lsn()
        options = [
            f"--wal-directory={wal_directory}",
            f"--until-lsn={self.source.get_wal_end_lsn()}",
        ]
        for path in self._list_segments():
            content = bytearray(path.read_bytes())
            for name, offset, replacement in self._replacements:
                if name == path.name:
                    content[offset : offset + len(replacement)] = replacement
            (wal_directory / path.name).write_bytes(content)
        self.cluster.run("wal", "append", "db", self._id_option, *options)
        return str(self.cluster.show_database("db", self._id_option)["commit_lsn"])

    def select_page(self, relation_name: str, block: int = 0) -> None:
        number = self.source.run_sql(f"SELECT pg_relation_filenode('{relation_name}')")
        self.relation, self.block = f"1663/5/{number}", block

    def append_altered_record(self) -> str:
        """Creates the table account, and selects its page."""
        # In a new segment, no WAL page header divides the row.
        self.source.run_sql(f"""
            CREATE TABLE account (note text);
            SELECT pg_switch_wal();
            INSERT INTO account VALUES ('{ROW_TEXT}');
            INSERT INTO account VALUES ('second')""")
        self.select_page("account")
        self.alter_logged_rows()
        return self.append_wal()

    def append_evidence(self) -> str:
        self.source.run_sql("CHECKPOINT; SELECT count(*) FROM account")
        return self.append_wal()

    def log_hint_images(self, image_count: int) -> None:
        """The background verifier checks these before any later image."""
        self.source.run_sql(f"""
            CREATE TABLE filler (note text) WITH (fillfactor = 10);
            INSERT INTO filler SELECT repeat('x', 450) FROM generate_series(1, {image_count});
            CHECKPOINT;
            SELECT count(*) FROM filler""")

    def read_page_state(self, lsn: str, relation: str = "") -> str:
        """Returns "quarantined", "altered" or "intact", or the text of another error."""
        options = [f"--relation={relation or self.relation}", f"--block={self.block}"]
        result = self.cluster.run(
            "page", "get", "db", self._id_option, *options, f"--lsn={lsn}", check=False
        )
        if result.returncode == 0:
            return "altered" if ALTERED_ROW in result.stdout else "intact"
        return "quarantined" if b"evidence=" in result.stderr else result.stderr.decode()

    def wait_for_quarantine(self, lsn: str) -> None:
        wait_until(lambda: self.read_page_state(lsn) == "quarantined", f"lsn={lsn} is refused")
