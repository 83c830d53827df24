"""A shard server's large packets reach all nodes and the object store, but no client."""

import os

from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import SMALL_CLUSTER
from tests.faults.test_shard_server_without_large_packets import drop_replies
from tests.support.network import get_port_range
from tests.support.open_bugs import open_bug, wait_for_promise
from tests.support.wal_generator import make_key


@open_bug("bug-large-packets-lost-only-to-clients")
def test_shard_leaves_server_whose_large_packets_reach_no_client(
    network, start_cluster, create_client
):
    def is_readable():
        try:
            return create_client(cluster, 3).open_database("db").get_page(make_key(0), lsn)
        except PagestoreError as error:
            print(error)
            return False

    cluster = start_cluster(*SMALL_CLUSTER)
    network.tag_nodes(cluster, "controller-1", "shard-1", "shard-2")
    actions.wait_until_servers_are_up(cluster)
    client = create_client(cluster, 120)
    database = GeneratedDatabase(cluster, client, retention_seconds=86400)
    database.append_pages()
    lsn = client.open_database("db").get_commit_lsn()
    # On a loaded machine, a false suspicion can move the shard in one round.
    for _ in range(3):
        database.check_pages()
        primary = cluster.get_node(database.list_shards()[0]["server"])
        drop_replies(network, os.getegid(), get_port_range(primary), min_packet_bytes=4000)
        wait_for_promise(is_readable, "block 0 is readable", 15)
        network.remove_rules()
