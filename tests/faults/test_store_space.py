"""Deletions and retention return the object store's space."""

import contextlib
import os

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug


def list_files(directory):
    return [name for _, _, names in os.walk(directory) for name in names]


@pytest.fixture
def full_cluster(disks, start_small_cluster, create_client):
    """Returns a cluster with the database "db", and the directory of its full object store."""
    store_directory = disks.mount_ext4("objects", 32)
    cluster = start_small_cluster(f"--object-store={store_directory}", FAST_RETENTION_OPTION)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages(256)
    database.wait_for_flush()
    cluster.run("database", "set-retention", "db", "--retention=3600")
    database.append_pages(256)
    # No temporary file of a running upload may free blocks later.
    cluster.stop()
    with (store_directory / "filler").open("wb") as file, contextlib.suppress(OSError):
        for offset in range(0, 32 << 20, 4096):
            os.posix_fallocate(file.fileno(), offset, 4096)
    cluster.start()
    return cluster, store_directory


def test_deletion_frees_a_full_store(full_cluster):
    cluster, store_directory = full_cluster
    cluster.run("database", "delete", "db", "--force")
    wait_until(lambda: not list_files(store_directory / "databases"), "the objects are removed")
    cluster.run("database", "create", "db", "--shards=1")


@open_bug("bug-retention-needs-free-space")
def test_retention_advances_in_a_full_store(full_cluster):
    cluster, _ = full_cluster
    cluster.start_command("database", "set-retention", "db", "--retention=0")

    def has_advanced():
        database = cluster.show_database("db")
        return database["retention_lsn"] == database["commit_lsn"]

    with contextlib.suppress(TimeoutError):
        wait_until(has_advanced, "retention reaches the commit LSN", 15)
    check_promise(has_advanced(), "retention does not advance without free space")


def test_deletion_removes_interrupted_uploads(start_small_cluster):
    cluster = start_small_cluster()
    directory = cluster.directory / "objects/databases"
    for database_id, name in enumerate(("deleted", "kept"), start=1):
        cluster.run("database", "create", name, "--shards=1")
        # The files that a server leaves if it is killed before the rename.
        for subdirectory in ("log/0", "shards"):
            path = directory / f"{database_id}/{subdirectory}/.upload-0123456789abcdef"
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(b"partial content")
    cluster.run("database", "delete", "deleted", "--force")
    wait_until(lambda: not list_files(directory / "1"), "no file of the database remains")
    assert list_files(directory / "2").count(".upload-0123456789abcdef") == 2
