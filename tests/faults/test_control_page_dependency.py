"""The shards of an imported database serve reads without the shard of its control page."""

import time

import pytest
from pagestore import Relation

from tests.faults import actions
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory
from tests.support.wal_generator import make_key

CONTROL_KEY = make_key(0, Relation(0, 1, 1))
PG_PROC_KEYS = [make_key(block, Relation(1663, 5, 1255)) for block in range(32)]


@pytest.mark.parametrize("fault", ["broken_link", "server_and_controller_down"])
@pytest.mark.parametrize("is_reopened", [False, True])
def test_shard_serves_without_control_page_shard(
    network, start_cluster, create_client, fault, is_reopened
):
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=3",
        "--workers=1",
        "--shard-server-options=idle-timeout=1",
    )
    network.tag_nodes(cluster, *actions.list_node_names(cluster, "shard-server"))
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
    # Without this read, the shard server has never looked up the readable range.
    expected_page = database.get_page(key, lsn) if is_reopened else None
    database = create_client(cluster, 10).open_database("db")
    if is_reopened:
        wait_until(
            lambda: cluster.read_metrics(server_name)["pagestore_shard_open_replicas"] == 0,
            "the shard closes",
        )
        time.sleep(0.5)  # The next sweep packs the route.

    if fault == "broken_link":
        network.block_connections(cluster, server_name, control_server_name)
    else:
        cluster.kill_node("controller-1", control_server_name)

    page = database.get_page(key, lsn)
    assert page.is_present
    assert expected_page is None or page == expected_page
