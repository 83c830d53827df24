"""A command that exits with 0 has had its effect, and a refused one has had none."""

import subprocess
import time

import pytest

from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator


@pytest.fixture
def cluster(start_cluster):
    sizes = ["--controllers=1", "--shard-servers=3", "--workers=1", "--memory-mib=256"]
    return start_cluster(*sizes, "--controller-options=suspicion-timeout=20")


def test_migration_reaches_its_target_or_fails(cluster):
    cluster.run("database", "create", "db", "--shards=1")
    command = ["shard", "migrate", "db", "--shard=1"]
    cluster.run(*command, "--to=shard-1")

    def get_replicas():
        return cluster.show_database("db")["shards"][0]["replicas"]

    cluster.pause_node("shard-2")  # Stands for the catch-up time of a large shard.
    cluster.start_command(*command, "--to=shard-2")
    wait_until(lambda: len(get_replicas()) == 2, "the first migration has started")
    migration = cluster.start_command(*command, "--to=shard-3")
    time.sleep(0.5)  # A request that arrives after the first migration succeeds.
    cluster.resume_node("shard-2")
    assert migration.wait() == 1 or get_replicas() == ["shard-3"]


def test_failed_write_of_the_result_gives_status_1(cluster, load_database):
    load_database(cluster)
    for command in (
        "page get db --relation=1663/5/16384 --block=0",
        "page get db --relation=1663/5/16384 --block=0 --json",
        "database show db --json",
        "token create --scope=monitor",
    ):
        for path, expected_status in (("/dev/null", 0), ("/dev/full", 1)):
            with open(path, "w") as output:
                arguments = [cluster.program, *command.split()]
                status = subprocess.call(arguments, env=cluster.environment, stdout=output)
            assert status == expected_status, command


def test_invalid_split_does_not_cancel_a_merge(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=3")
    client = create_client(cluster)
    database = client.open_database("db")
    database.open_writer().append(WalGenerator().make_chunk())
    server_names = [node.name for node in cluster.list_nodes("shard-server")]
    cluster.pause_node(*server_names)
    merge = cluster.start_command("shard", "merge", "db", "--shard=1", "--with=2")
    wait_until(lambda: len(database.get_log_status().map.shards) == 4, "the merge is staged")
    split = cluster.start_command("shard", "split", "db", "--shard=3", "--cut-hash=1")
    assert "does not divide" in split.communicate()[1]
    cluster.resume_node(*server_names)
    assert merge.wait() == 0, merge.communicate()


def test_stopped_server_counts_as_down_until_it_is_drained(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=1")
    cluster.run("database", "create", "db", "--shards=1")
    assert cluster.run_json("node", "drain", "log-1")["replica_count"] == 1
    cluster.kill_node("log-1", "log-2")
    name = 'pagestore_controller_servers{role="log-server",state="down"}'
    wait_until(lambda: cluster.read_metrics("controller-1")[name] == 2, "two servers are down", 30)
