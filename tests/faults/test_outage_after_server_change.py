"""Outages that begin before a started or promoted shard server has its whole state."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest
from pagestore import PagestoreError

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.faults.test_degradation_during_ingest import create_database_on_disk
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.wal_generator import make_key

READ_TIMEOUT_SECONDS = 10


def check_page_is_readable(reader, lsn):
    try:
        reader.get_page(make_key(0), lsn)
    except PagestoreError as error:
        check_promise(False, f"the read at lsn={lsn} fails: {error}")


def test_server_with_an_unrecorded_start_ingests_without_etcd(disks, start_cluster, create_client):
    cluster = start_cluster(
        "--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=128"
    )
    database = create_database_on_disk(
        cluster, create_client(cluster), disks.mount_ext4("cache", 100)
    )
    database.append_pages()
    reader = create_client(cluster, READ_TIMEOUT_SECONDS).open_database(database.name)
    cluster.pause_node("controller-1")  # Extends the interval until it records the start.
    cluster.restart_node("shard-1")
    database.wait_until_readable()
    cluster.kill_node("etcd-1")
    cluster.resume_node("controller-1")
    for _ in range(44):  # 88 MiB exceed 45% of the disk and the write buffer.
        database.append_pages(256)
    check_page_is_readable(reader, reader.get_commit_lsn())


class OutageProxy(HttpProxy):
    is_down = False

    def forward_request(self, _path, body, send):
        if not self.is_down:
            return send(body)
        return 503, b"<Error><Code>ServiceUnavailable</Code></Error>"


def test_shard_with_an_unchecked_claim_ingests_without_etcd(
    disks, minio, start_cluster, create_client, monkeypatch
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    with contextlib.closing(OutageProxy(minio.address)) as proxy:
        sizes = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=128"]
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_cluster(*sizes, location, FAST_RETENTION_OPTION)
        client = create_client(cluster)
        database = create_database_on_disk(cluster, client, disks.mount_ext4("cache", 100))
        other = GeneratedDatabase(cluster, client, "other")
        other.append_pages()
        other.wait_for_flush()  # The server's start is then confirmed.
        reader = create_client(cluster, 60).open_database(database.name)
        proxy.is_down = True
        metric_name = "pagestore_storage_publications_total"
        publication_count = cluster.sum_metric(metric_name)
        database.append_pages(256)
        wait_until(lambda: cluster.sum_metric(metric_name) > publication_count, "a term is claimed")
        # The cluster's backup becomes later than the worker's last read of etcd.
        cluster.pause_node("shard-1")
        proxy.is_down = False
        cluster.run("database", "set-retention", "other", "--retention=3600")
        cluster.kill_node("etcd-1")
        cluster.resume_node("shard-1")
        for _ in range(44):
            database.append_pages(256)
        check_page_is_readable(reader, reader.get_commit_lsn())


class LayerRefusingProxy(HttpProxy):
    """With is_faulty, begins an outage at the first download of a layer."""

    is_faulty = False
    has_refused_layer = False

    def forward_request(self, path, body, send):
        if self.is_faulty and not body and path.endswith(".layer"):
            self.has_refused_layer = True
        if self.has_refused_layer:
            return 503, b"<Error><Code>ServiceUnavailable</Code></Error>"
        return send(body)


def check_shard_fails_back_once(cluster, reader, lsn):
    """Both servers have only the manifest."""

    def count_failbacks():
        paths = cluster.directory.rglob("controller-*.log")
        return sum(path.read_text().count("shard_failing_back") for path in paths)

    wait_until(count_failbacks, "the shard fails back")
    with pytest.raises(PagestoreError):
        reader.get_page(make_key(0), lsn)
    assert count_failbacks() == 1


@pytest.mark.parametrize("keeps_layers", [True, False])
def test_shard_fails_back_from_a_primary_with_only_its_manifest(
    minio, start_small_cluster, create_client, keeps_layers
):
    with contextlib.closing(LayerRefusingProxy(minio.bucket_url.split("/")[2])) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster))
        database.move_shard("shard-1")
        database.append_pages()
        database.wait_for_flush()
        database.check_pages()
        reader = create_client(cluster, READ_TIMEOUT_SECONDS).open_database("db")
        lsn = reader.get_commit_lsn()
        cluster.kill_node("shard-1")
        if not keeps_layers:
            for path in cluster.directory.glob("data/shard-1/*/cache/*.layer"):
                path.unlink()
        proxy.is_faulty = True
        wait_until(lambda: database.list_shards()[0]["server"] == "shard-2", "the shard fails over")
        with ThreadPoolExecutor() as executor:
            read = executor.submit(check_page_is_readable, reader, lsn)
            wait_until(lambda: proxy.has_refused_layer or read.done(), "shard-2 has the manifest")
            cluster.start_node("shard-1")
        if not keeps_layers:
            check_shard_fails_back_once(cluster, reader, lsn)
        proxy.is_faulty = proxy.has_refused_layer = False
        if keeps_layers:
            read.result()
        database.check_pages()


def test_shard_fails_back_from_a_primary_with_a_part_of_its_layers(
    minio, start_small_cluster, create_client
):
    with contextlib.closing(LayerRefusingProxy(minio.bucket_url.split("/")[2])) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster, 60))
        database.move_shard("shard-1")
        database.append_pages(256)
        database.wait_for_flush()
        reader = create_client(cluster).open_database("db")
        cluster.kill_node("shard-1")
        wait_until(lambda: database.list_shards()[0]["server"] == "shard-2", "the shard fails over")
        check_page_is_readable(reader, reader.get_commit_lsn())
        proxy.has_refused_layer = True
        cluster.start_node("shard-1")
        database.check_pages()
        proxy.has_refused_layer = False


def test_shard_with_an_empty_tail_serves_no_page_with_a_restarted_log_minority(
    start_small_cluster, create_client
):
    cluster = start_small_cluster(FAST_RETENTION_OPTION, shard_server_count=1)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    database.wait_for_flush()
    reader = create_client(cluster, READ_TIMEOUT_SECONDS).open_database("db")
    lsn = reader.get_commit_lsn()
    leader_name = cluster.show_database("db")["log"]["leader"]
    cluster.kill_node("shard-1", "log-1", "log-2", "log-3")
    for name in (leader_name, "shard-1"):
        cluster.start_node(name)
    with pytest.raises(PagestoreError, match="has no read lease"):
        reader.get_page(make_key(0), lsn)
    cluster.start()
    check_page_is_readable(reader, lsn)


def test_shard_stays_with_a_primary_whose_cached_blocks_another_server_lacks(
    minio, start_small_cluster, create_client
):
    with contextlib.closing(OutageProxy(minio.address)) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
        client = create_client(cluster, 60)
        databases = [GeneratedDatabase(cluster, client, name) for name in ("sparse", "complete")]
        for database in databases:
            database.move_shard("shard-1")
            database.append_pages(256)
            database.wait_for_flush()
        reader = client.open_database("sparse")
        lsn = reader.get_commit_lsn()
        cluster.kill_node("shard-1")
        # Like a file of which only the last blocks were fetched.
        for path in cluster.directory.glob("data/shard-1/*/cache/databases+1+*.layer"):
            content = path.read_bytes()
            with path.open("wb") as file:
                file.seek(len(content) * 3 // 4)
                file.write(content[file.tell() :])
        for database in databases:
            wait_until(
                lambda database=database: database.list_shards()[0]["server"] == "shard-2",
                "the shard fails over",
            )
            check_page_is_readable(client.open_database(database.name), lsn)
        proxy.is_down = True
        cluster.start_node("shard-1")
        with pytest.raises(PagestoreError):
            create_client(cluster, 3).open_database("sparse").get_page(make_key(128), lsn)
        databases[1].check_pages()  # The controller has then compared the caches of both.
        assert databases[0].list_shards()[0]["server"] == "shard-2"
        check_page_is_readable(reader, lsn)
        proxy.is_down = False
