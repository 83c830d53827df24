"""Writes a stored cluster whose retention has passed a period of wal_level=minimal.

Usage: python3 -m tests.compatibility.stored_minimal_wal PROGRAM_OF_0.1.0 OUTPUT_FILE.tar.zst
"""

import json
import sys
from pathlib import Path

from tests.compatibility.stored_cluster import (
    DATABASE_NAME,
    append_wal,
    copy_killed_cluster,
    remove_catalogs,
    write_archive,
)
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "data", {}) as server,
        Cluster(directory / "original") as cluster,
    ):
        server.start()
        remove_catalogs(server.take_base_backup(directory / "backup"))
        server.stop()
        server.start("-cwal_level=minimal", "-cmax_wal_senders=0")
        server.run_sql("CREATE TABLE skipped AS SELECT generate_series(1, 100000)")
        server.stop()
        server.start()
        server.run_sql("CHECKPOINT;" * 600)  # The control page gets an image after 256 changes.
        relation = server.run_sql("SELECT '1663/5/' || pg_relation_filenode('skipped')")
        lsn = format_lsn(server.mark_lsn())

        cluster.program = program
        options = ["--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512"]
        cluster.start(*options)
        options = ["--shards=1", "--retention=1", f"--from-base-backup={directory}/backup"]
        cluster.run("database", "create", DATABASE_NAME, *options)
        append_wal(cluster, server.wal_directory, lsn)
        wait_until(
            lambda: bool(cluster.show_database(DATABASE_NAME)["retention_lsn"] == lsn),
            f"retention reaches lsn={lsn}",
            900,
        )
        copy_killed_cluster(cluster, directory / "cluster")
        (directory / "expected.json").write_text(json.dumps({"relation": relation}))
        write_archive(output_file, directory, "cluster", "expected.json")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
