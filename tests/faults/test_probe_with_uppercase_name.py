"""A shard server recovers from a brief outage of the object store, whatever its name is."""

import contextlib

import pytest

from tests.faults.generated_database import FAST_RETENTION_OPTION, GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize(
    "server_name", ["shard-a", pytest.param("shard-A")], ids=["control", "uppercase"]
)
def test_server_recovers_after_a_store_outage(start_cluster, create_client, server_name):
    sizes = ["--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(*sizes, FAST_RETENTION_OPTION)
    cluster.start_extra_node(cluster.get_node("shard-1"), server_name)
    database = GeneratedDatabase(cluster, create_client(cluster))

    def has_shard():
        return database.list_shards()[0]["replicas"] == [server_name]

    def try_migration():
        cluster.run("shard", "migrate", "db", "--shard=1", f"--to={server_name}", check=False)
        return has_shard()

    def has_logged(event):
        return event in (cluster.directory / f"logs/{server_name}.extra").read_text()

    wait_until(try_migration, f"server_name={server_name} has the shard")
    store_directory = cluster.directory / "objects"
    moved_directory = store_directory.rename(cluster.directory / "moved")
    for _ in range(32):  # 64 MiB exceed the write buffer.
        if not has_logged("dependency_probe_failed"):
            database.append_pages(256)
    wait_until(lambda: has_logged("dependency_probe_failed"), "the server has noticed the outage")
    moved_directory.rename(store_directory)
    database.wait_for_flush()
    database.check_pages()

    wait_until(
        lambda: has_logged("dependency_probe_recovered") or not has_shard(),
        "the server has recovered or lost its shard",
    )
    with contextlib.suppress(TimeoutError):
        wait_until(lambda: has_logged("dependency_probe_recovered"), "the server has recovered", 10)
    check_promise(
        has_logged("dependency_probe_recovered"),
        f"server_name={server_name} has lost its shard, and is still degraded",
    )
