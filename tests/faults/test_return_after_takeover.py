"""Shards with reads return to a restarted server, also after a controller's takeover."""

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import SMALL_CLUSTER
from tests.faults.test_return_after_degradation import list_primaries
from tests.support.cluster import wait_until
from tests.support.open_bugs import wait_for_promise

RETURN_TIMEOUT_SECONDS = 15


def test_shards_with_reads_return_after_a_takeover(start_cluster, create_client):
    def read_pages_and_list_primaries():
        for database in databases:
            database.check_pages()
        return list_primaries(databases)

    cluster = start_cluster(*SMALL_CLUSTER, "--controller-options=rebalance-delay=3")
    client = create_client(cluster, 60)
    # A difference of four shards would start a rebalancing by count.
    databases = [GeneratedDatabase(cluster, client, f"db{index}", 3600) for index in range(3)]
    for database in databases:
        database.move_shard("shard-1")
        database.append_pages()
    cluster.kill_node("shard-1")
    wait_until(lambda: "shard-1" not in read_pages_and_list_primaries(), "the shards fail over")
    cluster.restart_node("controller-1")
    cluster.find_active_controller()
    cluster.start_node("shard-1")
    wait_for_promise(
        lambda: "shard-1" in read_pages_and_list_primaries(),
        "a shard returns to shard-1",
        RETURN_TIMEOUT_SECONDS,
    )
