"""`shard split` reports the outcome of its own split after an interruption."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.cluster import wait_until


@pytest.mark.parametrize("loses_etcd", [False, True])
def test_split_command_reports_its_committed_split(start_cluster, loses_etcd):
    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=suspicion-timeout=30")
    create_loaded_database(cluster, "db")
    log = cluster.show_database("db")["log"]
    # The leader stores the entry that stages the split, but cannot commit it.
    cluster.pause_node(*(set(log["members"]) - {log["leader"]}))
    process = cluster.start_command("shard", "split", "db", "--shard=1", "--cut-hash=80000000")
    wait_until(
        lambda: cluster.read_metrics("controller-1")["pagestore_controller_running_splits"],
        "the split is running",
    )
    cluster.kill_all_nodes()
    if loses_etcd:
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
    else:
        cluster.start()

    errors = process.communicate(timeout=120)[1]
    states = [shard["state"] for shard in cluster.show_database("db")["shards"]]
    assert states == ["sealed", "active", "active"]
    assert process.returncode == 0, errors
    repetition = cluster.run(
        "shard", "split", "db", "--shard=1", "--cut-hash=80000000", check=False
    )
    assert b"only an active shard can split" in repetition.stderr
