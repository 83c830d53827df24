"""Writes a stored cluster whose log has released the import of a backup without a manifest.

Usage: python3 -m tests.compatibility.stored_released_import PROGRAM_OF_0.2.0 OUTPUT_FILE.tar.zst
"""

import json
import sys
from pathlib import Path

from tests.compatibility.stored_cluster import (
    copy_killed_cluster,
    remove_catalogs,
    wait_for_object,
    write_archive,
)
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory

FILLER = (
    "SELECT pg_logical_emit_message(false, '', repeat('x', 99999)) FROM generate_series(1, 400)"
)


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "data", {}) as server,
        Cluster(directory / "original") as cluster,
    ):
        server.start()
        remove_catalogs(server.take_base_backup(directory / "backup"))
        server.run_sql("CREATE TABLE note AS SELECT 'intact row'")
        relation = server.run_sql("SELECT '1663/5/' || pg_relation_filenode('note')")

        cluster.program = program
        cluster.start(
            *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
            "--shard-server-options=layer-compression=none,compaction-fanout=32",
            "--controller-options=collection-interval=1",
        )

        def append_filler() -> None:
            server.run_sql(FILLER)
            server.mark_lsn()
            cluster.run("wal", "append", "db", f"--wal-directory={server.wal_directory}")

        options = ["--shards=8", f"--from-base-backup={directory}/backup"]
        cluster.run("database", "create", "db", *options)
        append_filler()
        wait_for_object(cluster, "log/*/*")
        first_archive_object = min(cluster.directory.glob("objects/databases/*/log/*/*"))
        cluster.run("database", "set-retention", "db", "--retention=0")
        append_filler()
        wait_until(lambda: not first_archive_object.exists(), "the import is released", 180)
        copy_killed_cluster(cluster, directory / "cluster")
        system_identifier = (server.data_directory / "global/pg_control").read_bytes()[:8]
        expected = {"relation": relation, "system_identifier": system_identifier.hex()}
        (directory / "expected.json").write_text(json.dumps(expected))
        write_archive(output_file, directory, "cluster", "expected.json")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
