"""The control plane on real processes while controllers, etcd members and servers fail."""

import json

import pytest

from tests.support.cluster import wait_until


@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize("step", ["recorded", "staged", "placed", "ready", "decided"])
def test_standby_finishes_split(start_cluster, load_database, step, fault):
    cluster = start_cluster("--controllers=2", "--shard-servers=2", has_hooks=True)
    lsn = load_database(cluster)
    with cluster.hold_at_hook(f"hold.split.{step}"):
        split = cluster.start_command("shard", "split", "db", "--shard=1")
        cluster.wait_for_hook(f"hold.split.{step}")
        active = cluster.find_active_controller()
        (cluster.kill_node if fault == "kill" else cluster.pause_node)(active)
    output, errors = split.communicate(timeout=120)
    assert split.returncode == 0, errors
    assert json.loads(output)["cutover_lsn"] == lsn
    cluster.resume_node(active)
    cluster.run("shard", "split", "db", "--shard=3")
    states = [shard["state"] for shard in cluster.show_database("db")["shards"]]
    assert states == ["sealed", "active", "sealed", "active", "active", "active"]
    cluster.run("verify", "db", f"--lsn={lsn}")


def test_appends_and_reads_need_neither_controller_nor_etcd(cluster, wal_directory):
    database_id = cluster.run_json("database", "create", "db", "--shards=3")["id"]
    cluster.kill_node("controller-1", "controller-2")
    assert cluster.show_database("db")["id"] == database_id
    cluster.kill_node("etcd-1")
    database = ["db", f"--database-id={database_id}"]
    cluster.run("wal", "append", *database, f"--wal-directory={wal_directory}")
    cluster.run("verify", *database, f"--lsn={cluster.show_database(*database)['commit_lsn']}")


def test_each_etcd_member_can_fail(start_cluster):
    cluster = start_cluster("--etcd-members=3", "--controllers=2", "--shard-servers=2")
    for number in (1, 2, 3):
        name = f"etcd-{number}"
        (cluster.pause_node if number == 2 else cluster.kill_node)(name)
        cluster.run("database", "create", name, "--shards=1")
        cluster.run("shard", "split", name, "--shard=1")
        cluster.resume_node(name)
        cluster.start_node(name)
    assert len(cluster.run_json("database", "list")["databases"]) == 3


def test_log_leader_and_shard_server_fail_over(cluster, load_database):
    lsn = load_database(cluster)
    before = cluster.show_database("db")
    cluster.pause_node(before["log"]["leader"])
    cluster.kill_node(before["shards"][0]["server"])
    cluster.run("verify", "db", f"--lsn={lsn}")
    after = cluster.show_database("db")
    assert after["log"]["leader"] != before["log"]["leader"]
    assert after["shards"][0]["server"] != before["shards"][0]["server"]


def test_every_log_server_can_lose_its_disk_in_turn(cluster, load_database):
    lsn = load_database(cluster)
    for node in cluster.list_nodes("log-server"):
        cluster.erase_disk(node.name)
        cluster.start_node(node.name)

        def has_rejoined(name=node.name):
            log = cluster.show_database("db")["log"]
            return (
                log["members"][-1] == name
                and len(log["members"]) == 3
                and not log["leaving_members"]
            )

        wait_until(has_rejoined, f"{node.name} is a member with its new disk")
    cluster.run("verify", "db", f"--lsn={lsn}")
