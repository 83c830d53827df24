"""An etcd that is empty, restored from a snapshot or another cluster's, and the recovery."""

import contextlib
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.faults import actions
from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until

FAST_RETENTION = "--controller-options=collection-interval=0.5"


def list_running_names(cluster):
    return [node.name for node in cluster.list_nodes() if node.pid and node.role != "etcd"]


def list_objects(cluster):
    return {path for path in (cluster.directory / "objects").rglob("*") if path.is_file()}


def take_etcd_snapshot(cluster):
    snapshot_directory = cluster.directory / "etcd-snapshot"
    with actions.inject_fault(cluster, "kill", "etcd-1"):
        shutil.copytree(cluster.get_node("etcd-1").data_directory, snapshot_directory)
    return snapshot_directory


def replace_etcd(cluster, snapshot_directory=None):
    cluster.erase_disk("etcd-1")
    if snapshot_directory:
        shutil.copytree(snapshot_directory, cluster.get_node("etcd-1").data_directory)
    cluster.start_node("etcd-1")


def wait_until_nodes_refuse_etcd(cluster):
    wait_until(lambda: not list_running_names(cluster), "every node has stopped")
    for node in cluster.list_nodes():
        if node.role != "etcd":
            assert "pagestore metadata recover" in Path(node.log_file).read_text(), node.name


def append_generated_wal(cluster, name):
    """Appends enough for an archive object, and returns the end of the log."""
    wal_directory = cluster.directory / "wal"
    workload = REPOSITORY_DIRECTORY / "bench/workloads/main.toml"
    arguments = ["--scale=0.004", "--duration=10", f"--write-wal={wal_directory}"]
    subprocess.run([cluster.program, "bench", f"--workload={workload}", *arguments], check=True)
    cluster.run("wal", "append", name, f"--wal-directory={wal_directory}")
    return cluster.show_database(name)["commit_lsn"]


def export_pages(cluster, name, lsn, directory_name):
    directory = cluster.directory / directory_name
    cluster.run("export", name, f"--lsn={lsn}", f"--output-directory={directory}")
    files = (path for path in directory.rglob("*") if path.is_file())
    return {path.relative_to(directory): path.read_bytes() for path in files}


def release_log(cluster, name):
    """Leaves the start of the database's history in its layers alone."""
    cluster.run("shard", "split", name, "--shard=1")

    def is_released():
        names = [path.name for path in cluster.directory.glob("objects/databases/*/log/*/*")]
        has_archived = actions.sum_metric(cluster, "log_archived_bytes_total") > 0
        return has_archived and not any(name.startswith(f"{1:016x}-") for name in names)

    wait_until(is_released, "the first archive object is written and deleted", 120)


@pytest.mark.parametrize("fault", ["wiped", "rolled_back"])
def test_nodes_stop_and_recovery_loses_nothing(start_small_cluster, start_checker, fault):
    cluster = start_small_cluster("--log-servers=4", FAST_RETENTION)
    checker = start_checker(cluster, split_interval_ms=1000)
    cluster.run("database", "create", "deleted", "--shards=1")
    snapshot_directory = take_etcd_snapshot(cluster)

    # The snapshot lacks a database, a deletion, splits, an epoch, an incarnation and a membership.
    cluster.run("database", "create", "late", "--shards=1", "--stripe-size=4")
    late_lsn = append_generated_wal(cluster, "late")
    cluster.run("shard", "split", "late", "--shard=1")
    cluster.run("database", "delete", "deleted")
    leader = actions.get_log_roles(checker)[0]
    cluster.run("node", "drain", leader)
    cluster.restart_node(leader)
    checker.wait_for_progress()
    epoch = checker.show_database()["log"]["epoch"]

    replace_etcd(cluster, snapshot_directory if fault == "rolled_back" else None)
    wait_until_nodes_refuse_etcd(cluster)
    objects = list_objects(cluster)
    # Nodes without a memory of the lost history are stopped by the object store.
    for name in ("controller-1", "shard-1"):
        cluster.erase_disk(name)
    for name in ("controller-1", "shard-1", "controller-2", leader, "log-1", "log-2"):
        cluster.run("cluster", "start-node", name, check=False)
    wait_until_nodes_refuse_etcd(cluster)
    assert list_objects(cluster) == objects

    report = cluster.run_json("metadata", "recover")
    assert {entry["name"]: entry["warning"] for entry in report["databases"]} == {
        "db": "",
        "late": "",
    }
    checker.wait_for_progress()
    assert checker.show_database()["log"]["epoch"] > epoch
    late = cluster.show_database("late")
    assert late["commit_lsn"] == late_lsn
    assert [shard["state"] for shard in late["shards"]] == ["sealed", "active", "active"]
    cluster.run("verify", "late", f"--lsn={late_lsn}")
    servers = {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}
    assert servers[leader]["is_draining"]
    assert all(server["incarnation"] > 1000 for server in servers.values())
    assert cluster.run_json("database", "create", "deleted", "--shards=1")["commit_lsn"] == "0/0"
    checker.assert_promises_kept()


def test_database_with_released_log_survives_two_recoveries(start_small_cluster):
    cluster = start_small_cluster(FAST_RETENTION)
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=4", "--retention=0")
    end_lsn = append_generated_wal(cluster, "db")
    release_log(cluster, "db")
    expected_pages = export_pages(cluster, "db", end_lsn, "before")
    for generation in (1, 2):
        cluster.kill_all_nodes()
        for name in ("etcd-1", "shard-1", "shard-2", f"log-{generation}"):
            cluster.erase_disk(name)
        assert cluster.run_json("metadata", "recover")["generation"] == generation
        assert export_pages(cluster, "db", end_lsn, f"after-{generation}") == expected_pages
        cluster.run("node", "wait", f"log-{generation}")


def test_lost_manifests_of_a_released_log_come_from_the_backup(start_small_cluster):
    cluster = start_small_cluster(FAST_RETENTION)
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=4", "--retention=0")
    end_lsn = append_generated_wal(cluster, "db")
    release_log(cluster, "db")
    expected_pages = export_pages(cluster, "db", end_lsn, "before")
    cluster.kill_all_nodes()
    for name in ("shard-1", "shard-2"):
        cluster.erase_disk(name)
    for path in list(cluster.directory.glob("objects/databases/*/shards/*.manifest")):
        path.unlink()
    cluster.start()
    wait_until(
        lambda: cluster.run("scrub", "--rate-mib=1000", check=False).returncode == 0,
        "the manifests are repaired",
    )
    assert export_pages(cluster, "db", end_lsn, "after") == expected_pages


@contextlib.contextmanager
def run_nodes(cluster, command_lines):
    """Runs nodes as a service manager would, without waiting for their readiness."""
    with contextlib.ExitStack() as stack:
        for command_line in command_lines:
            process = stack.enter_context(subprocess.Popen(command_line, cwd=cluster.directory))
            stack.callback(process.kill)
        yield


def test_recovery_waits_for_each_log_server_that_is_not_lost(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster)
    lost_name = actions.get_log_roles(checker)[0]
    command_lines = [
        [cluster.program, *Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[1:-1]]
        for node in cluster.list_nodes()
        if node.role != "etcd" and node.name != lost_name
    ]
    cluster.erase_disk(lost_name)
    replace_etcd(cluster)
    wait_until(lambda: not list_running_names(cluster), "every node has stopped")
    recover = ["metadata", "recover", f"--etcd={cluster.get_node('etcd-1').address}"]
    recover.append(f"--object-store={cluster.directory / 'objects'}")
    result = cluster.run(*recover, "--timeout=0", check=False)
    assert b"waiting for the log servers log-1, log-2, log-3" in result.stderr

    with run_nodes(cluster, command_lines):
        wait_until(
            lambda: (
                f"the log servers {lost_name} for".encode()
                in cluster.run(*recover, "--timeout=0", check=False).stderr
            ),
            "the other log servers have reported",
        )
        report = cluster.run_json(*recover, f"--lost={lost_name}")
        assert (report["generation"], report["databases"][0]["log_copy_count"]) == (1, 2)
        checker.wait_for_progress()
        cluster.start_node(lost_name)
        wait_until(
            lambda: checker.show_database()["log"]["members"][2:] == [lost_name],
            "the lost server is a member with its new disk",
        )
    cluster.start()
    checker.assert_promises_kept()


def test_foreign_etcd_is_refused_and_current_etcd_is_kept(start_small_cluster):
    cluster, other = start_small_cluster(), start_small_cluster()
    for each in (cluster, other):
        each.run("database", "create", "db", "--shards=1")
    assert b"--force" in cluster.run("metadata", "recover", check=False).stderr
    foreign = [f"--etcd={other.get_node('etcd-1').address}"]
    foreign.append(f"--object-store={cluster.directory / 'objects'}")
    result = cluster.run("metadata", "recover", *foreign, check=False)
    assert b"etcd has database_count=1 of cluster_uuid=" in result.stderr
    assert all(node.pid for each in (cluster, other) for node in each.list_nodes())

    replace_etcd(cluster, take_etcd_snapshot(other))
    wait_until_nodes_refuse_etcd(cluster)
    replace_etcd(cluster)
    assert [entry["name"] for entry in cluster.run_json("metadata", "recover")["databases"]] == [
        "db"
    ]
