"""Outdated or foreign responses that are equal to correct ones in another history."""

import contextlib

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_outages import wait_for_idle_flush
from tests.faults.test_undetected_wrong_store import PartialListingProxy
from tests.support.cluster import wait_until
from tests.support.log_servers import wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import run_scrub

__all__ = ["create_database", "source"]


class ReceiptRefusingProxy(PartialListingProxy):
    """Also refuses the receipts of the archive's listings, as a full server would."""

    def forward_request(self, path, body, send):
        if self.is_faulty and "/databases/1/log/--" in path:
            return 507, b"<Error><Code>XMinioStorageFull</Code></Error>"
        return super().forward_request(path, body, send)


@open_bug("bug-upload-to-foreign-s3-server", is_race=True)
def test_diverted_listing_without_a_receipt_is_not_taken_for_a_lost_object(
    minio, start_small_cluster, create_client
):
    def append_and_count_objects():
        database.append_pages(256)
        paths = minio.bucket_directory.glob("databases/1/log/*/*")
        return sum("~" not in path.name for path in paths)  # Receipts have a tilde.

    with contextlib.closing(ReceiptRefusingProxy(minio.bucket_url.split("/")[2])) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, shard_server_count=1, environment=CREDENTIALS)
        database = GeneratedDatabase(cluster, create_client(cluster, 60), retention_seconds=3600)
        wait_until(lambda: append_and_count_objects() >= 3, "the archive has three objects")
        assert run_scrub(cluster)["findings"] == []
        proxy.is_faulty = True
        findings = run_scrub(cluster)["findings"]
        check_promise(not findings, f"an intact archive object is reported as lost: {findings}")


@open_bug("bug-rolled-back-leader-reports-empty-tail", is_race=True)
def test_failure_survives_a_restart_with_only_a_lagging_log_replica(network, create_database):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", "--shard-server-options=idle-timeout=1"
    )
    cluster, log_names = database.cluster, {"log-1", "log-2", "log-3"}
    network.tag_nodes(cluster, *log_names)
    wait_for_log_servers(cluster)
    lsn = database.append_altered_record()
    wait_for_idle_flush(cluster, lsn)
    follower_name = min(log_names - {cluster.show_database("db")["log"]["leader"]})
    majority_names = log_names - {follower_name}
    for name in majority_names:
        network.block_connections(cluster, name, follower_name)
        network.block_connections(cluster, follower_name, name)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    cluster.kill_node("shard-1", *majority_names)
    moved_directory.rename(store_directory)
    cluster.start_node("shard-1")
    check_promise(database.read_page_state(lsn) != "altered", "the failed page is served again")
