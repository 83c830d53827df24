"""A shard server restarts after a split, both during an outage of the object store."""

import time

from pagestore import PagestoreError

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import wait_for_promise

TIMEOUT_SECONDS = 20


def test_cached_pages_stay_readable(minio, monkeypatch, start_cluster, create_client):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        "--memory-mib=128",
        f"--object-store={minio.bucket_url}",
        # On a busy machine, the restart could exceed the default of 2 s.
        f"{FAST_RETENTION_OPTION},shard-failover-delay=30",
    )
    database = GeneratedDatabase(cluster, create_client(cluster, 6))
    database.move_shard("shard-1")
    database.append_pages()
    database.wait_for_flush()
    cluster.run("database", "set-retention", "db", "--retention=3600")
    database.check_pages()

    minio.begin_outage("kill")
    cluster.run("shard", "split", "db", "--shard=1", "--cut-hash=80000000")
    wait_until(
        lambda: cluster.read_metrics("shard-2")["pagestore_shard_open_replicas"] == 1,
        "the right child's new replica is open",
    )
    time.sleep(3)  # It catches up, and the next activity report says so.
    cluster.restart_node("shard-1")
    for _ in range(512):  # 64 MiB exceed the write buffer. The other 16 pages stay in the layer.
        database.append_pages(16)

    def is_readable():
        try:
            database.check_pages()
        except PagestoreError as error:
            print(error, [shard["replicas"] for shard in database.list_shards()])
            return False
        return True

    wait_for_promise(is_readable, "all pages are readable", TIMEOUT_SECONDS)
