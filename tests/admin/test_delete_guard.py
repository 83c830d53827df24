"""`database delete` without --force, for writers that are idle when the log's servers change."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, append_pages, assert_pages_match
from tests.support.cluster import wait_until
from tests.support.log_servers import wait_for_log_servers
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator


def assert_deletion_is_refused(cluster):
    assert b"has a live writer" in cluster.run("database", "delete", "db", check=False).stderr


@pytest.mark.parametrize("change", ["drain", "restart"])
def test_idle_writer_is_found_after_its_first_leader_is_gone(start_cluster, create_client, change):
    cluster = start_cluster(*SMALL_CLUSTER, "--log-servers=4")
    cluster.run("database", "create", "db", "--shards=1")
    with create_client(cluster) as client:
        writer, wal = client.open_database("db").open_writer(), WalGenerator()
        writer.append(wal.make_chunk())
        leader = cluster.show_database("db")["log"]["leader"]
        if change == "drain":
            cluster.run("node", "drain", leader)
        else:
            cluster.restart_node(leader)
            writer.append(wal.make_chunk())
        assert_deletion_is_refused(cluster)
    wait_until(
        lambda: cluster.run("database", "delete", "db", check=False).returncode == 0,
        "the closed connection is noticed",
    )


def test_follower_that_has_received_no_record_is_found(start_cluster, tmp_path):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    follower = cluster.start_command(
        "wal", "follow", "db", "--startup-timeout=300", f"--source=host={tmp_path}"
    )
    assert any("streaming_retried" in line for line in follower.stderr)
    assert_deletion_is_refused(cluster)


def test_idle_cpp_writer_is_found_after_its_server_restarts(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        for _ in range(2):  # The second one destroys the first.
            driver.run_command("open_writer")
        cluster.restart_node(cluster.show_database("db")["log"]["leader"])
        wait_for_log_servers(cluster)
        assert_deletion_is_refused(cluster)


@pytest.mark.parametrize("keeps_writer", [True, False])
def test_delayed_deletion_spares_a_new_writer_without_branches(
    start_cluster, create_client, keeps_writer
):
    cluster = start_cluster(*SMALL_CLUSTER, has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1")
    wal = WalGenerator()
    with create_client(cluster) as client:
        with cluster.hold_at_hook("hold.deletion.prepared"):
            deletion = cluster.start_command("database", "delete", "db")
            cluster.wait_for_hook("hold.deletion.prepared")
            writer = client.open_database("db").open_writer()
            writer.append(wal.make_chunk())
            if not keeps_writer:
                client.close()
        assert deletion.wait() == 1
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
