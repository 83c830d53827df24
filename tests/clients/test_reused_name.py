"""A name resolves only to its present database, whichever node a new client reaches."""

import subprocess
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
    for name in ("controller-1", "etcd-1"):
        cluster.kill_node(name)
        check_new_clients(cluster, create_client, lsn, expected_page)


def test_name_is_reserved_while_the_deleted_log_can_have_a_quorum(
    start_cluster, create_client, create_database
):
    cluster = start_cluster("--controllers=1", "--log-servers=5", "--shard-servers=1")
    create_database(cluster, 1, "shard-1")
    members = create_client(cluster).open_database("db").get_route().log.members
    names = [member.location.node_name for member in members[:2]]
    cluster.pause_node(*names)
    cluster.run("database", "delete", "db", "--force")
    cluster.restart_node("controller-1")
    cluster.run("database", "create", "other", "--shards=1")
    creation = cluster.start_command("database", "create", "db", "--shards=1")
    with pytest.raises(subprocess.TimeoutExpired):
        creation.wait(3)
    cluster.resume_node(names[0])
    assert creation.wait(120) == 0
