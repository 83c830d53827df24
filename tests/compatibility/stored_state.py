"""Writes a stored cluster with a merge, a database copy, a lease, a quarantine and an overlay.

Usage: python3 -m tests.compatibility.stored_state PROGRAM OUTPUT_FILE.tar.zst
"""

import argparse
import hashlib
import json
import shutil
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.compatibility.stored_cluster import (
    CHANGES,
    DATABASE_NAME,
    SCHEMA,
    append_wal,
    compute_page_checksums,
    copy_killed_cluster,
    create_stored_database,
    remove_catalogs,
    write_archive,
)
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn

ROW_TEXT = b"balance=0000001000"
# XOR with the polynomial of CRC-32C leaves a record's CRC valid.
CRC32C_POLYNOMIAL = bytes.fromhex("f176ec0501").rjust(len(ROW_TEXT), b"\0")
STEPS = [
    CHANGES,
    f"CREATE DATABASE duplicate TEMPLATE postgres STRATEGY FILE_COPY; {CHANGES}",
    CHANGES,
    f"""CREATE TABLE account (note text); INSERT INTO account VALUES ('{ROW_TEXT.decode()}');
    INSERT INTO account VALUES ('second');""",
    # The query logs an image that contradicts the altered insert.
    "CHECKPOINT; SELECT count(*) FROM account;",
]


def record_workload(directory: Path) -> tuple[list[str], str]:
    """Writes directory/backup and directory/wal. Returns the LSNs and the altered relation."""
    with PostgresServer.initialize(directory / "data", {"wal_recycle": "off"}, ["-k"]) as server:
        server.start()
        server.run_sql(SCHEMA)
        remove_catalogs(server.take_base_backup(directory / "backup"))
        lsns = []
        for script in STEPS:
            server.run_sql(script)
            lsns.append(format_lsn(server.mark_lsn()))
        relation = "1663/5/" + server.run_sql("SELECT pg_relation_filenode('account')")
    shutil.copytree(server.wal_directory, directory / "wal")
    (directory / "wal/000000010000000000000001").unlink()
    altered_text = bytes(a ^ b for a, b in zip(ROW_TEXT, CRC32C_POLYNOMIAL, strict=True))
    (path,) = (path for path in directory.glob("wal/" + "?" * 24) if ROW_TEXT in path.read_bytes())
    path.write_bytes(path.read_bytes().replace(ROW_TEXT, altered_text, 1))
    return lsns, relation


def is_quarantined(cluster: Cluster, relation: str, lsn: str) -> bool:
    options = [f"--relation={relation}", "--block=0", f"--lsn={lsn}"]
    result = cluster.run("page", "get", DATABASE_NAME, *options, check=False)
    return result.returncode != 0 and b"is quarantined" in result.stderr


@contextmanager
def mount_overlay(cluster: Cluster, directory: Path, lsn: str, *flags: str) -> Iterator[Path]:
    mount_point = directory / "clone"
    options = [f"--overlay-directory={directory}/overlay", f"--mount-point={mount_point}"]
    process = cluster.start_command("mount", DATABASE_NAME, f"--lsn={lsn}", *options, *flags)
    try:
        wait_until(lambda: mount_point.is_mount() or process.poll() is not None, "the mount starts")
        assert process.poll() is None, process.communicate()
        yield mount_point
    finally:
        process.terminate()
        process.wait()
        subprocess.run(["fusermount3", "-u", "-z", "-q", mount_point], check=False)


ADDED_OVERRIDES = b"""
# Added by pagestore restore.
archive_mode = off
synchronous_standby_names = ''
max_logical_replication_workers = 0
"""


def compute_file_checksums(directory: Path) -> dict[str, str]:
    """Omits the overrides that a mount adds to postgresql.conf of an earlier release's overlay."""

    def read_content(path: Path) -> bytes:
        is_extended = path == directory / "postgresql.conf"
        return path.read_bytes().removesuffix(ADDED_OVERRIDES if is_extended else b"")

    return {
        str(path.relative_to(directory)): hashlib.sha256(read_content(path)).hexdigest()[:16]
        for path in directory.rglob("*")
        if path.is_file()
    }


def write_overlay(cluster: Cluster, directory: Path, lsn: str) -> dict[str, str]:
    """Leaves an overlay with written and absent pages, and returns its files' checksums."""
    with mount_overlay(cluster, directory, lsn, "--temporary") as mount_point:
        with (mount_point / "base/5/16385").open("r+b", buffering=0) as file:
            file.seek(3 * 8192 + 100)
            file.write(b"written in the overlay")
        (mount_point / "new_file").write_text("created in the overlay")
    (directory / "copy").mkdir()
    subprocess.run(["cp", "-a", directory / "overlay", directory / "copy"], check=True)
    with mount_overlay(cluster, directory / "copy", lsn) as mount_point:
        return compute_file_checksums(mount_point)


def fill_cluster(cluster: Cluster, directory: Path) -> dict[str, Any]:
    (*lsns, quarantine_lsn, last_lsn), relation = record_workload(directory)
    create_stored_database(cluster, directory / "backup")
    append_wal(cluster, directory / "wal", lsns[0])
    cluster.run("shard", "split", DATABASE_NAME, "--shard=1")
    append_wal(cluster, directory / "wal", lsns[1])
    cluster.run("shard", "merge", DATABASE_NAME, "--shard=3", "--with=4")
    append_wal(cluster, directory / "wal", last_lsn)
    wait_until(lambda: is_quarantined(cluster, relation, quarantine_lsn), "the quarantine begins")
    cluster.run("database", "lease", DATABASE_NAME, f"--lsn={lsns[0]}", f"--duration={30 * 86400}")
    expected = {
        "checksums": {lsn: compute_page_checksums(cluster, lsn) for lsn in lsns},
        "quarantine": {"relation": relation, "lsn": quarantine_lsn},
        "mount_lsn": lsns[2],
        "mount_checksums": write_overlay(cluster, directory, lsns[2]),
        "retention": cluster.run_json("database", "retention", DATABASE_NAME),
        "shards": cluster.show_database(DATABASE_NAME)["shards"],
    }
    # A shard server publishes its layers and its quarantine when it is asked to stop.
    cluster.signal_nodes(signal.SIGTERM, "shard-1", "shard-2")
    wait_until(lambda: not any(n.pid for n in cluster.list_nodes("shard-server")), "servers stop")
    return expected


def write_stored_state(program: Path, output_file: Path) -> None:
    with create_scratch_directory() as directory:
        with Cluster(directory / "original") as cluster:
            cluster.program = program
            (directory / "expected.json").write_text(json.dumps(fill_cluster(cluster, directory)))
            copy_killed_cluster(cluster, directory / "cluster")
        write_archive(output_file, directory, "cluster", "overlay", "expected.json")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("output_file", type=Path)
    arguments = parser.parse_args()
    write_stored_state(arguments.program.resolve(), arguments.output_file.resolve())
