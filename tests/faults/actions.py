"""Faults and waits that several tests share."""

import contextlib
import json
import shutil
import subprocess
from collections.abc import Iterator
from typing import Any

from tests.faults.checker import Checker
from tests.support.cluster import COMMAND_TIMEOUT_SECONDS, Cluster, wait_until

# Gives shard servers a disk cache, although the object store is on their file system.
COPY_LAYERS_OPTION = "--shard-server-options=copy-local-objects"


@contextlib.contextmanager
def inject_fault(cluster: Cluster, fault: str, *names: str) -> Iterator[None]:
    """Keeps the nodes killed (fault="kill") or paused (fault="pause") inside the block."""
    (cluster.kill_node if fault == "kill" else cluster.pause_node)(*names)
    try:
        yield
    finally:
        cluster.resume_node(*names)
    if fault == "kill":
        assert all(node.pid or node.name in names for node in cluster.list_nodes())
        cluster.start()


def list_node_names(cluster: Cluster, role: str | None = None) -> list[str]:
    return [node.name for node in cluster.list_nodes(role)]


def list_shards(checker: Checker, state: str) -> list[Any]:
    return [shard for shard in checker.show_database()["shards"] if shard["state"] == state]


def get_log_roles(checker: Checker) -> list[str]:
    """Returns the names of the log's leader and of its followers, in this order."""
    log = checker.show_database()["log"]
    return [log["leader"], *(name for name in log["members"] if name != log["leader"])]


def start_split(checker: Checker, shard: Any) -> subprocess.Popen[str]:
    """Cuts in the middle of the range, so that both children own keys and can split again."""
    first_hash, last_hash = (int(bound, 16) for bound in shard["hash_range"].split("-"))
    options = [f"--shard={shard['id']}", f"--cut-hash={(first_hash + last_hash + 1) // 2:x}"]
    return checker.cluster.start_command("shard", "split", checker.database, *options)


def finish_split(split: subprocess.Popen[str]) -> Any:
    output, errors = split.communicate(timeout=COMMAND_TIMEOUT_SECONDS)
    assert split.returncode == 0, errors
    return json.loads(output)


def split_first_shard(checker: Checker) -> Any:
    return finish_split(start_split(checker, list_shards(checker, "active")[0]))


def wait_until_servers_are_up(cluster: Cluster) -> None:
    wait_until(
        lambda: all(node["is_up"] for node in cluster.run_json("node", "list")["nodes"]),
        "the controller sees every server",
    )


def wait_until_log_replica_counts(checker: Checker, name: str) -> None:
    """Returns when the replica on the node has recovered: a commit has needed its vote."""
    other_name = next(other for other in get_log_roles(checker)[1:] if other != name)
    with inject_fault(checker.cluster, "pause", other_name):
        checker.wait_for_appends()


def erase_shard_caches(cluster: Cluster) -> None:
    """Restarts the shard servers with nothing but what the object store and the log hold."""
    nodes = cluster.list_nodes("shard-server")
    with inject_fault(cluster, "kill", *(node.name for node in nodes)):
        for node in nodes:
            shutil.rmtree(node.data_directory)


def sum_metric(cluster: Cluster, name: str) -> float:
    """Adds the samples of the metric over all labels and running nodes."""
    return sum(
        value
        for node in cluster.list_nodes()
        if node.pid and node.role != "etcd"
        for key, value in cluster.read_metrics(node.name).items()
        if key.partition("{")[0] == f"pagestore_{name}"
    )
