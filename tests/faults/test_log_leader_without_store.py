"""A log's leader lacks the object store, which its followers and the controller reach."""

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.faults.minio import CREDENTIALS
from tests.faults.test_degraded_servers import block_object_store
from tests.support.cluster import wait_until
from tests.support.log_servers import move_data_directory, wait_for_log_servers


def start_s3_cluster(network, minio, start_small_cluster):
    location = f"--object-store={minio.bucket_url}"
    cluster = start_small_cluster(location, FAST_RETENTION_OPTION, environment=CREDENTIALS)
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "log-server"))
    return cluster


def test_archived_log_is_readable(network, disks, minio, start_small_cluster, create_client):
    cluster = start_s3_cluster(network, minio, start_small_cluster)
    for name in actions.list_node_names(cluster, "log-server"):
        move_data_directory(cluster, name, disks.mount_ext4(name, 160))
    wait_for_log_servers(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=3600)
    for _ in range(24):  # 48 MiB exceed the journals' target size.
        database.append_pages(256)
    route = cluster.show_database("db")
    block_object_store(network, cluster, route["log"]["leader"], minio)
    result = cluster.run("verify", "db", f"--lsn={route['commit_lsn']}", check=False)
    assert result.returncode == 0, result.stderr.decode()


def test_unreferenced_objects_are_collected(network, minio, start_small_cluster, create_client):
    cluster = start_s3_cluster(network, minio, start_small_cluster)
    wait_for_log_servers(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=0)
    database.append_pages()
    database.wait_for_flush()
    block_object_store(network, cluster, cluster.show_database("db")["log"]["leader"], minio)
    for _ in range(4):
        database.append_pages()
        database.wait_for_flush()
    assert wait_until(
        lambda: len(list(minio.bucket_directory.glob("databases/1/shards/*.manifest"))) == 1,
        "the replaced manifests are deleted",
    )


def test_log_is_released(network, minio, start_small_cluster, create_client):
    cluster = start_s3_cluster(network, minio, start_small_cluster)
    wait_for_log_servers(cluster)
    client = create_client(cluster)
    database = GeneratedDatabase(cluster, client, retention_seconds=3600)
    for _ in range(10):
        database.append_pages(256)
    wait_until(
        lambda: list(minio.bucket_directory.glob("databases/1/log/*/0*")), "the log is archived"
    )
    block_object_store(network, cluster, cluster.show_database("db")["log"]["leader"], minio)
    cluster.run("database", "set-retention", "db", "--retention=0")
    database.wait_for_flush()
    handle = client.open_database("db")
    wait_until(lambda: handle.get_log_status().first_index > 1, "the log is released")
