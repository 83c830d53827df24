"""An abandoned attempt to open a writer, which the kernel delivers later, fences nobody."""

import os
import subprocess

import pytest

from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator


def list_source_ports(address, *states):
    command = ["ss", "--no-header", "--numeric", "--tcp", *states, "dst", address]
    lines = subprocess.check_output(command, text=True).splitlines()
    return {line.split()[-2].rpartition(":")[2] for line in lines}


def find_source_port(address, process_id):
    command = ["ss", "--no-header", "--numeric", "--tcp", "--processes", "dst", address]
    lines = subprocess.check_output(command, text=True).splitlines()
    (line,) = (line for line in lines if f"pid={process_id}," in line)
    return line.split()[3].rpartition(":")[2]


def open_writer_with_late_attempt(network, cluster, process_id, open_writer):
    """Holds back the process's connection to the leader until open_writer has used another."""
    address = cluster.get_node(cluster.show_database("db")["log"]["leader"]).address
    port = find_source_port(address, process_id)
    network.drop_packets(f"tcp sport {port} tcp dport {address.rpartition(':')[2]}")
    result = open_writer()
    network.remove_rules()
    wait_until(
        lambda: port not in list_source_ports(address, "state", "fin-wait-1"),
        "the kernel has delivered the first attempt",
    )
    return result


@pytest.fixture
def cluster(network, start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1")
    return cluster


def test_python_writer_outlasts_its_first_attempt(network, cluster, create_client):
    database = create_client(cluster).open_database("db")
    database.get_commit_lsn()
    writer = open_writer_with_late_attempt(network, cluster, os.getpid(), database.open_writer)
    generator = WalGenerator()
    for _ in range(50):
        assert writer.append(generator.make_chunk()) == generator.end_lsn


def test_cpp_writer_outlasts_its_first_attempt(network, cluster):
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("get_commit_lsn")
        open_writer_with_late_attempt(
            network, cluster, driver.process.pid, lambda: driver.run_command("open_writer")
        )
        generator = WalGenerator()
        for _ in range(50):
            assert driver.append_bytes(generator.make_chunk().content) == generator.end_lsn
