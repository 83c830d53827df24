"""A warm replica serves replayed LSNs with one log replica and no primary, for one read lease."""

import time

import pytest
from pagestore import PagestoreError

from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.wal_generator import make_key


@pytest.mark.parametrize(
    ("is_follower_behind", "has_controller"),
    [(False, False), (True, True), (True, False)],
    ids=["current_follower", "with_controller", "lagging_follower"],
)
def test_secondary_serves_after_the_loss_of_two_machines(
    start_cluster, create_client, is_follower_behind, has_controller
):
    sizes = ["--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(*sizes, "--controller-options=warm-replica-reads=1")
    database = GeneratedDatabase(cluster, create_client(cluster), "db", 3600)
    database.append_pages()
    reader = create_client(cluster).open_database("db")
    lsn = reader.get_commit_lsn()

    def has_warm_replica():
        for _ in range(30):
            reader.get_page(make_key(0), lsn)
        return len(database.list_shards()[0]["replicas"]) == 2

    wait_until(has_warm_replica, "shard 1 has a warm replica")
    time.sleep(2)
    reader = create_client(cluster, 10).open_database("db")
    page = reader.get_page(make_key(0), lsn)
    leader_name = cluster.show_database("db")["log"]["leader"]
    lost_name, surviving_name = sorted({"log-1", "log-2", "log-3"} - {leader_name})
    names = [leader_name, lost_name, database.list_shards()[0]["replicas"][0]]
    if not has_controller:
        names += [node.name for node in cluster.list_nodes("controller")]
    if is_follower_behind:
        cluster.pause_node(surviving_name)
    for _ in range(40):
        database.append_pages()
    time.sleep(1)
    cluster.kill_node(*names)
    cluster.resume_node(surviving_name)
    time.sleep(2)
    assert reader.get_page(make_key(0), lsn) == page
    time.sleep(8)
    with pytest.raises(PagestoreError):
        reader.get_page(make_key(0), lsn)
