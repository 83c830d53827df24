"""Writes a stored cluster whose log has adopted the damaged timeline of a WAL page.

Usage: python3 -m tests.compatibility.stored_damaged_timeline PROGRAM_OF_0.2.0 OUTPUT_FILE.tar.zst
"""

import sys
from pathlib import Path

from tests.compatibility.stored_cluster import copy_killed_cluster, write_archive
from tests.support.cluster import Cluster
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.postgres import PostgresServer, create_scratch_directory

RECORDS = "SELECT pg_logical_emit_message(true, '', repeat('x', 500)) FROM generate_series(1, 100)"
TIMELINE_OFFSET = 3 * 8192 + 4  # xlp_tli of the fourth page.


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "data", {}, ["--wal-segsize=1"]) as server,
        Cluster(directory / "original") as cluster,
    ):
        server.start()
        server.run_sql("SELECT pg_switch_wal()")
        server.run_sql(RECORDS)
        name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
        segment = (server.wal_directory / name).read_bytes()
        damaged_segment = bytearray(segment)
        damaged_segment[TIMELINE_OFFSET] ^= 2  # From timeline 1 to 3.
        path = directory / "wal" / name
        path.parent.mkdir()
        path.write_bytes(damaged_segment)

        cluster.program = program
        cluster.start(*SIZE_OPTIONS, "--memory-mib=512")
        cluster.run("database", "create", "db", "--shards=1")
        cluster.run("wal", "append", "db", f"--wal-directory={path.parent}", check=False)
        copy_killed_cluster(cluster, directory / "cluster")
        path.write_bytes(segment)
        write_archive(output_file, directory, "cluster", "wal")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
