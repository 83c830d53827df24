"""A shard server cannot send large packets, but the replies to one busy reader still arrive."""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

from pagestore import PagestoreError

from tests.faults import actions
from tests.faults.generated_database import GeneratedDatabase
from tests.faults.test_shard_server_without_large_packets import check_shard_leaves, cluster
from tests.support.wal_generator import make_key

__all__ = ["cluster"]


def test_shard_leaves_server_that_cannot_send_pages(network, cluster, create_client):
    def read_absent_pages():
        while not is_stopped.wait(0.05):
            with contextlib.suppress(PagestoreError):
                reader.get_page(make_key(1000), lsn)

    network.tag_nodes(cluster, "shard-1")
    actions.wait_until_servers_are_up(cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 6), retention_seconds=86400)
    database.move_shard("shard-1")
    database.append_pages()
    database.check_pages()
    reader = create_client(cluster, 6).open_database("db")
    lsn = reader.get_commit_lsn()
    reader.get_page(make_key(0), lsn)
    is_stopped = threading.Event()
    with ThreadPoolExecutor(1) as executor:
        reads = executor.submit(read_absent_pages)
        try:
            is_stopped.wait(3)  # The sample of check_pages expires.
            network.drop_packets(f"meta skgid {cluster.group_ids['shard-1']} meta length > 1500")
            database.append_pages(1)
            check_shard_leaves(database)
        finally:
            is_stopped.set()
        reads.result()
