"""`shard merge` reports the outcome of its own merge after a loss of etcd."""

import json

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)


@pytest.mark.parametrize("hook_name", ["hold.merge.staged", "hold.merge.decided"])
def test_merge_command_reports_its_committed_merge(start_cluster, hook_name):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    wal = create_loaded_database(cluster, "db")
    cluster.run("shard", "split", "db", "--shard=1")
    arguments = ("shard", "merge", "db", "--shard=3", "--with=2")
    with cluster.hold_at_hook(hook_name):
        process = cluster.start_command(*arguments)
        cluster.wait_for_hook(hook_name)
        append_pages(cluster, "db", wal, 2)  # The replicas learn that the map is committed.
        cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")

    output, errors = process.communicate(timeout=120)
    shards = cluster.show_database("db")["shards"]
    (merged_shard,) = [shard for shard in shards if shard["state"] == "active"]
    assert process.returncode == 0, errors
    assert json.loads(output)["shard"]["id"] == merged_shard["id"]
    assert cluster.run(*arguments, check=False).returncode == 1
    assert_pages_match(cluster, "db", wal)
