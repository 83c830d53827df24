"""A name resolves only to its present database, whichever node a new client reaches."""

import zlib

import pytest

from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator, make_key

KEY = make_key(0)


@pytest.fixture
def create_database(create_client):
    def create(cluster, seed, server_name):
        """Returns the acknowledged LSN, which is the same for every seed, and the page."""
        cluster.run("database", "create", "db", "--shards=1")
        cluster.run("shard", "migrate", "db", "--shard=1", f"--to={server_name}")
        generator = WalGenerator(seed)
        database = create_client(cluster).open_database("db")
        lsn = database.open_writer().append(generator.make_chunk(block_count=1))
        assert database.get_page(KEY, lsn).content == generator.pages[KEY]
        return lsn, generator.pages[KEY]

    return create


def check_new_clients(cluster, create_client, lsn, expected_page):
    assert create_client(cluster).open_database("db").get_page(KEY, lsn).content == expected_page
    with SdkDriver(cluster, "db") as driver:
        assert driver.run_command(f"get_pages {lsn} 0") == [zlib.adler32(expected_page)]
    options = ["--relation=1663/5/16384", "--block=0"]
    assert cluster.run("page", "get", "db", *options).stdout == expected_page


def assert_name_is_refused(cluster):
    result = cluster.run("page", "get", "db", "--relation=1663/5/16384", "--block=0", check=False)
    assert result.returncode != 0 and not result.stdout
    assert b"cannot confirm that database 'db'" in result.stderr


def test_cut_off_shard_server(network, start_cluster, create_client, create_database):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    network.tag_nodes(cluster)
    create_database(cluster, 1, "shard-1")
    network.isolate_node(cluster, "shard-1")
    cluster.run("database", "delete", "db", "--force")
    lsn, expected_page = create_database(cluster, 2, "shard-2")
    cluster.pause_node("controller-1")
    check_new_clients(cluster, create_client, lsn, expected_page)


def test_removed_shard_server(start_cluster, create_client, create_database):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    create_database(cluster, 1, "shard-1")
    cluster.pause_node("shard-1")
    wait_until(
        lambda: cluster.run("node", "remove", "shard-1", check=False).returncode == 0,
        "shard-1 has no replica and is removed",
    )
    cluster.resume_node("shard-1")
    cluster.run("database", "delete", "db", "--force")
    lsn, expected_page = create_database(cluster, 2, "shard-2")
    database_id = cluster.show_database("db")["id"]
    assert cluster.run("database", "show", "db", "--database-id=1", check=False).returncode == 1
    cluster.kill_node("controller-1")
    check_new_clients(cluster, create_client, lsn, expected_page)
    cluster.kill_node("etcd-1")
    assert_name_is_refused(cluster)
    database = create_client(cluster).open_database("db", database_id)
    assert database.get_page(KEY, lsn).content == expected_page
    cluster.start_node("etcd-1")
    check_new_clients(cluster, create_client, lsn, expected_page)


def test_lost_log_servers_do_not_confirm_a_reused_name(
    start_cluster, create_client, create_database
):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    create_database(cluster, 1, "shard-1")
    cluster.start("--log-servers=6")
    former_names = ["log-1", "log-2", "log-3", "shard-1"]
    cluster.pause_node(*former_names)
    cluster.restart_node("controller-1")  # Its former connections would deliver the deletion.
    for name in former_names:
        wait_until(
            lambda name=name: (
                cluster.run("node", "mark-lost", "--force", name, check=False).returncode == 0
            ),
            f"{name} is down and marked as lost",
        )
    cluster.run("database", "delete", "db", "--force")
    lsn, expected_page = create_database(cluster, 2, "shard-2")

    cluster.kill_node("etcd-1", "controller-1", "shard-2")
    cluster.resume_node(*former_names)
    assert_name_is_refused(cluster)
    cluster.kill_node(*former_names)
    for name in ("etcd-1", "controller-1", "shard-2"):
        cluster.start_node(name)
    check_new_clients(cluster, create_client, lsn, expected_page)
