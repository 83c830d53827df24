"""The streams of a log on a limited link: delegates, LZ4 and shared connections."""

import re
import subprocess

import pytest

from tests.faults.actions import get_log_roles, inject_fault, split_first_shard, sum_metric
from tests.support.cluster import wait_until
from tests.support.network import get_port_range

SHARED_FRAMES_METRIC = "shard_shared_frames_total"


@pytest.fixture(params=["false", "true"], ids=["one_thread", "stream_threads"])
def cluster(request, network, start_small_cluster):
    cluster = start_small_cluster(
        "--workers=2",
        "--memory-mib=512",
        f"--log-server-options=stream-threads={request.param}",
        hook_names=["force.log.limited_link"],
    )
    for node in cluster.list_nodes("shard-server") + cluster.list_nodes("log-server"):
        cluster.run("node", "wait", node.name)
    return cluster


@pytest.fixture
def checker(cluster, start_checker):
    # A log offers the shared connection when its subscribers change, which migrations repeat.
    checker = start_checker(cluster, shards=6, migration_interval_ms=2000)
    wait_for_shared_frames(cluster)
    return checker


def wait_for_shared_frames(cluster):
    first_count = sum_metric(cluster, SHARED_FRAMES_METRIC)
    wait_until(
        lambda: sum_metric(cluster, SHARED_FRAMES_METRIC) > first_count,
        "frames arrive on a shared connection",
        timeout_seconds=120,
    )


def list_stream_connections(cluster, shard_server_name):
    """Returns (local port, log server's port) pairs of the server's TCP connections."""
    log_ports = {get_port_range(node) for node in cluster.list_nodes("log-server")}
    pid = cluster.get_node(shard_server_name).pid
    output = subprocess.check_output(["ss", "-Htnp", "state", "established"], text=True)
    port_pairs = re.findall(rf":(\d+) +\S+:(\d+) .*pid={pid},", output)
    return [pair for pair in port_pairs if pair[1] in log_ports]


def test_streams_survive_a_split_and_the_loss_of_each_log_server(cluster, checker):
    split_first_shard(checker)
    for name in reversed(get_log_roles(checker)):
        with inject_fault(cluster, "kill", name):
            checker.wait_for_progress()
            checker.verify_pages()
        cluster.run("node", "wait", name)
    wait_for_shared_frames(cluster)
    checker.assert_promises_kept()


def test_streams_survive_the_stall_of_each_connection(network, cluster, checker):
    connections = list_stream_connections(cluster, "shard-1")
    assert connections
    for local_port, log_port in connections:
        network.drop_packets(f"tcp sport {log_port} tcp dport {local_port}")
        checker.wait_for_appends()
        checker.verify_pages()
        network.remove_rules()
    wait_for_shared_frames(cluster)
    checker.assert_promises_kept()
