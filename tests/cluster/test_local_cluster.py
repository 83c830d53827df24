"""cluster up, down, status and start-node, and nodes in the foreground."""

import contextlib
import shutil
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.support.cluster import Cluster, fetch_url, wait_until


def get_pids(cluster):
    return {node.name: node.pid for node in cluster.list_nodes()}


def get_port(node):
    return int(node.address.rpartition(":")[2])


def test_status_lists_running_nodes_with_metrics_and_health(cluster):
    status = cluster.run_json("cluster", "status")
    roles = [node["role"] for node in status["nodes"]]
    assert roles == ["etcd"] + 2 * ["controller"] + 3 * ["log-server"] + 3 * ["shard-server"]
    assert Path(status["object_store"]) == cluster.directory / "objects"
    for node in cluster.list_nodes():
        assert node.address.startswith("127.0.0.1:")
        assert Path(node.data_directory).is_dir()
        fetch_url(node.metrics_url)
        if node.role != "etcd":
            assert fetch_url(node.metrics_url.replace("/metrics", "/health")) == "ok\n"
    cluster.stop()
    assert set(get_pids(cluster).values()) == {None}
    assert b"is down" in cluster.run("database", "list", check=False).stderr


def test_up_after_killing_everything_keeps_ports_and_data(cluster, load_database):
    lsn = load_database(cluster)
    cluster.run("shard", "split", "db", "--shard=1")
    addresses = [node.address for node in cluster.list_nodes()]
    cluster.kill_node(*(name for name in get_pids(cluster) if name != "controller-2"))
    cluster.start()
    assert [node.address for node in cluster.list_nodes()] == addresses
    cluster.kill_all_nodes()
    cluster.start()
    assert cluster.show_database("db")["commit_lsn"] == lsn
    cluster.run("verify", "db", f"--lsn={lsn}")


def test_up_starts_only_missing_and_added_nodes(cluster):
    before = get_pids(cluster)
    cluster.kill_node("log-2")
    cluster.start("--shard-servers=4")
    after = get_pids(cluster)
    assert {name for name in after if after[name] != before.get(name)} == {"log-2", "shard-4"}
    for option in (
        "--shard-servers=2",
        "--workers=3",
        "--etcd-members=3",
        "--object-store=./other",
    ):
        assert cluster.run("cluster", "up", option, check=False).returncode == 1
    assert get_pids(cluster) == after


def test_nodes_move_to_free_ports_and_routes_follow(cluster, load_database):
    lsn = load_database(cluster)
    database = cluster.show_database("db")
    with contextlib.ExitStack() as stack:
        for name in (database["log"]["leader"], database["shards"][0]["server"]):
            node = cluster.get_node(name)
            cluster.kill_node(name)
            stack.enter_context(socket.create_server(("127.0.0.1", get_port(node))))
            cluster.start_node(name)
            assert cluster.get_node(name).address != node.address
        cluster.run("shard", "split", "db", "--shard=1")
        cluster.run("verify", "db", f"--lsn={lsn}")


def test_three_etcd_members_restart_on_other_ports(start_cluster):
    cluster = start_cluster("--etcd-members=3", "--shard-servers=1")
    cluster.run("database", "create", "db", "--shards=1")
    member = cluster.get_node("etcd-1")
    cluster.kill_node(*get_pids(cluster))
    with socket.create_server(("127.0.0.1", get_port(member))):
        cluster.start()
        assert cluster.get_node("etcd-1").address != member.address
        assert cluster.show_database("db")["name"] == "db"


def test_down_spares_another_process_with_the_recorded_pid(cluster):
    cluster.kill_node("shard-1")
    pid_file = cluster.directory / "pids/shard-1.pid"
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as other:
        boot_id = pid_file.read_text().split()[2]
        pid_file.write_text(f"{other.pid} 1 {boot_id}\n")
        assert cluster.get_node("shard-1").pid is None
        cluster.stop()
        assert other.poll() is None


def test_concurrent_clusters_get_distinct_ports(tmp_path):
    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as pool:
        clusters = [stack.enter_context(Cluster(tmp_path / f"c {index}")) for index in range(3)]
        list(pool.map(lambda cluster: cluster.start("--shard-servers=1"), 2 * clusters))
        addresses = [node.address for cluster in clusters for node in cluster.list_nodes()]
        assert len(set(addresses)) == len(addresses)


def test_failed_up_names_the_cause_and_leaves_no_process(tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        result = cluster.run("cluster", "up", "--memory-mib=1", check=False)
        assert result.returncode == 1
        assert b"--memory-mib: 1 is below the minimum of 128" in result.stderr
        assert set(get_pids(cluster).values()) == {None}
        cluster.start("--memory-mib=256")


def test_failed_up_does_not_interrupt_the_first_start_of_etcd(tmp_path):
    """An etcd that is killed at a certain step of its first start never elects a leader."""
    slow_etcd = tmp_path / "etcd"
    slow_etcd.write_text(f'#!/bin/sh\nsleep 1\nexec {shutil.which("etcd")} "$@"\n')
    slow_etcd.chmod(0o755)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.environment["PATH"] = f"{tmp_path}:{cluster.environment['PATH']}"
        assert cluster.run("cluster", "up", "--memory-mib=1", check=False).returncode == 1
        assert set(get_pids(cluster).values()) == {None}
        assert Path(cluster.get_node("etcd-1").data_directory, "member/wal").exists()


def test_foreground_node_joins_locks_its_directory_and_exits_on_sigterm(cluster):
    arguments = [
        "shard-server",
        f"--data-directory={cluster.directory}/data/extra",
        f"--etcd={cluster.get_node('etcd-1').address}",
        f"--object-store={cluster.directory}/objects",
    ]
    server = cluster.start_command(*arguments, "--name=extra", "--zone=b", "--workers=3")
    wait_until(
        lambda: any(
            (node["name"], node["zone"], node["worker_count"], node["is_up"])
            == ("extra", "b", 3, True)
            for node in cluster.run_json("node", "list")["nodes"]
        ),
        "the controller sees the node",
    )
    assert (
        b"in use by another process" in cluster.run(*arguments, "--name=extra", check=False).stderr
    )
    server.terminate()
    assert server.wait(60) == 0
    for options, expected_status, message in [
        (["--name=other"], 1, b"belongs to shard-server 'extra' with 3 workers"),
        (["--name=extra", "--workers=2"], 1, b"with 3 workers"),
        (["--name=a/b"], 2, b"node name"),
        (["--name=extra", "--listen=127.0.0.1"], 2, b"is not HOST:PORT"),
        (["--name=extra", f"--listen={cluster.get_node('shard-1').address}"], 1, b"in use"),
    ]:
        result = cluster.run(*arguments, *options, check=False)
        assert (result.returncode, message in result.stderr) == (expected_status, True), (
            result.stderr
        )
