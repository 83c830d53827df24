"""Writes a stored cluster: the directory of a small cluster, with the checksums of its pages.

Usage: python3 -m tests.compatibility.stored_cluster PROGRAM OUTPUT_FILE.tar.zst [--splitting]
"""

import argparse
import hashlib
import json
import shutil
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn

DATABASE_NAME = "stored"
SPLITTING_SHARD_ID = 5

SCHEMA = """
CREATE TABLE items (id serial PRIMARY KEY, tags int[], note text);
CREATE INDEX ON items USING gin (tags);
CREATE INDEX ON items USING brin (id);
CREATE TABLE dropped AS SELECT generate_series(1, 300) AS id;
INSERT INTO items (tags, note) SELECT ARRAY[i % 7], repeat('x', 200) FROM generate_series(1, 600) i;
"""
CHANGES = """
INSERT INTO items (tags, note) SELECT ARRAY[i % 5], repeat('y', 200) FROM generate_series(1, 150) i;
UPDATE items SET note = reverse(note) || 'z' WHERE id % 9 = 0;
DELETE FROM items WHERE id % 31 = (SELECT max(id) % 31 FROM items);
VACUUM items;
"""
# Exceeds the size of one archive object, and compresses to almost nothing.
FILLER = (
    "SELECT pg_logical_emit_message(true, '', repeat('m', 1000000)) FROM generate_series(1, 18);"
)
# The stored cluster has every step but the last, which the test appends.
STEPS = [CHANGES, f"DROP TABLE dropped; {CHANGES} {FILLER}", CHANGES, CHANGES]


def compute_page_checksums(cluster: Cluster, lsn: str) -> dict[str, list[str]]:
    """Returns the SHA-256 prefix of every page at lsn, by the path of its fork."""
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name, "export")
        cluster.run("export", DATABASE_NAME, f"--lsn={lsn}", f"--output-directory={directory}")
        checksums = {}
        for path in sorted(path for path in directory.rglob("*") if path.is_file()):
            content = path.read_bytes()
            checksums[str(path.relative_to(directory))] = [
                hashlib.sha256(content[offset : offset + 8192]).hexdigest()[:16]
                for offset in range(0, len(content), 8192)
            ]
        return checksums


def append_wal(cluster: Cluster, wal_directory: Path, lsn: str) -> None:
    options = [f"--wal-directory={wal_directory}", f"--until-lsn={lsn}"]
    cluster.run("wal", "append", DATABASE_NAME, *options)


def remove_catalogs(backup_directory: Path) -> None:
    """Makes the backup small. WAL restores the catalog pages that it changes from images."""
    first_user_oid = 16384
    (backup_directory / "backup_manifest").unlink()
    for path in [*backup_directory.glob("base/*/[0-9]*"), *backup_directory.glob("global/[0-9]*")]:
        if int(path.name.partition("_")[0]) < first_user_oid:
            path.unlink()


def record_workload(scratch_directory: Path, wal_directory: Path) -> list[str]:
    """Writes scratch_directory/backup and wal_directory, and returns the LSN after each step."""
    settings = {"wal_recycle": "off"}
    with PostgresServer.initialize(scratch_directory / "data", settings, ["-k"]) as server:
        server.start()
        server.run_sql(SCHEMA)
        remove_catalogs(server.take_base_backup(scratch_directory / "backup"))
        lsns = []
        for script in STEPS:
            server.run_sql(script)
            lsns.append(format_lsn(server.mark_lsn()))
    shutil.copytree(server.wal_directory, wal_directory)
    (wal_directory / "000000010000000000000001").unlink()
    return lsns


def create_stored_database(cluster: Cluster, backup: Path) -> None:
    cluster.start("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512")
    options = ["--shards=2", "--stripe-size=2", f"--retention={100 * 365 * 86400}"]
    if b"--assume-complete" in cluster.run("database", "create", "--help").stdout:
        options.append("--assume-complete")  # Releases up to 0.2.1 lack the option.
    cluster.run("database", "create", DATABASE_NAME, *options, f"--from-base-backup={backup}")


def copy_killed_cluster(cluster: Cluster, output_directory: Path) -> None:
    cluster.kill_all_nodes()
    # `cluster up` issues new credentials, so no private key is stored.
    ignored = shutil.ignore_patterns("credentials", "logs", "pids", "*.socket:0")
    shutil.copytree(cluster.directory, output_directory, ignore=ignored)


def write_archive(output_file: Path, directory: Path, *names: str) -> None:
    options = ["--sparse", "--owner=0", "--group=0", "--use-compress-program=zstd -19 --long"]
    command = ["tar", "--create", f"--file={output_file}", f"--directory={directory}", *options]
    subprocess.run([*command, *names], check=True)


def fill_cluster(cluster: Cluster, backup: Path, wal_directory: Path, lsns: list[str]) -> None:
    create_stored_database(cluster, backup)
    append_wal(cluster, wal_directory, lsns[0])
    cluster.run("shard", "split", DATABASE_NAME, "--shard=1")
    append_wal(cluster, wal_directory, lsns[1])
    # The parent of a split is flushed.
    cluster.run("shard", "split", DATABASE_NAME, "--shard=3")
    for pattern in ("log/*/*", "shards/*.layer"):
        wait_for_object(cluster, pattern)
    append_wal(cluster, wal_directory, lsns[2])
    cluster.verify_database(DATABASE_NAME)


def wait_for_object(cluster: Cluster, pattern: str) -> None:
    directory = cluster.directory / "objects/databases"
    wait_until(lambda: any(directory.glob(f"*/{pattern}")), f"an object {pattern} exists", 180)


def wait_for_split(cluster: Cluster) -> Any:
    """Returns the shards once the interrupted split has finished."""

    def list_shards() -> Any:
        return cluster.show_database(DATABASE_NAME)["shards"]

    def is_sealed() -> bool:
        return bool(list_shards()[SPLITTING_SHARD_ID - 1]["state"] == "sealed")

    wait_until(is_sealed, "the split ends")
    return list_shards()


def interrupt_split(cluster: Cluster, shard_id: int) -> None:
    """Kills a cluster of release 0.1 while the staged right child is on a paused server."""

    def find_shard(key: str, value: object) -> Any:
        shards = cluster.show_database(DATABASE_NAME)["shards"]
        return next((shard for shard in shards if shard[key] == value), None)

    parent_server = find_shard("id", shard_id)["server"]
    cluster.pause_node(*({"shard-1", "shard-2"} - {parent_server}))
    split = cluster.start_command("shard", "split", DATABASE_NAME, f"--shard={shard_id}")
    wait_until(lambda: find_shard("state", "staged") is not None, "the children are placed")
    cluster.kill_all_nodes()
    assert split.poll() is None
    split.kill()
    split.communicate()


def write_stored_cluster(program: Path, output_file: Path, is_splitting: bool) -> None:
    with create_scratch_directory() as directory:
        wal_directory = directory / "wal"
        lsns = record_workload(directory, wal_directory)
        with Cluster(directory / "original") as cluster:
            cluster.program = program
            fill_cluster(cluster, directory / "backup", wal_directory, lsns)
            checksums = {lsn: compute_page_checksums(cluster, lsn) for lsn in lsns[:-1]}
            shards = cluster.show_database(DATABASE_NAME)["shards"]
            if is_splitting:
                interrupt_split(cluster, SPLITTING_SHARD_ID)
            copy_killed_cluster(cluster, directory / "cluster")
            cluster.start()
            if is_splitting:
                shards = wait_for_split(cluster)
            append_wal(cluster, wal_directory, lsns[-1])
            checksums[lsns[-1]] = compute_page_checksums(cluster, lsns[-1])
        expected = {
            "lsns": lsns,
            "shards": shards,
            "checksums": checksums,
            "is_splitting": is_splitting,
        }
        (directory / "expected.json").write_text(json.dumps(expected))
        write_archive(output_file, directory, "cluster", "wal", "expected.json")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path)
    parser.add_argument("output_file", type=Path)
    parser.add_argument("--splitting", action="store_true", help="store a split in progress")
    arguments = parser.parse_args()
    write_stored_cluster(
        arguments.program.resolve(), arguments.output_file.resolve(), arguments.splitting
    )
