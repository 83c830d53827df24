"""Reads continue in an outage of etcd of any length."""

import pytest
from pagestore import PagestoreError

from tests.faults.test_degradation_during_ingest import CLUSTER_OPTIONS, create_database_on_disk
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize("has_outage", [False, True], ids=["control", "outage"])
def test_acknowledged_lsn_is_readable(disks, start_cluster, create_client, has_outage):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    database = create_database_on_disk(
        cluster, create_client(cluster), disks.mount_ext4("cache", 100)
    )
    for _ in range(12):
        database.append_pages(256)
    wait_until(lambda: list(cluster.directory.glob("objects/**/*.manifest")), "the first flush")
    if has_outage:
        cluster.kill_node("etcd-1")
    for _ in range(44):  # 88 MiB exceed 45% of the disk and the write buffer.
        database.append_pages(256)
    database.wait_until_readable()


def test_worker_without_an_upload_ingests_through_the_outage(disks, start_cluster, create_client):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=128")
    database = create_database_on_disk(
        cluster, create_client(cluster), disks.mount_ext4("cache", 100)
    )
    database.append_pages()
    database.check_pages()
    cluster.kill_node("etcd-1")
    for _ in range(44):
        database.append_pages(256)
    try:
        database.check_pages()
    except PagestoreError as error:
        check_promise(False, str(error))
