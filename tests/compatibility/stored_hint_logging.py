"""Writes a stored cluster whose source has turned wal_log_hints on after its base backup.

Usage: python3 -m tests.compatibility.stored_hint_logging PROGRAM_OF_0.1.0 OUTPUT_FILE.tar.zst
"""

import json
import sys
from pathlib import Path

from tests.compatibility.stored_cluster import (
    FILLER,
    copy_killed_cluster,
    remove_catalogs,
    wait_for_object,
    write_archive,
)
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn

DATABASE_NAMES = ("flushed", "unflushed", "archived")


def read_page(cluster: Cluster, database_name: str, relation: str, lsn: str) -> str:
    options = [f"--relation={relation}", "--block=0", f"--lsn={lsn}"]
    return cluster.run("page", "get", database_name, *options).stdout.hex()


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "data", {}) as server,
        Cluster(directory / "original") as cluster,
    ):
        server.start()
        remove_catalogs(server.take_base_backup(directory / "backup"))
        server.run_sql("CREATE TABLE items AS SELECT 1 AS id")
        relation = server.run_sql("SELECT '1663/5/' || pg_relation_filenode('items')")
        server.stop()
        server.add_settings({"wal_log_hints": "on"})
        server.start()
        server.run_sql("UPDATE items SET id = 2; VACUUM items")
        lsn = format_lsn(server.mark_lsn())
        server.run_sql(FILLER)

        cluster.program = program
        cluster.start("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512")
        for name in DATABASE_NAMES:
            options = [f"--retention={100 * 365 * 86400}", f"--from-base-backup={directory}/backup"]
            cluster.run("database", "create", name, "--shards=1", *options)
            options = [] if name == "archived" else [f"--until-lsn={lsn}"]
            cluster.run("wal", "append", name, f"--wal-directory={server.wal_directory}", *options)
        wait_for_object(cluster, "log/*/*")
        cluster.run("shard", "split", "flushed", "--shard=1")

        def is_flushed() -> bool:
            status = cluster.run_json("shard", "status", "flushed")
            return bool(status["replicas"][0]["published_lsn"] == lsn)

        wait_until(is_flushed, "the sealed shard is flushed")
        (page,) = {read_page(cluster, name, relation, lsn) for name in DATABASE_NAMES}
        copy_killed_cluster(cluster, directory / "cluster")
        expected = {"relation": relation, "lsn": lsn, "page": page}
        (directory / "expected.json").write_text(json.dumps(expected))
        write_archive(output_file, directory, "cluster", "expected.json")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
