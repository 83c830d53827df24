"""The metric of PagestoreReadsFailing should count reads that fail as a whole request."""

import pytest
from pagestore import PagestoreError

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator, make_key

KEY_COUNT = 100  # More than the background audit reads in one window.


@open_bug("bug-failed-requests-raise-no-alert")
def test_failed_read_at_a_committed_lsn_is_counted(network, start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    network.tag_nodes(cluster, "shard-1")
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    writer = database.open_writer()
    database.get_page(make_key(0), writer.append(wal.make_chunk()))
    log_names = [node.name for node in cluster.list_nodes("log-server")]
    for name in log_names:
        network.block_connections(cluster, "shard-1", name)
    cluster.kill_node(*log_names)  # Ends the established stream.
    for name in log_names:
        cluster.start_node(name)
    lsn = writer.append(wal.make_chunk())

    reader = create_client(cluster, 8).open_database("db")
    with pytest.raises(PagestoreError) as failure:
        reader.get_pages([make_key(block) for block in range(KEY_COUNT)], lsn)
    failed_key_count = cluster.sum_metric("pagestore_shard_failed_keys_total")
    check_promise(failed_key_count >= KEY_COUNT, f"{failed_key_count=} after {failure.value}")
