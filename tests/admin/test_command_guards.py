"""The guard of `database delete` and the timeout of `node wait`, while nodes restart."""

import pytest

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, wait_for_log_servers
from tests.support.open_bugs import check_promise
from tests.support.wal_generator import WalGenerator


def test_idle_library_writer_is_found_after_its_server_restarts(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer = create_client(cluster).open_database("db").open_writer()
    writer.append(WalGenerator().make_chunk())
    cluster.restart_node(cluster.show_database("db")["log"]["leader"])
    wait_for_log_servers(cluster)
    result = cluster.run("database", "delete", "db", check=False)
    check_promise(result.returncode != 0, "a database with an open writer is deleted")


@pytest.mark.parametrize("stopped_name", ["log-1", "controller-1"])
def test_node_wait_fails_at_its_timeout(start_cluster, stopped_name):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.kill_node(stopped_name)
    command = cluster.start_command("node", "wait", "log-1", "--timeout=4")
    wait_until(command.poll, "node wait --timeout=4 fails", 15)
