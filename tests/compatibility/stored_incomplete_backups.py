"""Writes a stored cluster with imports of a complete and of incomplete base backups.

Usage: python3 -m tests.compatibility.stored_incomplete_backups PROGRAM_OF_0.2.1 OUTPUT.tar.zst
"""

import shutil
import sys
from pathlib import Path

from tests.compatibility.stored_cluster import copy_killed_cluster, write_archive
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn

# What each database's backup lacks. Retention passes the drop of the tablespace in "expired".
REMOVED_PATTERNS: dict[str, list[str]] = {
    "complete": [],
    "tablespace": ["pg_tblspc/*"],
    "expired": ["pg_tblspc/*"],
    "multixact": ["pg_multixact/offsets/*"],
}


def copy_backup(source_directory: Path, backup_directory: Path, patterns: list[str]) -> None:
    """Also omits the WAL and the catalogs of each database, which makes the copy small."""
    shutil.copytree(source_directory, backup_directory)
    catalog_patterns = ["base/*/[0-9]*", "pg_tblspc/*/*/*/[0-9]*"]
    for pattern in ["postmaster.pid", "pg_wal/0*", *catalog_patterns, *patterns]:
        for path in backup_directory.glob(pattern):
            if path.is_dir():
                shutil.rmtree(path)
            else:
                path.unlink()
    (backup_directory / "tablespace_map").touch()


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "data", {}) as server,
        Cluster(directory / "original") as cluster,
    ):
        server.start()
        server.run_sql(f"""
            CREATE TABLESPACE embedded LOCATION '';
            CREATE DATABASE moved TABLESPACE embedded;
            SELECT pg_backup_start('test', true);
            ALTER TABLESPACE embedded SET (seq_page_cost = 2);
            CHECKPOINT;
            \\! cp -R {server.data_directory} {directory}/copy
            SELECT labelfile FROM pg_backup_stop(false) \\g {directory}/copy/backup_label
            ALTER DATABASE moved SET TABLESPACE pg_default;
            DROP TABLESPACE embedded""")
        lsn = format_lsn(server.mark_lsn())

        cluster.program = program
        options = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"]
        cluster.start(*options, "--controller-options=collection-interval=1")
        for name, patterns in REMOVED_PATTERNS.items():
            copy_backup(directory / "copy", directory / name, patterns)
            options = [f"--retention={0 if name == 'expired' else 100 * 365 * 86400}"]
            options += ["--shards=2", f"--from-base-backup={directory / name}"]
            cluster.run("database", "create", name, *options)
            options = [f"--wal-directory={server.wal_directory}", f"--until-lsn={lsn}"]
            cluster.run("wal", "append", name, *options)
        wait_until(
            lambda: bool(cluster.show_database("expired")["retention_lsn"] == lsn),
            f"retention reaches lsn={lsn}",
        )
        copy_killed_cluster(cluster, directory / "cluster")
        write_archive(output_file, directory, "cluster")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
