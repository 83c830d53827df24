"""Writes a stored cluster that has imported a standby's backup across a promotion, but no WAL.

Usage: python3 -m tests.compatibility.stored_pending_backup PROGRAM_OF_0.2.0 OUTPUT_FILE.tar.zst
"""

import shutil
import sys
from contextlib import ExitStack
from pathlib import Path

from tests.compatibility.stored_cluster import copy_killed_cluster, remove_catalogs, write_archive
from tests.oracle.sources import (
    Sources,
    get_flush_lsn,
    insert_note,
    promote_server,
    wait_for_replay,
)
from tests.support.cluster import Cluster
from tests.support.postgres import create_scratch_directory


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with ExitStack() as stack:
        directory = stack.enter_context(create_scratch_directory())
        cluster = stack.enter_context(Cluster(directory / "original"))
        sources = Sources(cluster, directory, stack)
        primary = sources.start_primary()
        standby_backup = sources.take_backup(primary)
        successor = sources.start_standby(standby_backup, primary)
        source = sources.start_standby(standby_backup, successor)
        proxy = sources.start_proxy(source)
        options = ["-cfast", "-N", "-Xnone", f"-D{directory}/backup"]
        backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
        assert proxy.has_paused.wait(120)
        wait_for_replay(source, insert_note(primary, "first"))
        primary.crash()
        promote_server(successor)
        insert_note(successor, "second")
        successor.run_sql("CHECKPOINT")
        wait_for_replay(source, get_flush_lsn(successor))
        source.run_sql("CHECKPOINT")
        proxy.may_resume.set()
        assert backup.wait(120) == 0
        remove_catalogs(directory / "backup")

        cluster.program = program
        cluster.start("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512")
        sources.import_backup(directory / "backup")
        copy_killed_cluster(cluster, directory / "cluster")
        insert_note(successor, "third")
        successor.crash()
        shutil.copytree(successor.wal_directory, directory / "wal")
        write_archive(output_file, directory, "cluster", "wal")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
