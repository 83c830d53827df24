"""The former primary of many shards returns during an outage of the object store."""

import contextlib
import re

from pagestore import PagestoreError

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


def publish_pages(cluster, create_client):
    """Retention then makes each shard rewrite its layer."""
    database, wal = create_client(cluster, 60).open_database("db"), WalGenerator()
    for block in range(256):
        wal.append_page_image(make_key(block))
    database.open_writer().append(wal.take_chunk())
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) >= wal.end_lsn,
        "all pages are in published layers",
    )
    return database, wal


def are_rewrites_published(cluster):
    """A server copies a manifest after its publication. The first one has sequence number 1."""
    paths = list(cluster.directory.glob("data/shard-1/*/cache-manifests/1-*"))
    contents = [path.read_bytes() for path in paths]
    return len(paths) == 24 and all(
        text and not re.search(rb"-0?1\.\w+\.manifest", text) for text in contents
    )


def test_returning_server_serves_cached_layers_of_all_shards(
    minio, start_small_cluster, create_client
):
    def list_primaries():
        return {shard["server"] for shard in cluster.show_database("db")["shards"]}

    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}",
        f"{FAST_RETENTION_OPTION},rebalance-moves=0",
        environment=CREDENTIALS,
    )
    cluster.run("database", "create", "db", "--shards=24", "--stripe-size=1", "--retention=0")
    cluster.kill_node("shard-2")
    wait_until(lambda: list_primaries() == {"shard-1"}, "shard-1 has all shards")
    database, wal = publish_pages(cluster, create_client)
    wait_until(lambda: are_rewrites_published(cluster), "each shard has published its rewrite")
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
    minio.begin_outage("kill")
    cluster.start_node("shard-2")
    cluster.kill_node("shard-1")
    wait_until(lambda: list_primaries() == {"shard-2"}, "all shards fail over")
    cluster.start_node("shard-1")
    database = create_client(cluster, 15).open_database("db")
    try:
        assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
    except PagestoreError as error:
        check_promise(False, f"a read fails with primaries={list_primaries()}: {error}")


class RewriteRefusingProxy(HttpProxy):
    """Accepts only the first manifest of each shard, as if an outage began before the next one."""

    def __init__(self, target_address):
        self.refused_paths = set()
        super().__init__(target_address)

    def forward_request(self, path, body, send):
        if body and path.endswith(".manifest") and not re.search(r"-0?1\.", path):
            self.refused_paths.add(path)
            return 403, b""
        return send(body)

    def handle_error(self, *_arguments):
        pass


def test_restart_in_an_outage_serves_layers_whose_rewrite_is_unpublished(
    minio, start_small_cluster, create_client
):
    with contextlib.closing(RewriteRefusingProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_small_cluster(
            f"--object-store=http://{proxy.address}/pages",
            FAST_RETENTION_OPTION,
            shard_server_count=1,
            environment=CREDENTIALS,
        )
        cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1", "--retention=0")
        _, wal = publish_pages(cluster, create_client)
        wait_until(lambda: proxy.refused_paths, "a shard has rewritten its layer")
        with contextlib.suppress(TimeoutError):
            wait_until(
                lambda: len(list(cluster.directory.glob("data/shard-1/*/cache/*-0.*.layer"))) < 2,
                "the server deletes its copy of a published layer",
                5,
            )
        minio.begin_outage("kill")
        cluster.kill_node("shard-1")
        cluster.start_node("shard-1")
        database = create_client(cluster, 5).open_database("db")
        try:
            assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
        except PagestoreError as error:
            check_promise(False, f"a read of a formerly cached page fails: {error}")
