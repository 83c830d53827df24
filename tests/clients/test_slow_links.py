"""Clients work over a lossless link with a low rate or a long round trip."""

import asyncio
import contextlib
import os
import subprocess

import pytest
from pagestore import Client, Credentials

from tests.support.client_network import ClientNetwork
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, create_scratch_directory, format_lsn, parse_lsn
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import SEGMENT_SIZE, WalGenerator

PAGES_PER_MIB = 126


@pytest.fixture
def cluster(network, start_cluster):
    return start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")


def limit_upload_rate(network, cluster, rate_mbit):
    """Creates "db", and shapes what untagged processes, the clients, send to the nodes."""
    nodes = [node for node in cluster.list_nodes() if node.role != "etcd"]
    network.tag_nodes(cluster)
    for node in nodes:
        if node.role != "controller":
            cluster.run("node", "wait", node.name)
    cluster.run("database", "create", "db", "--shards=2")
    if subprocess.call(["tc", "qdisc", "add", "dev", "lo", "root", "handle", "1:", "htb"]) != 0:
        pytest.skip("needs a kernel with the htb queueing discipline")
    for command in [
        "ip link set lo mtu 1500",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate_mbit}mbit quantum 1500",
        "tc qdisc add dev lo parent 1:1 pfifo limit 10000",
    ]:
        subprocess.run(command.split(), check=True)
    ports = ",".join(node.address.rpartition(":")[2] for node in nodes)
    rules = f"""
        add table inet shaping
        add chain inet shaping output {{ type filter hook output priority 0; }}
        add rule inet shaping output meta skgid {os.getgid()} tcp dport {{ {ports} }} \
            meta priority set 1:1
    """
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def count_uploaded_bytes():
    output = subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True)
    return int(output.partition("Sent ")[2].split()[0])


@pytest.mark.parametrize("client_name", ["command", "library"])
def test_cpp_writer_sends_wal_once(network, cluster, tmp_path, client_name):
    limit_upload_rate(network, cluster, 16)
    generator = WalGenerator()
    content = generator.make_chunk(30 * PAGES_PER_MIB).content
    if client_name == "command":
        for number, offset in enumerate(range(0, len(content), SEGMENT_SIZE), 1):
            segment = content[offset : offset + SEGMENT_SIZE].ljust(SEGMENT_SIZE, b"\0")
            (tmp_path / f"{1:08X}{number:016X}").write_bytes(segment)
        options = [f"--wal-directory={tmp_path}", f"--until-lsn={format_lsn(generator.end_lsn)}"]
        cluster.run("wal", "append", "db", *options)
    else:
        with SdkDriver(cluster, "db") as driver:
            driver.run_command("open_writer")
            driver.append_bytes(content)
    assert len(content) < count_uploaded_bytes() < 1.25 * len(content)
    assert parse_lsn(cluster.show_database("db")["commit_lsn"]) == generator.end_lsn


@pytest.fixture
def server(network):
    with create_scratch_directory() as directory:
        server = PostgresServer.initialize(directory / "data", {})
        with server:
            server.start()
            yield server


def test_probe_behind_a_large_append_keeps_the_connection(network, cluster, server):
    def get_commit_lsn():
        return parse_lsn(cluster.show_database("db")["commit_lsn"] or "0/0")

    limit_upload_rate(network, cluster, 16)
    cluster.start_command("wal", "follow", "db", f"--source={server.conninfo}")
    start_lsn = server.mark_lsn()
    wait_until(lambda: get_commit_lsn() >= start_lsn, "the follower has caught up")
    record_bytes, start_bytes = 12 << 20, count_uploaded_bytes()
    max_bytes = start_bytes + 1.5 * record_bytes
    server.run_sql(f"SELECT pg_logical_emit_message(true, '', repeat('x', {record_bytes}))")
    end_lsn = server.mark_lsn()
    wait_until(
        lambda: (
            (byte_count := count_uploaded_bytes()) > start_bytes + record_bytes
            and (byte_count > max_bytes or get_commit_lsn() >= end_lsn)
        ),
        "the record is appended or sent again",
    )
    assert count_uploaded_bytes() < max_bytes


def test_python_writer_waits_for_its_send_buffer(network, cluster, create_client):
    limit_upload_rate(network, cluster, 8)
    generator = WalGenerator()
    writer = create_client(cluster).open_database("db").open_writer()
    assert writer.append(generator.make_chunk(12 * PAGES_PER_MIB)) == generator.end_lsn


def test_cpp_client_connects_over_long_round_trip(cluster):
    with ClientNetwork(cluster) as client_network:
        client_network.set_round_trip(0.8)
        client_network.call_function(cluster.run, "database", "list")


class NetworkWithHandshakeDelay(ClientNetwork):
    """Adds the round trip of TCP's handshake to each connection."""

    async def _serve_connection(self, name, client_reader, client_writer):
        self._tasks.add(asyncio.current_task())
        await asyncio.sleep(self.round_trip_seconds[name])
        await super()._serve_connection(name, client_reader, client_writer)


@pytest.mark.parametrize("round_trip_seconds", [1.1, 1.7])
def test_cpp_client_connects_although_its_first_byte_takes_two_round_trips(
    cluster, round_trip_seconds
):
    cluster.run("database", "create", "db", "--shards=1")
    with NetworkWithHandshakeDelay(cluster) as client_network:
        client_network.set_round_trip(round_trip_seconds)
        client_network.call_function(cluster.run, "database", "show", "db")


def test_cpp_writer_finds_new_leader_over_long_round_trip(cluster):
    cluster.run("database", "create", "db", "--shards=1")
    generator = WalGenerator()
    with ClientNetwork(cluster) as client_network, contextlib.ExitStack() as stack:
        client_network.set_round_trip(0.6)
        driver = client_network.call_function(stack.enter_context, SdkDriver(cluster, "db"))
        driver.run_command("open_writer")
        driver.append_bytes(generator.make_chunk().content)
        cluster.restart_node("controller-1")  # The refresh needs a new connection.
        cluster.kill_node(cluster.show_database("db")["log"]["leader"])
        assert driver.append_bytes(generator.make_chunk().content) == generator.end_lsn


def test_python_client_finds_new_leader_at_distant_controller(cluster, load_database):
    expected_lsn = parse_lsn(load_database(cluster))
    (controller,) = cluster.list_nodes("controller")
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    with (
        ClientNetwork(cluster) as client_network,
        Client(controller.address, credentials) as client,
    ):
        client_network.round_trip_seconds[controller.name] = 0.3
        database = client_network.call_function(client.open_database, "db")
        assert client_network.call_function(database.get_commit_lsn) == expected_lsn
        cluster.kill_node(database.get_route().log.leader_name)
        assert client_network.call_function(database.get_commit_lsn) == expected_lsn


class CountingNetwork(ClientNetwork):
    def __init__(self, cluster):
        super().__init__(cluster)
        self.connected_names = []

    async def _serve_connection(self, name, client_reader, client_writer):
        self.connected_names.append(name)
        await super()._serve_connection(name, client_reader, client_writer)


def test_python_client_keeps_its_connection_if_all_nodes_are_distant(
    network, start_cluster, load_database, create_client
):
    cluster = start_cluster("--controllers=2", "--shard-servers=4", "--workers=1")
    expected_lsn = parse_lsn(load_database(cluster))
    with CountingNetwork(cluster) as client_network:
        client = create_client(cluster, retry_seconds=90)
        database = client_network.call_function(client.open_database, "db")
        client_network.set_round_trip(0.7)
        for _ in range(2):
            assert client_network.call_function(database.get_commit_lsn) == expected_lsn
    assert client_network.connected_names.count(database.get_route().log.leader_name) == 1
