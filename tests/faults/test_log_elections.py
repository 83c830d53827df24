"""A log server that answers pings, but cannot lead, vote or serve, must not stop a log."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, move_data_directory, wait_for_log_servers
from tests.support.wal_generator import WalGenerator

LOG_SERVER_NAMES = ("log-1", "log-2", "log-3")


def get_placement(create_client, cluster, name="db"):
    return create_client(cluster).open_database(name).get_route().log


def list_followers(cluster):
    log = cluster.show_database("db")["log"]
    return [name for name in log["members"] if name != log["leader"]]


def fill_file_system(path):
    with path.open("wb", buffering=0) as output:
        for byte_count in (1 << 20, 4096, 4096):
            with contextlib.suppress(OSError):
                while True:
                    output.write(bytes(byte_count))
            os.fsync(output.fileno())


@pytest.mark.parametrize("fault", ["no_etcd", "full_disk", "frozen_disk"])
def test_candidate_that_cannot_win_is_replaced(network, disks, start_cluster, create_client, fault):
    cluster = start_cluster(*SIZE_OPTIONS)
    mount_point = disks.mount_ext4("log-2", 256)
    network.tag_nodes(cluster, "log-2")
    move_data_directory(cluster, "log-2", mount_point)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 60).open_database("db").open_writer(), WalGenerator()
    writer.append(wal.make_chunk())
    # A draining server keeps its replicas here, and is appointed last.
    cluster.run("node", "drain", "log-2")
    cluster.run("node", "drain", "log-3")
    wait_for_log_servers(cluster)
    cluster.run("node", "undrain", "log-2")

    with contextlib.ExitStack() as stack:
        if fault == "no_etcd":
            network.block_connections(cluster, "log-2", "etcd-1")
        elif fault == "full_disk":
            fill_file_system(mount_point / "other-data")
        else:
            subprocess.run(["fsfreeze", "--freeze", mount_point], check=True)
            stack.callback(subprocess.run, ["fsfreeze", "--unfreeze", mount_point], check=True)
        cluster.pause_node("log-1")
        wait_until(
            lambda: get_placement(create_client, cluster).leader_name != "log-1",
            "a follower is appointed",
        )
        cluster.resume_node("log-1")
        assert writer.append(wal.make_chunk()) == wal.end_lsn


def test_databases_are_created_while_a_log_server_lacks_etcd(network, start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    network.tag_nodes(cluster, "log-2")
    wait_for_log_servers(cluster)
    network.block_connections(cluster, "log-2", "etcd-1")
    for name in ("first", "second", "third"):
        cluster.run("database", "create", name, "--shards=1")
        create_client(cluster).open_database(name).open_writer().append(WalGenerator().make_chunk())


def test_rebalancer_appoints_no_server_without_etcd(network, start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--controller-options=rebalance-delay=2")
    network.tag_nodes(cluster, "log-2")
    wait_for_log_servers(cluster)
    names = [f"db{number}" for number in range(12)]
    for name in names:
        cluster.run("database", "create", name, "--shards=1")
    cluster.run("node", "drain", "log-2")
    wait_for_log_servers(cluster)
    network.block_connections(cluster, "log-2", "etcd-1")
    log_file = Path(cluster.get_node("controller-1").log_file)
    offset = len(log_file.read_text())
    cluster.run("node", "undrain", "log-2")
    wait_until(lambda: "cannot lead" in log_file.read_text()[offset:], "a move is refused")
    for name in names:
        create_client(cluster).open_database(name).open_writer()


@pytest.mark.parametrize("has_damage", [False, True])
def test_node_wait_lasts_until_the_replica_has_caught_up(
    network, start_cluster, create_client, has_damage
):
    cluster = start_cluster(*SIZE_OPTIONS)
    network.tag_nodes(cluster, *LOG_SERVER_NAMES)
    wait_for_log_servers(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster, 60).open_database("db").open_writer(), WalGenerator()
    for _ in range(10):
        writer.append(wal.make_chunk())
    cluster.kill_node("log-2")
    writer.append(wal.make_chunk())
    for path in Path(cluster.get_node("log-2").data_directory).rglob("segment-*"):
        with path.open("r+b") as file:
            file.write(bytes(4096 if has_damage else 0))
    for name in ("log-1", "log-3"):
        network.block_connections(cluster, name, "log-2")
        network.block_connections(cluster, "log-2", name)
    cluster.start_node("log-2")

    def is_refused_for_recovery():
        result = cluster.run("node", "wait", "log-2", "--timeout=4", check=False)
        assert result.returncode != 0
        return b"recovering_log_count=1" in result.stderr

    wait_until(is_refused_for_recovery, "node wait names the recovering replica")
    network.remove_rules()
    cluster.run("node", "wait", "log-2")
    cluster.erase_disk("log-1")
    assert writer.append(wal.make_chunk()) == wal.end_lsn


def test_logs_resume_when_two_original_disks_return(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--log-servers=6")
    end_lsns = {}
    for name in ("db", "second", "third", "fourth"):
        cluster.run("database", "create", name, "--shards=1")
        writer = create_client(cluster).open_database(name).open_writer()
        end_lsns[name] = writer.append(WalGenerator().make_chunk(8))
    nodes = [cluster.get_node(name) for name in cluster.show_database("db")["log"]["members"][:2]]
    cluster.kill_node(*(node.name for node in nodes))
    for node in nodes:
        shutil.move(node.data_directory, f"{node.data_directory}.original")
    cluster.start()
    wait_until(
        lambda: len(get_placement(create_client, cluster).leaving_members) == 2,
        "both members have successors",
    )
    cluster.kill_node(*(node.name for node in nodes))
    for node in nodes:
        shutil.rmtree(node.data_directory)
        shutil.move(f"{node.data_directory}.original", node.data_directory)
    cluster.start()
    for name, end_lsn in end_lsns.items():
        writer = create_client(cluster, 60).open_database(name).open_writer()
        assert writer.initial_cursor.end_lsn == end_lsn
    wait_for_log_servers(cluster)


def test_no_member_of_a_stopped_log_is_ready(start_cluster, load_database):
    cluster = start_cluster(*SIZE_OPTIONS)
    load_database(cluster)
    for name in list_followers(cluster):
        cluster.erase_disk(name)
    cluster.start()
    wait_until(
        lambda: not any(cluster.read_metrics(name)["pagestore_ready"] for name in LOG_SERVER_NAMES),
        "no log server is ready",
    )
