"""Outdated or foreign responses that are equal to correct ones in another history."""

from tests.faults.test_quarantine import create_database, source
from tests.faults.test_quarantine_outages import wait_for_idle_flush
from tests.support.log_servers import wait_for_log_servers

__all__ = ["create_database", "source"]


def test_failure_survives_a_restart_with_only_a_lagging_log_replica(network, create_database):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", "--shard-server-options=idle-timeout=1"
    )
    cluster, log_names = database.cluster, {"log-1", "log-2", "log-3"}
    network.tag_nodes(cluster, *log_names)
    wait_for_log_servers(cluster)
    lsn = database.append_altered_record()
    wait_for_idle_flush(cluster, lsn)
    follower_name = min(log_names - {cluster.show_database("db")["log"]["leader"]})
    majority_names = log_names - {follower_name}
    for name in majority_names:
        network.block_connections(cluster, name, follower_name)
        network.block_connections(cluster, follower_name, name)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    cluster.kill_node("shard-1", *majority_names)
    moved_directory.rename(store_directory)
    cluster.start_node("shard-1")
    assert database.read_page_state(lsn) != "altered", "the failed page is served again"
    network.remove_rules()
    cluster.start()
    assert database.read_page_state(lsn) == "quarantined"
