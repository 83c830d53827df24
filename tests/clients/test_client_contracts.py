"""The libraries' failovers, error codes, deadlines and credentials, as docs/clients.md has them."""

import contextlib
import os
from pathlib import Path

import pytest
from pagestore import Client, Credentials, ErrorCode, PagestoreError, Relation

from tests.support.client_network import ClientNetwork
from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator, make_key
from tests.support.wire.connection import ConnectionPool
from tests.support.wire.messages import GetRoute

CLUSTER_OPTIONS = ["--controllers=1", "--shard-servers=2", "--workers=1"]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(*CLUSTER_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    return cluster


def get_error_code(function, *arguments):
    try:
        function(*arguments)
    except PagestoreError as error:
        return error.code
    return None


def test_python_read_leaves_replaced_server_that_it_can_reach(network, cluster, create_client):
    network.tag_nodes(cluster)
    for name in ("shard-1", "shard-2"):
        cluster.run("node", "wait", name)
    cluster.run("database", "create", "shop", "--shards=1")
    generator, key = WalGenerator(), make_key(0)
    database = create_client(cluster).open_database("shop")
    writer = create_client(cluster).open_database("shop").open_writer()
    database.get_page(key, writer.append(generator.make_chunk(block_count=1)))

    def get_primary_name():
        return (
            create_client(cluster).open_database("shop").get_route().shards[0].replicas[0].node_name
        )

    former_name = get_primary_name()
    network.isolate_node(cluster, former_name)
    wait_until(lambda: get_primary_name() != former_name, "the controller moves the shard")
    # The log's stream still reaches the former server until its TCP window is full.
    lsn = writer.append(generator.make_chunk(page_count=1000, block_count=1))
    create_client(cluster).open_database("shop").get_page(key, lsn)
    wait_until(
        lambda: get_error_code(database.get_page, key, lsn) != ErrorCode.TIMEOUT,
        "the client reads from the new server",
    )
    assert database.get_page(key, lsn).content == generator.pages[key]


def test_python_append_with_unknown_outcome_is_a_timeout(cluster, create_client):
    database = create_client(cluster, retry_seconds=12).open_database("db")
    writer, chunk = database.open_writer(), WalGenerator().make_chunk()
    names = {node.name for node in cluster.list_nodes("log-server")}
    follower_names = names - {database.get_route().log.leader_name}
    cluster.pause_node(*follower_names)
    code = get_error_code(writer.append, chunk)
    cluster.resume_node(*follower_names)
    assert code == ErrorCode.TIMEOUT
    assert get_error_code(writer.append, chunk) == ErrorCode.TIMEOUT


def test_parts_of_python_append_share_one_deadline(cluster, create_client):
    chunk = WalGenerator().make_chunk(6400)  # More than 50 parts.
    with ClientNetwork(cluster) as client_network:
        client = create_client(cluster, retry_seconds=5)
        writer = client_network.call_function(lambda: client.open_database("db").open_writer())
        client_network.set_round_trip(1.5)  # At most 16 parts are sent in each.
        code = client_network.call_function(get_error_code, writer.append, chunk)
    assert code == ErrorCode.TIMEOUT


def test_cpp_library_works_in_forked_child(cluster):
    with SdkDriver(cluster, "db", retry_seconds=15) as driver:
        expected_result = driver.run_command("get_commit_lsn")
        assert driver.run_command("fork") == expected_result
        assert driver.run_command("get_commit_lsn") == expected_result


def test_read_at_highest_lsn_is_a_timeout(cluster, create_client):
    database = create_client(cluster).open_database("db")
    assert get_error_code(database.get_page, make_key(0), 2**64 - 1) == ErrorCode.TIMEOUT
    database.open_writer().append(WalGenerator().make_chunk())
    assert get_error_code(database.get_page, make_key(0), 2**64 - 1) == ErrorCode.TIMEOUT


def test_key_above_32_bits_is_an_invalid_argument(cluster, create_client):
    database = create_client(cluster).open_database("db")
    for key in (make_key(2**32), make_key(0, Relation(1663, 2**32, 1))):
        assert get_error_code(database.get_page, key, 0) == ErrorCode.INVALID_ARGUMENT


def test_connection_error_does_not_quote_password(network, cluster):
    """The namespace has no PostgreSQL server and no name server."""
    for source in [
        "host=127.0.0.1 port= password=example-secret",
        "postgresql://127.0.0.1:example-secret/a@127.0.0.1/postgres",
        "postgresql://user:a@127.0.0.1:example-secret@127.0.0.1/postgres",
    ]:
        options = [f"--source={source}", "--startup-timeout=2"]
        result = cluster.run("wal", "follow", "db", *options, check=False)
        assert result.returncode != 0
        assert b"example-secret" not in result.stdout + result.stderr


def test_token_works_for_name_that_is_not_utf8(cluster, tmp_path):
    name, token_file = os.fsdecode(b"caf\xe9"), tmp_path / "token"
    cluster.run("database", "create", name, "--shards=1")
    cluster.run("token", "create", "--scope=read", "--database", name, "--output-file", token_file)
    cluster.run("--token-file", token_file, "database", "show", name)


def wait_for_verdicts(cluster, credentials, is_refused):
    """Returns when each node has refused the credentials, or has answered a request with them."""

    def has_expected_verdict(address):
        with contextlib.closing(ConnectionPool(credentials)) as pool:
            code = get_error_code(pool.send_request, address, GetRoute("db"))
        return (code == ErrorCode.UNAUTHENTICATED) == is_refused

    addresses = [node.address for node in cluster.list_nodes() if node.role != "etcd"]
    wait_until(lambda: all(map(has_expected_verdict, addresses)), "the nodes have loaded the keys")


def test_python_client_reloads_token_after_key_rotation(cluster, create_client):
    directory = cluster.directory / "credentials"
    former_credentials = Credentials(directory / "ca.crt", (directory / "token").read_text())
    client = create_client(cluster)
    database = client.open_database("db")
    for step in ("add-key", "activate-key", "retire-keys"):
        cluster.run("token", step)
    wait_for_verdicts(cluster, former_credentials, is_refused=True)
    client.close()
    assert database.get_commit_lsn() == 0


def test_python_client_skips_seed_that_refuses_its_credentials(network, cluster, tmp_path):
    """A standby controller has not received the new public key of a rotation."""
    controller, standby_address = cluster.get_node("controller-1"), "127.0.0.1:10500"
    directory, token_file = tmp_path / "credentials", tmp_path / "token"
    cluster.run(
        "credentials", "issue", "extra", "--host=127.0.0.1", "--output-directory", directory
    )
    arguments = Path(f"/proc/{controller.pid}/cmdline").read_text().split("\0")
    standby = cluster.start_command(
        "controller",
        *(argument for argument in arguments if argument.startswith(("--etcd", "--object-store"))),
        "--name=extra",
        f"--credentials={directory}",
        f"--listen={standby_address}",
        f"--data-directory={cluster.directory}/data/extra",
    )
    assert any("node_started" in line for line in standby.stderr)
    cluster.run("token", "add-key")
    cluster.run("token", "activate-key")
    options = ["--database=db", "--scope=read", f"--output-file={token_file}"]
    wait_until(
        lambda: cluster.run("token", "create", *options, check=False).returncode == 0,
        "the controller accepts the command's new token",
    )
    credentials = Credentials(directory / "ca.crt", token_file.read_text())
    wait_for_verdicts(cluster, credentials, is_refused=False)
    with Client(standby_address, credentials) as client:
        assert get_error_code(client.open_database, "db") == ErrorCode.UNAUTHENTICATED
    with Client([standby_address, controller.address], credentials) as client:
        database = client.open_database("db")
        cluster.kill_node(database.get_route().log.leader_name)
        assert database.get_commit_lsn() == 0
