"""A log's leader alone lacks the object store, and more log arrives than its journal holds."""

import pytest

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.test_degraded_servers import block_object_store
from tests.support.log_servers import SIZE_OPTIONS, move_data_directory, wait_for_log_servers


@pytest.mark.parametrize("role", ["follower", "leader"])
def test_appends_continue_if_one_log_server_lacks_the_store(
    network, disks, minio, monkeypatch, start_cluster, create_client, role
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    cluster = start_cluster(*SIZE_OPTIONS, f"--object-store={minio.bucket_url}")
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "log-server"))
    for name in actions.list_node_names(cluster, "log-server"):
        move_data_directory(cluster, name, disks.mount_ext4(name, 160))
    wait_for_log_servers(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 10), retention_seconds=3600)
    log = cluster.show_database("db")["log"]
    name = next(name for name in log["members"] if (name == log["leader"]) == (role == "leader"))

    block_object_store(network, cluster, name, minio)

    for _ in range(64):  # 128 MiB exceed the journal's limit.
        database.append_pages(256)
