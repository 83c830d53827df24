"""Requests that reach a wrong object store while the identity checks pass."""

import contextlib
import re
import shutil

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.faults.recovering import create_loaded_database
from tests.support.cluster import Cluster, wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise
from tests.support.stored_objects import list_objects, run_scrub


def test_older_copy_at_the_same_address_gets_no_layer(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS)
    store_directory = cluster.directory / "objects"
    cluster.stop()
    copy_directory = shutil.copytree(store_directory, cluster.directory / "copy")
    cluster.start()
    for name in ("first", "second"):
        create_loaded_database(cluster, name, "--stripe-size=4")
    cluster.run("shard", "split", "first", "--shard=1")  # Flushes the parent.
    wait_until(lambda: list_objects(cluster, "manifest"), "the server has uploaded a manifest")

    store_directory.rename(cluster.directory / "current")
    copy_directory.rename(store_directory)
    cluster.start_command("shard", "split", "second", "--shard=1")
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: list_objects(cluster, "layer"), "the server uploads a layer", 20)
    check_promise(not list_objects(cluster, "layer"), "the older copy has received a layer")


class ReadDivertingProxy(HttpProxy):
    """As a balancer of single requests: it answers reads of layers as an empty server would."""

    is_faulty = False

    def forward_request(self, path, body, send):
        if self.is_faulty and not body and path.endswith(".layer"):
            return 404, b"<Error><Code>NoSuchKey</Code></Error>"
        return send(body)


def test_diverted_read_is_not_taken_for_a_lost_object(minio, tmp_path):
    with (
        contextlib.closing(ReadDivertingProxy(minio.bucket_url.split("/")[2])) as proxy,
        Cluster(tmp_path / "cluster") as cluster,
    ):
        cluster.environment |= CREDENTIALS
        cluster.start(*SIZE_OPTIONS, f"--object-store=http://{proxy.address}/pages")
        create_loaded_database(cluster, "db", "--stripe-size=4")
        lsn = cluster.run_json("shard", "split", "db", "--shard=1")["cutover_lsn"]

        def is_published():
            replicas = cluster.run_json("shard", "status", "db")["replicas"]
            return any(replica["published_lsn"] == lsn for replica in replicas)

        wait_until(is_published, "a layer is published")
        proxy.is_faulty = True
        report = cluster.run("--json", "scrub", check=False).stdout.decode()
        check_promise("stored_layer" not in report, f"intact layers are reported as lost: {report}")


class ListingDivertingProxy(HttpProxy):
    """Answers every other listing of the cluster's backups as an empty server would."""

    is_faulty = False
    listing_count = 0

    def forward_request(self, path, body, send):
        if self.is_faulty and path.endswith("prefix=metadata%2Fcluster%2F"):
            self.listing_count += 1
            if self.listing_count % 2:
                return 200, b"<ListBucketResult></ListBucketResult>"
        return send(body)


def test_diverted_listing_is_not_taken_for_a_lost_object(minio, tmp_path):
    with (
        contextlib.closing(ListingDivertingProxy(minio.bucket_url.split("/")[2])) as proxy,
        Cluster(tmp_path / "cluster") as cluster,
    ):
        cluster.environment |= CREDENTIALS
        cluster.start(*SIZE_OPTIONS, f"--object-store=http://{proxy.address}/pages")
        cluster.run("database", "create", "db", "--shards=1")
        proxy.is_faulty = True
        for _ in range(2):
            assert b"metadata/cluster" not in cluster.run("--json", "scrub").stdout
        assert proxy.listing_count


class PartialListingProxy(HttpProxy):
    """Lists the archive as a server would that has received all its uploads except the first."""

    is_faulty = False

    def forward_request(self, path, body, send):
        status, content = send(body)
        if self.is_faulty and path.endswith("prefix=databases%2F1%2Flog%2F"):
            first_key = re.escape(re.search(rb"<Key>[^<~]*", content)[0])
            content = re.sub(rb"<Contents>" + first_key + rb".*?</Contents>", b"", content)
        return status, content


def test_diverted_nonempty_listing_is_not_taken_for_a_lost_object(
    minio, start_small_cluster, create_client
):
    def append_and_count_objects():
        database.append_pages(256)
        paths = minio.bucket_directory.glob("databases/1/log/*/*")
        return sum("~" not in path.name for path in paths)  # Receipts have a tilde.

    with contextlib.closing(PartialListingProxy(minio.bucket_url.split("/")[2])) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, shard_server_count=1, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster, 60), retention_seconds=3600)
        wait_until(lambda: append_and_count_objects() >= 3, "the archive has three objects")
        assert run_scrub(cluster)["findings"] == []
        proxy.is_faulty = True
        findings = run_scrub(cluster)["findings"]
        check_promise(not findings, f"an intact archive object is reported as lost: {findings}")
