"""Servers that join or leave, zones, and the retirement of sealed parents, on real processes."""

import time

from tests.support.cluster import wait_until

OPTIONS = ("--workers=1", "--memory-mib=256", "--controllers=1")
DATABASE_COUNT = 12


def count_shards_by_server(cluster):
    nodes = cluster.run_json("node", "list")["nodes"]
    return [n["replica_count"] for n in nodes if n["role"] == "shard-server" and n["is_up"]]


def wait_for_even_shards(cluster, server_count):
    def is_even():
        counts = count_shards_by_server(cluster)
        is_complete = len(counts) == server_count and sum(counts) == 8 * DATABASE_COUNT + 2
        return is_complete and max(counts) - min(counts) < 4

    start_time = time.monotonic()
    wait_until(is_even, f"{server_count} servers have even counts", timeout_seconds=180)
    return f"{time.monotonic() - start_time:.1f} s, {count_shards_by_server(cluster)}"


def test_shards_follow_servers_that_join_leave_and_return(start_cluster, load_database):
    cluster = start_cluster(*OPTIONS, "--shard-servers=2", "--controller-options=rebalance-delay=1")
    load_database(cluster)
    for number in range(DATABASE_COUNT):
        cluster.run("database", "create", f"empty-{number}", "--shards=8")
    cluster.start("--shard-servers=4")
    print("join:", wait_for_even_shards(cluster, 4))
    cluster.kill_node("shard-1")
    print("leave:", wait_for_even_shards(cluster, 3))
    cluster.start_node("shard-1")
    print("return:", wait_for_even_shards(cluster, 4))
    cluster.verify_database("db")


def test_log_spreads_to_new_zones_and_survives_loss_of_one(start_cluster, load_database):
    cluster = start_cluster(*OPTIONS, "--shard-servers=1", "--controller-options=rebalance-delay=1")
    commit_lsn = load_database(cluster)
    start_time = time.monotonic()
    for zone in "bc":
        cluster.start_extra_node(cluster.get_node("log-1"), f"log-{zone}", f"--zone={zone}")
    cluster.start_extra_node(cluster.get_node("shard-1"), "shard-b", "--zone=b")

    def has_spread(name):
        log = cluster.show_database(name)["log"]
        return {"log-b", "log-c"} <= set(log["members"]) and len(log["members"]) == 3

    wait_until(lambda: has_spread("db"), "the log has a member in each zone", timeout_seconds=180)
    print(f"zones: {time.monotonic() - start_time:.1f} s")
    cluster.run("database", "create", "new", "--shards=1")
    assert has_spread("new")
    cluster.kill_node("log-1", "log-2", "log-3", "shard-1")
    assert cluster.show_database("db")["commit_lsn"] == commit_lsn
    cluster.verify_database("db")


def test_sealed_parent_retires_and_its_objects_are_deleted(start_cluster, wal_directory):
    cluster = start_cluster(
        *OPTIONS, "--shard-servers=2", "--controller-options=collection-interval=1"
    )
    append = ["wal", "append", "db", f"--wal-directory={wal_directory}"]
    cluster.run("database", "create", "db", "--shards=1", "--stripe-size=4", "--retention=1")
    cluster.run(*append, "--until-lsn=0/1100000")
    cluster.run("shard", "split", "db", "--shard=1")

    def list_parent_objects():
        return list(cluster.directory.glob("objects/databases/*/shards/1-*.manifest"))

    def list_parent_replicas():
        shards = cluster.show_database("db")["shards"]
        return [name for shard in shards if shard["id"] == 1 for name in shard["replicas"]]

    assert list_parent_replicas()
    wait_until(list_parent_objects, "the parent has flushed after the split")
    cluster.run(*append)
    start_time = time.monotonic()
    wait_until(lambda: not list_parent_replicas(), "the parent has retired")
    wait_until(lambda: not list_parent_objects(), "the parent's manifests are deleted")
    print(f"retirement: {time.monotonic() - start_time:.1f} s")
    assert sum(count_shards_by_server(cluster)) == 2
    cluster.verify_database("db")


def test_right_child_migrates_immediately_after_its_split(start_cluster):
    cluster = start_cluster(*OPTIONS, "--shard-servers=3")
    cluster.run("database", "create", "db", "--shards=1")
    shard_id = 1
    # The split's own migration cannot have the operator's target in every round.
    for name in ("shard-1", "shard-2", "shard-3", "shard-2"):
        shard_id = cluster.run_json("shard", "split", "db", f"--shard={shard_id}")["children"][1][
            "id"
        ]
        shard = cluster.run_json("shard", "migrate", "db", f"--shard={shard_id}", f"--to={name}")
        assert shard["server"] == name
