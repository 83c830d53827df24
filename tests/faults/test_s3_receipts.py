"""A listing needs its receipt, except in the deletion that frees a full S3 store."""

import base64
import contextlib
import os
import re

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.http_proxies import HttpProxy
from tests.faults.minio import CREDENTIALS
from tests.faults.test_undetected_wrong_store import PartialListingProxy
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import run_scrub


class ReceiptRefusingProxy(PartialListingProxy):
    """Also refuses the receipts of the archive's listings."""

    status = 0

    def forward_request(self, path, body, send):
        if self.is_faulty and "/databases/1/log/--" in path:
            return self.status, b"<Error><Code>Refused</Code></Error>"
        return super().forward_request(path, body, send)


def start_archived_cluster(minio, start_small_cluster, create_client, proxy):
    def append_and_count_objects():
        database.append_pages(256)
        paths = minio.bucket_directory.glob("databases/1/log/*/*")
        return sum("~" not in path.name for path in paths)  # Receipts have a tilde.

    location = f"--object-store=http://{proxy.address}/pages"
    cluster = start_small_cluster(location, shard_server_count=1, environment=CREDENTIALS)
    database = GeneratedDatabase(cluster, create_client(cluster, 60), retention_seconds=3600)
    wait_until(lambda: append_and_count_objects() >= 3, "the archive has three objects")
    assert run_scrub(cluster)["findings"] == []
    return cluster


@pytest.mark.parametrize("status", [500, 507])
def test_diverted_listing_without_a_receipt_is_not_taken_for_a_lost_object(
    minio, start_small_cluster, create_client, status
):
    with contextlib.closing(ReceiptRefusingProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_archived_cluster(minio, start_small_cluster, create_client, proxy)
        proxy.status, proxy.is_faulty = status, True
        report = run_scrub(cluster)
        assert report["findings"] == []
        assert "cannot confirm a listing" in str(report)


class ForeignTokenProxy(HttpProxy):
    """Answers the first page of the archive's listings as a store with only delete markers would.

    Its continuation token follows the first object, and the cluster's store accepts it.
    """

    is_faulty = False

    def forward_request(self, path, body, send):
        status, content = send(body)
        is_first_page = path.endswith("?list-type=2&prefix=databases%2F1%2Flog%2F")
        if self.is_faulty and is_first_page:
            token = base64.b64encode(re.search(rb"<Key>([^<~]*)</Key>", content)[1])
            content = (
                b"<ListBucketResult><IsTruncated>true</IsTruncated>"
                b"<NextContinuationToken>%s</NextContinuationToken></ListBucketResult>" % token
            )
        return status, content


@open_bug("bug-upload-to-foreign-s3-server")
def test_foreign_page_with_an_accepted_token_is_not_believed(
    minio, start_small_cluster, create_client
):
    with contextlib.closing(ForeignTokenProxy(minio.bucket_url.split("/")[2])) as proxy:
        cluster = start_archived_cluster(minio, start_small_cluster, create_client, proxy)
        proxy.is_faulty = True
        findings = run_scrub(cluster)["findings"]
        check_promise(not findings, f"an intact archive object is reported as lost: {findings}")


class FullStoreProxy(HttpProxy):
    """Refuses every write while is_full() is true."""

    def is_full(self):
        return False

    def forward_request(self, _path, body, send):
        if send.__self__.command == "PUT" and self.is_full():
            return 507, b"<Error><Code>XMinioStorageFull</Code></Error>"
        return send(body)


@pytest.mark.parametrize("restarts", [False, True])
def test_deletion_frees_a_full_s3_store(minio, start_small_cluster, create_client, restarts):
    def has_object():  # The empty receipt of an interrupted upload takes no space.
        paths = os.walk(minio.bucket_directory / "databases/1")
        return any("xl.meta" in names and "~" not in path for path, _, names in paths)

    with contextlib.closing(FullStoreProxy(minio.bucket_url.split("/")[2])) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, shard_server_count=1, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster, 60), retention_seconds=3600)
        database.append_pages(256)
        wait_until(has_object, "the database has an object")
        proxy.is_full = has_object
        if restarts:
            cluster.kill_all_nodes()
            cluster.start()
        cluster.verify_database("db")
        cluster.run("database", "delete", "db", "--force")
        wait_until(lambda: not has_object(), "the objects are removed")
        cluster.run("database", "create", "db", "--shards=1")
