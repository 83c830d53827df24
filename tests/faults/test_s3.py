"""A cluster under load on a real S3 server."""

import contextlib
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.faults import actions
from tests.faults.http_proxies import DamagingUploadProxy, DelayingProxy
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_outage_stops_no_append_and_loses_nothing(minio, start_small_cluster, start_checker, fault):
    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}",
        "--controller-options=collection-interval=1",
        environment=CREDENTIALS,
    )
    checker = start_checker(cluster, flush_interval_ms=200, retention_seconds=3)
    actions.split_first_shard(checker)
    wait_until(lambda: minio.find_paths("**/*.layer"), "a layer is in the bucket")

    minio.begin_outage(fault)
    split = actions.start_split(checker, actions.list_shards(checker, "active")[0])
    checker.wait_for_increase(600, "acknowledged_count", "client_answer_count")
    actions.erase_shard_caches(cluster)
    checker.wait_for_appends()
    minio.end_outage(fault)

    actions.finish_split(split)
    checker.wait_for_progress()
    wait_until(
        lambda: actions.sum_metric(cluster, "storage_collected_objects_total"),
        "an object is collected",
    )
    actions.erase_shard_caches(cluster)
    assert checker.assert_promises_kept()["split_count"] == 2
    assert actions.sum_metric(cluster, "storage_fetched_bytes_total") > 0


def test_upload_that_is_damaged_in_transit_is_repeated(minio, start_small_cluster, start_checker):
    with contextlib.closing(DamagingUploadProxy(urlsplit(minio.bucket_url).netloc)) as proxy:
        location = f"--object-store=http://{proxy.address}/pages"
        cluster = start_small_cluster(location, environment=CREDENTIALS)
        checker = start_checker(cluster, flush_interval_ms=200)
        wait_until(
            lambda: {".layer", ".manifest"} <= {Path(p).suffix for p in [*proxy.damaged_statuses]},
            "a layer and a manifest are uploaded",
        )
        assert set(proxy.damaged_statuses.values()) == {400}
        actions.erase_shard_caches(cluster)
        checker.assert_promises_kept()


def test_nodes_restart_and_serve_during_an_outage(minio, start_small_cluster, start_checker):
    cluster = start_small_cluster(f"--object-store={minio.bucket_url}", environment=CREDENTIALS)
    checker = start_checker(cluster)
    minio.begin_outage("pause")
    names = [
        node.name for node in cluster.list_nodes() if node.role in ("controller", "log-server")
    ]
    cluster.kill_node(*names)
    cluster.start()
    checker.wait_for_appends()
    minio.end_outage("pause")
    checker.assert_promises_kept()


def test_moved_child_reads_no_layer_from_slow_object_store(minio, start_small_cluster):
    with contextlib.closing(DelayingProxy(urlsplit(minio.bucket_url).netloc, 0.03)) as proxy:
        cluster = start_small_cluster(
            f"--object-store=http://{proxy.address}/pages",
            "--controller-options=warm-replica-reads=0",
            "--shard-server-options=direct-io",
            environment=CREDENTIALS,
        )
        workload = REPOSITORY_DIRECTORY / "bench/workloads/whole_log_moved_child.toml"
        report = cluster.run_json("bench", f"--workload={workload}", "--scale=0.01", "--duration=6")
        assert (report["completed_splits"], report["failed_reads"]) == (1, 0)

        def list_child_servers():
            return {shard["server"] for shard in cluster.show_database("whole")["shards"][-2:]}

        wait_until(lambda: len(list_child_servers()) == 2, "the right child has moved")
        assert actions.sum_metric(cluster, "storage_peer_fetched_bytes_total") > 0
        assert [path for path in proxy.read_paths if path.endswith(".layer")] == []
