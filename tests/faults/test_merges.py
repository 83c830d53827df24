"""Merges of shards on real processes, under load."""

from tests.faults import actions


def test_merge_survives_kill_of_every_node(start_small_cluster, start_checker):
    cluster = start_small_cluster()
    checker = start_checker(cluster, shards=3)
    result = cluster.run("shard", "merge", checker.database, "--shard=1", "--with=3", check=False)
    assert result.returncode != 0 and b"is not adjacent" in result.stderr

    with cluster.hold_at_hook("hold.merge.placed"):
        merge = cluster.start_command("shard", "merge", checker.database, "--shard=2", "--with=1")
        cluster.wait_for_hook("hold.merge.placed")
        checker.wait_for_progress()
        cluster.kill_all_nodes()
    cluster.start()
    _, errors = merge.communicate(timeout=120)
    assert merge.returncode == 0, errors
    checker.wait_for_progress()

    result = cluster.run_json("shard", "merge", checker.database, "--shard=4", "--with=3")
    assert result["shard"]["hash_range"] == "00000000-ffffffff"
    assert actions.list_shards(checker, "sealed")[-1]["end_lsn"] == result["cutover_lsn"]
    checker.wait_for_progress()
    assert checker.assert_promises_kept()["merge_count"] == 2
