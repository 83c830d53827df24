"""A shard server's large packets to clients are lost, but its uploads succeed."""

from pagestore import PagestoreError

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import SMALL_CLUSTER
from tests.support.network import get_port_range
from tests.support.open_bugs import wait_for_promise
from tests.support.wal_generator import make_key

TIMEOUT_SECONDS = 15


def test_shard_leaves_server_that_can_only_upload(network, start_cluster, create_client):
    def is_readable():
        try:
            return create_client(cluster, 3).open_database("db").get_page(make_key(0), lsn)
        except PagestoreError as error:
            print(error)
            return False

    cluster = start_cluster(*SMALL_CLUSTER)
    client = create_client(cluster)
    database = GeneratedDatabase(cluster, client, retention_seconds=86400)
    database.append_pages()
    database.check_pages()
    lsn = client.open_database("db").get_commit_lsn()
    primary = cluster.get_node(database.list_shards()[0]["server"])
    # A TLS handshake still succeeds.
    network.drop_packets(f"tcp sport {get_port_range(primary)} meta length > 4000")
    wait_for_promise(is_readable, "block 0 is readable", TIMEOUT_SECONDS)
