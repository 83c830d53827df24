"""The first read of an imported database needs neither the control page nor the log's leader."""

import pytest
from pagestore import Relation

from tests.faults import actions
from tests.support.postgres import PostgresServer, create_scratch_directory
from tests.support.wal_generator import make_key

CONTROL_KEY = make_key(0, Relation(0, 1, 1))
PG_PROC_KEYS = [make_key(block, Relation(1663, 5, 1255)) for block in range(32)]


@pytest.mark.parametrize("log_role", ["follower", "leader"])
def test_shard_serves_after_the_loss_of_one_machine(start_cluster, create_client, log_role):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    actions.wait_until_servers_are_up(cluster)
    with (
        create_scratch_directory() as directory,
        PostgresServer.initialize(directory / "source", {}) as source,
    ):
        source.start()
        options = [f"--source={source.conninfo}", "--shards=2", "--stripe-size=1"]
        cluster.run("database", "create", "db", *options)
        source.mark_lsn()
        cluster.run("wal", "append", "db", *source.get_wal_options())
    database = create_client(cluster).open_database("db")
    lsn, shard_map = database.get_commit_lsn(), database.get_route().map
    server_names = {shard["id"]: shard["server"] for shard in cluster.show_database("db")["shards"]}
    control_server_name = server_names.pop(shard_map.find_owner(CONTROL_KEY, lsn).id)
    [(shard_id, server_name)] = server_names.items()
    assert server_name != control_server_name
    key = next(key for key in PG_PROC_KEYS if shard_map.find_owner(key, lsn).id == shard_id)
    cluster.stop()
    cluster.start()
    actions.wait_until_servers_are_up(cluster)
    cluster.run("shard", "status", "db")
    database = create_client(cluster, 10).open_database("db")
    log_name = cluster.show_database("db")["log"]["leader"]
    if log_role == "follower":
        log_name = min({"log-1", "log-2"} - {log_name})

    cluster.kill_node("controller-1", control_server_name, log_name)

    assert database.get_page(key, lsn).is_present
