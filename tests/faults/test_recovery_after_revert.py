"""All disks are reverted, the object store keeps its later objects, and etcd is then lost."""

import shutil

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    keep_database_backup,
    open_client,
    recover_from_archive,
)
from tests.faults.test_archive_recovery import save_directories
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import XLOG_MANAGER, WalGenerator, count_wrong_pages

XLOG_NOOP = 0x20


@pytest.mark.parametrize(
    "filler_bytes",
    [
        pytest.param(1, id="lower_lsn"),
        pytest.param(400_000, id="higher_lsn"),
    ],
)
def test_publication_of_the_abandoned_history_is_not_adopted(start_cluster, tmp_path, filler_bytes):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1")
    # A later backup of the metadata would reveal the revert, but need not exist.
    directories = [cluster.directory / name for name in ("data", "objects/metadata")]
    revert_cluster = save_directories(cluster, directories, tmp_path)
    abandoned_wal = WalGenerator(2)
    with open_client(cluster) as client:
        writer = client.open_database("db").open_writer()
        for _ in range(20):
            writer.append(abandoned_wal.make_chunk(page_count=100))
    pattern = "objects/databases/1/shards/*.pointer"
    wait_until(lambda: list(cluster.directory.glob(pattern)), "the shard has published")
    revert_cluster()

    cluster.start()
    wal = WalGenerator(3)
    with open_client(cluster) as client:
        writer = client.open_database("db").open_writer()
        writer.append(wal.make_chunk(page_count=10))
        lsn = wal.end_lsn
        for _ in range(50):  # The log passes the index of every abandoned object.
            wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, bytes(filler_bytes))
            writer.append(wal.take_chunk())
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    with open_client(cluster) as client:
        wrong_page_count = count_wrong_pages(client.open_database("db"), wal.pages, lsn)
    check_promise(wrong_page_count == 0, f"wrong_page_count={wrong_page_count}")


def test_archive_that_contradicts_the_backup_is_not_recovered(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    directories = [cluster.directory / name for name in ("data", "objects/metadata")]
    revert_cluster = save_directories(cluster, directories, tmp_path)
    append_pages(cluster, "db", WalGenerator(2), chunk_count=40)
    archive_directory = cluster.directory / "objects/databases/1/log"
    wait_until(lambda: list(archive_directory.glob("*/0*")), "the log is archived")
    revert_cluster()
    abandoned_paths = set(archive_directory.glob("*/0*"))

    cluster.start()
    append_pages(cluster, "db", WalGenerator(3))
    cluster.run("database", "branch", "flush", "--from=db")
    cluster.run("database", "delete", "flush", "--force")
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Stores the backup.
    cluster.kill_all_nodes()
    for path in set(archive_directory.glob("*/0*")) - abandoned_paths:
        path.unlink()  # As if the disks were lost before the next upload.
    assert (
        "different histories" in recover_from_archive(cluster, expected_status=1)["db"]["warning"]
    )


@pytest.mark.parametrize(
    "has_store",
    [True, pytest.param(False, marks=open_bug("bug-archive-recovery-returns-abandoned-history"))],
)
def test_abandoned_history_is_not_recovered_without_a_warning(start_cluster, tmp_path, has_store):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    directories = [cluster.directory / name for name in ("data", "objects/metadata")]
    revert_cluster = save_directories(cluster, directories, tmp_path)
    append_pages(cluster, "db", WalGenerator(2), chunk_count=40)
    archive_directory = cluster.directory / "objects/databases/1/log"
    wait_until(lambda: list(archive_directory.glob("*/0*")), "the log is archived")
    revert_cluster()
    abandoned_paths = set(archive_directory.glob("*/0*"))

    cluster.start()
    wal = WalGenerator(3)
    with keep_database_backup(cluster):
        append_pages(cluster, "db", wal)
        epoch_directory = cluster.directory / "objects/databases/1/epochs"
        wait_until(lambda: list(epoch_directory.glob("0*")), "the leader has stored its epoch")
    if not has_store:  # As if the store were down from the revert until the loss of the disks.
        shutil.rmtree(epoch_directory)
    for path in set(archive_directory.glob("*/0*")) - abandoned_paths:
        path.unlink()  # As if the disks were lost before the next upload.
    row = recover_from_archive(cluster)["db"]
    check_promise(
        row["warning"] or parse_lsn(row["archive_lsn"]) <= wal.end_lsn,
        f"archive_lsn={row['archive_lsn']} belongs to the abandoned history",
    )
    assert "abandoned" in row["warning"] and parse_lsn(row["archive_lsn"]) == 0


@open_bug("bug-recovery-adopts-abandoned-publication")
def test_publication_of_the_same_epoch_is_not_adopted(start_cluster, tmp_path):
    """Two new clusters stand for the histories after a snapshot with the leader's memory."""
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1")
    append_pages(cluster, "db", WalGenerator(2))
    cluster.run("database", "branch", "flush", "--from=db")
    pattern = "objects/databases/1/shards/*.pointer"
    wait_until(lambda: list(cluster.directory.glob(pattern)), "the shard has published")
    cluster.kill_all_nodes()
    abandoned_directory = (cluster.directory / "objects/databases/1/shards").rename(
        tmp_path / "old"
    )

    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=1")
    cluster.kill_node("shard-1", "shard-2")  # The present history publishes nothing.
    wal = WalGenerator(3)
    append_pages(cluster, "db", wal)
    pages, lsn = dict(wal.pages), wal.end_lsn
    append_pages(cluster, "db", wal, chunk_count=10)
    lose_etcd(cluster)
    directory = cluster.directory / "objects/databases/1/shards"
    shutil.copytree(abandoned_directory, directory, dirs_exist_ok=True)
    cluster.run("metadata", "recover")
    with open_client(cluster) as client:
        wrong_page_count = count_wrong_pages(client.open_database("db"), pages, lsn)
    check_promise(wrong_page_count == 0, f"wrong_page_count={wrong_page_count}")
