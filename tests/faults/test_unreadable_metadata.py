"""The object store itself fails the reads of a manifest or of a backup of the metadata."""

import contextlib

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.support.cluster import wait_until
from tests.support.stored_objects import flip_bit, run_scrub


@pytest.mark.parametrize("prefix", ["cluster", "databases/1"])
def test_backup_with_a_bad_sector_is_replaced(disks, start_cluster, prefix):
    store = disks.mount_faulty_file_system("objects")
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", f"--object-store={store.mount_point}"
    )
    create_loaded_database(cluster, "db")

    def damage_and_scrub():
        """A scheduled backup can replace the object before the scrub reads it."""
        for path in store.mount_point.glob(f"metadata/{prefix}/0*"):
            with contextlib.suppress(FileNotFoundError):
                store.add_bad_sector(path)
        return run_scrub(cluster)["findings"]

    findings = wait_until(damage_and_scrub, "the scrub finds the damage")
    assert {finding["repaired_from"] for finding in findings} == {"etcd"}
    lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("database", "lease", "db", f"--lsn={lsn}", "--duration=86400")
    cluster.run("database", "create", "other", "--shards=1")
    cluster.run("database", "delete", "db", "--force")


def test_recovery_rebuilds_a_cluster_backup_that_fails_the_checksum_of_minio(
    minio, start_cluster, monkeypatch
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", f"--object-store={minio.bucket_url}"
    )
    wal = create_loaded_database(cluster, "db")
    cluster.kill_all_nodes()
    path = max(minio.bucket_directory.glob("metadata/cluster/" + "?" * 50 + "/xl.meta"))
    flip_bit(path, path.stat().st_size - 2)
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_manifest_that_fails_the_checksum_of_minio_is_repaired(
    minio, start_cluster, create_client, monkeypatch
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        *SMALL_CLUSTER, "--memory-mib=256", f"--object-store={minio.bucket_url}"
    )
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=86400)
    database.append_pages(4)
    database.check_pages()
    cluster.run("shard", "migrate", "db", "--shard=1")  # Causes a flush.
    wait_until(
        lambda: cluster.run_json("shard", "status", "db")["replicas"][0].get("stored_bytes"),
        "the shard publishes",
    )
    # MinIO stores the content of a small object at the end of its xl.meta.
    for path in minio.bucket_directory.glob("databases/1/shards/*.manifest/xl.meta"):
        flip_bit(path, path.stat().st_size - 20)

    report = run_scrub(cluster)
    assert report["findings"]
    assert report["unrepaired_count"] == 0
    # Throttling would lower the worker's read rate for all databases.
    assert cluster.sum_metric("pagestore_object_store_throttled_requests_total") == 0
    cluster.kill_node(database.list_shards()[0]["server"])
    database.check_pages()
