"""The deletion and the log's release of a database that has branches."""

import base64
import contextlib
import copy
import itertools
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
    get_archive_lsn,
    open_client,
    read_etcd_entries,
    recover_from_archive,
)
from tests.faults.test_branch_faults import flush_database
from tests.support.cluster import wait_until
from tests.support.log_servers import move_data_directory
from tests.support.open_bugs import wait_for_promise
from tests.support.stored_objects import flip_bit
from tests.support.wal_generator import make_key

OPTIONS = (*SMALL_CLUSTER, "--memory-mib=256", "--log-server-options=memory-mib=128")


def list_log_objects(cluster_objects, database_id):
    return list(cluster_objects.glob(f"databases/{database_id}/log/*/*"))


def append_new_pages(cluster, name, wal, chunk_count):
    """Appends chunk_count times 512 KiB of pages that no earlier record has."""
    with open_client(cluster) as client:
        writer = client.open_database(name).open_writer()
        for _ in range(chunk_count):
            for _ in range(64):
                wal.append_page_image(make_key(100_000 + len(wal.pages)))
            writer.append(wal.take_chunk())


def fill_file_system(directory, size_mib):
    with (directory / "filler").open("wb") as file, contextlib.suppress(OSError):
        for offset in range(0, size_mib << 20, 4096):
            os.posix_fallocate(file.fileno(), offset, 4096)


@pytest.mark.parametrize("keeps_writer", [True, False])
def test_delayed_deletion_spares_a_new_writer(start_cluster, keeps_writer):
    cluster = start_cluster(*OPTIONS)
    wal = create_loaded_database(cluster, "db")
    cluster.run("database", "branch", "copy", "--from=db")
    cluster.pause_node("shard-1", "shard-2")
    deletion = cluster.start_command("database", "delete", "db")
    # The controller archives the log first, and then waits for the shards.
    wait_until(lambda: list_log_objects(cluster.directory / "objects", 1), "the deletion has begun")
    with open_client(cluster) as client:
        writer = client.open_database("db").open_writer()
        if not keeps_writer:
            writer.append(wal.make_chunk())
            client.close()
        cluster.resume_node("shard-1", "shard-2")
        assert deletion.wait() == 1
    assert_pages_match(cluster, "db", wal)


def test_log_is_released_while_branches_are_created(start_cluster):
    cluster = start_cluster(*OPTIONS, FAST_RETENTION_OPTION)
    wal = create_loaded_database(cluster, "db", "--retention=3600")
    append_new_pages(cluster, "db", wal, 16)
    first_path = min(
        wait_until(lambda: list_log_objects(cluster.directory / "objects", 1), "an archive exists")
    )
    numbers, is_stopped = itertools.count(), threading.Event()

    def create_branches():
        while not is_stopped.is_set():
            name = f"branch-{next(numbers)}"
            cluster.run("database", "branch", name, "--from=db", check=False)
            cluster.run("database", "delete", name, "--force", check=False)

    with ThreadPoolExecutor(10) as executor:
        try:
            for _ in range(10):
                executor.submit(create_branches)
            wait_until(
                lambda: len(cluster.run_json("database", "list")["databases"]) > 3, "branches exist"
            )
            cluster.run("database", "set-retention", "db", "--retention=0")
            wait_until(lambda: not first_path.exists(), "the log is released")
        finally:
            is_stopped.set()


def test_parent_is_deleted_on_a_full_store_while_its_branch_is_written(disks, start_cluster):
    store_directory = disks.mount_ext4("objects", 96)
    cluster = start_cluster(*OPTIONS, f"--object-store={store_directory}")
    wal = create_loaded_database(cluster, "db")
    append_new_pages(cluster, "db", wal, 40)
    cluster.run("database", "branch", "copy", "--from=db")
    # No temporary file of a running upload may free blocks later.
    cluster.stop()
    fill_file_system(store_directory, 96)
    cluster.start()
    append_new_pages(cluster, "copy", wal, 80)
    cluster.run("database", "delete", "db", "--force")
    assert_pages_match(cluster, "copy", wal)


def test_lost_parent_is_deleted_after_its_successor(start_cluster):
    cluster = start_cluster(*OPTIONS, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    cluster.run("database", "branch", "copy", "--from=db")
    append_pages(cluster, "db", wal, chunk_count=40)
    cluster.kill_all_nodes()
    cluster.start()  # A new leader archives its whole log.
    wait_until(lambda: get_archive_lsn(cluster, "db") >= wal.end_lsn, "the log is archived")
    recover_from_archive(cluster)
    cluster.start()
    successor_key = f"/{cluster.show_database('db')['id']}".encode()
    cluster.run("database", "delete", "db", "--force")

    def has_successor_record():
        keys = (base64.b64decode(entry["key"]) for entry in read_etcd_entries(cluster))
        return any(b"routing/databases" in key and key.endswith(successor_key) for key in keys)

    assert has_successor_record()
    wait_until(lambda: not has_successor_record(), "the record is removed", timeout_seconds=180)
    cluster.kill_node("shard-1", "shard-2")
    for name in ("shard-1", "shard-2"):
        cluster.erase_disk(name)
    for path in cluster.directory.glob("objects/databases/1/shards/*.layer"):
        flip_bit(path, path.stat().st_size // 2)
    cluster.start()
    cluster.run("database", "delete", "db-lost-1", "--force")


def test_parent_is_deleted_on_a_full_store_after_its_shard_has_filled_its_disk(
    disks, start_cluster
):
    store_directory = disks.mount_ext4("objects", 96)
    cluster = start_cluster(*OPTIONS, f"--object-store={store_directory}")
    for name in ("shard-1", "shard-2"):
        move_data_directory(cluster, name, disks.mount_ext4(name, 64))
    wal = create_loaded_database(cluster, "db")
    cluster.run("database", "branch", "copy", "--from=db")
    cluster.stop()
    fill_file_system(store_directory, 96)
    cluster.start()
    cluster.kill_node("shard-1", "shard-2")
    append_new_pages(cluster, "db", wal, 320)  # Over twice the size of a shard server's disk.
    cluster.start()
    deletion = cluster.start_command("database", "delete", "db", "--force")
    wait_for_promise(lambda: deletion.poll() == 0, "the parent is deleted", 15)


class FullStoreProxy(HttpProxy):
    """With is_full, refuses each object that is not empty. Tracks the first database's layers."""

    def __init__(self, target_address):
        self.is_full = False
        self.layer_bytes = {}
        super().__init__(target_address)

    def forward_request(self, path, body, send):
        if self.is_full and body:
            return 507, b"<Error><Code>XMinioStorageFull</Code></Error>"
        status, content = send(body)
        if "/databases/1/shards/" in path and (body or status == 204):
            self.layer_bytes[path] = len(body)
        return status, content

    def count_layer_bytes(self):
        return sum(self.layer_bytes.copy().values())


def test_deletion_frees_a_full_store_that_takes_no_backup_of_a_branch(minio, start_small_cluster):
    with contextlib.closing(FullStoreProxy(minio.address)) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, environment=CREDENTIALS)
        wal = create_loaded_database(cluster, "db")
        cluster.run("database", "branch", "copy", "--from=db")
        branch_wal = copy.deepcopy(wal)
        append_new_pages(cluster, "db", wal, 8)
        flush_database(cluster, "db")
        assert proxy.count_layer_bytes() > 4 << 20
        proxy.is_full = True
        # The next term has to store each backup again.
        cluster.restart_node("controller-1")
        cluster.restart_node("controller-2")
        cluster.run("database", "delete", "db", "--force")
        wait_until(lambda: proxy.count_layer_bytes() < 1 << 20, "only shared layers remain", 30)
        proxy.is_full = False
        cluster.kill_node("shard-1", "shard-2")
        for name in ("shard-1", "shard-2"):
            cluster.erase_disk(name)
        cluster.start()
        assert_pages_match(cluster, "copy", branch_wal)
