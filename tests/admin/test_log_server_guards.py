"""Mistakes of an operator that must not take intact disks from a log."""

import shutil
from pathlib import Path

import pytest
from pagestore import PagestoreError

from tests.faults.recovering import append_pages, create_loaded_database
from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, wait_for_log_servers
from tests.support.open_bugs import check_promise, wait_for_promise


def test_log_with_three_intact_disks_survives_a_second_mark_lost(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    wal = create_loaded_database(cluster, "db")
    wait_for_log_servers(cluster)
    cluster.kill_node("log-1", "log-2")

    def is_down(name):
        nodes = cluster.run_json("node", "list")["nodes"]
        return not next(node["is_up"] for node in nodes if node["name"] == name)

    wait_until(lambda: is_down("log-1") and is_down("log-2"), "both servers are down")
    cluster.run("node", "mark-lost", "log-1")
    refusal = cluster.run("node", "mark-lost", "log-2", check=False)
    cluster.start_node("log-1")
    cluster.start_node("log-2")

    def can_append():
        try:
            create_client(cluster, 3).open_database("db").open_writer().append(chunk)
        except PagestoreError:
            return False
        return True

    chunk = wal.make_chunk()
    wait_for_promise(can_append, "the log accepts an append", 15)
    assert refusal.returncode == 1
    assert b'"db"' in refusal.stderr.replace(b"'", b'"')


def test_new_server_does_not_displace_a_running_one_of_its_name(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    wait_for_log_servers(cluster)
    node = cluster.get_node("log-2")
    process = cluster.start_extra_node(node, node.name, f"--data-directory={tmp_path}")

    def is_displaced():
        nodes = cluster.run_json("node", "list")["nodes"]
        return node.address not in [entry["address"] for entry in nodes]

    wait_until(lambda: process.poll() is not None or is_displaced(), "the new server has started")
    check_promise(not is_displaced(), "the running server has lost its registration")
    assert "belongs to a running log-server" in (cluster.directory / "logs/log-2.extra").read_text()
    assert process.wait() == 2  # See RestartPreventExitStatus in deploy/pagestore.service.in.
    cluster.start_extra_node(node, "log-4", f"--data-directory={tmp_path}")
    cluster.run("node", "wait", "log-4")


@pytest.mark.parametrize("name", ["log-1", "shard-1", "controller-1"])
def test_copied_data_directory_does_not_displace_its_node(start_cluster, tmp_path, name):
    cluster = start_cluster(*SIZE_OPTIONS)
    wait_for_log_servers(cluster)
    node = cluster.get_node(name)
    shutil.copy(Path(node.data_directory, "identity"), tmp_path)
    process = cluster.start_extra_node(node, name, f"--data-directory={tmp_path}")
    log_path = cluster.directory / f"logs/{name}.extra"
    wait_until(
        lambda: process.poll() is not None or "node_started" in log_path.read_text(),
        "the copy has started",
    )
    assert "belongs to a running" in log_path.read_text()


def test_copy_that_advertises_the_address_of_its_original_is_refused(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    wait_for_log_servers(cluster)
    node = cluster.get_node("log-2")
    host, port = node.address.split(":")
    options = [f"--listen=127.0.0.2:{port}", f"--advertise-host={host}"]
    process = cluster.start_extra_node(node, node.name, *options, f"--data-directory={tmp_path}")
    log_path = cluster.directory / "logs/log-2.extra"
    wait_until(
        lambda: process.poll() is not None or "node_started" in log_path.read_text(),
        "the copy has started",
    )
    assert "belongs to a running log-server" in log_path.read_text()
    assert process.wait() == 2


def test_paused_server_is_replaced_and_then_not_ready(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    wal = create_loaded_database(cluster, "db")
    node = cluster.get_node("log-2")
    api = HttpClient.connect(cluster, node.name)
    cluster.pause_node(node.name)
    cluster.start_extra_node(node, node.name, f"--data-directory={tmp_path}")
    wait_until(
        lambda: node.address not in cluster.run("node", "list").stdout.decode().split(),
        "the replacement has registered",
    )
    cluster.run("node", "wait", node.name)
    cluster.resume_node(node.name)

    def read_cause():
        reply = api.send("GET", "/health/ready")
        return reply.status == 503 and "has replaced this one" in str(reply.parse_json())

    wait_until(read_cause, "the former process reports its replacement", 20)
    append_pages(cluster, "db", wal)
