"""A shard server that restarts before or during an outage of the log or of the object store."""

import contextlib
import subprocess
from pathlib import Path

import pytest
from pagestore import PagestoreError

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise

CLUSTER_OPTIONS = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"]


def check_pages_are_readable(database):
    try:
        database.check_pages()
    except PagestoreError as error:
        check_promise(False, f"a read at a replayed LSN fails: {error}")


def test_idle_shard_serves_pages_without_log_leader_controller_and_etcd(
    start_cluster, create_client
):
    cluster = start_cluster(*CLUSTER_OPTIONS, "--shard-server-options=idle-timeout=1")
    database = GeneratedDatabase(cluster, create_client(cluster, 20), retention_seconds=3600)
    database.append_pages()
    database.check_pages()
    wait_until(lambda: cluster.sum_metric("pagestore_shard_closed_replicas"), "the shard closes")
    cluster.restart_node("shard-1")
    cluster.run("node", "wait", "shard-1")
    wait_until(lambda: cluster.sum_metric("pagestore_shard_closed_replicas"), "the shard attaches")
    leader_name = cluster.show_database("db")["log"]["leader"]
    cluster.kill_node("controller-1", "etcd-1", leader_name)
    check_pages_are_readable(database)


@pytest.mark.parametrize("outage_kind", ["kill", "pause"])
def test_server_that_returns_after_failover_serves_cached_layers(
    minio, start_small_cluster, create_client, outage_kind
):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
    database = GeneratedDatabase(cluster, create_client(cluster, 20))
    database.move_shard("shard-1")
    database.append_pages()
    database.wait_for_flush()
    minio.begin_outage(outage_kind)
    cluster.kill_node("shard-1")
    wait_until(lambda: database.list_shards()[0]["server"] == "shard-2", "the shard fails over")
    cluster.start_node("shard-1")
    check_pages_are_readable(database)


def test_restart_with_nonexistent_bucket_exits(minio, start_small_cluster):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, shard_server_count=1, environment=CREDENTIALS)
    cluster.run("node", "wait", "shard-1")
    command_line = Path(f"/proc/{cluster.get_node('shard-1').pid}/cmdline").read_text()
    assert minio.bucket_url in command_line
    cluster.kill_node("shard-1")
    command_line = command_line.replace(minio.bucket_url, f"{minio.bucket_url}-misspelled")
    with subprocess.Popen(command_line.split("\0")[:-1], env=cluster.environment) as process:
        try:
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(8)
            check_promise(process.returncode, f"the node has returncode={process.returncode}")
        finally:
            process.kill()
