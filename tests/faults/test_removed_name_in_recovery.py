"""A server that takes a removed name is not draining, also if it first starts in a recovery."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until


@pytest.mark.parametrize("starts_in_recovery", [True, False])
def test_new_server_with_a_removed_name_is_not_draining(start_cluster, starts_in_recovery):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.run("node", "drain", "shard-2")
    cluster.erase_disk("shard-2")
    wait_until(
        lambda: cluster.run("node", "remove", "shard-2", check=False).returncode == 0,
        "shard-2 is removed",
    )
    if starts_in_recovery:
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
    else:
        cluster.start_node("shard-2")
    cluster.run("node", "wait", "shard-2")
    servers = {node["name"]: node for node in cluster.run_json("node", "list")["nodes"]}
    assert not servers["shard-2"]["is_draining"]
