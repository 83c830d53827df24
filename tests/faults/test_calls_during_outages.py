"""Calls that wait or fail for as long as some nodes are down."""

import time

import pytest
from pagestore import PagestoreError

from tests.faults.test_log_elections import list_followers
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator, make_key

RETRY_SECONDS = 8


def create_database(cluster, create_client):
    """Returns a function that reads a cached page, and retries for RETRY_SECONDS."""
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    wal.append_page_image(make_key(0))
    lsn = database.open_writer().append(wal.take_chunk())
    database.get_page(make_key(0), lsn)
    reader = create_client(cluster, RETRY_SECONDS).open_database("db")

    def read_page():
        assert reader.get_page(make_key(0), lsn).content == wal.pages[make_key(0)]

    return read_page


def kill_role(cluster, role):
    cluster.kill_node(*(node.name for node in cluster.list_nodes(role)))


def check_call_succeeds(function):
    try:
        function()
    except PagestoreError as error:
        check_promise(False, str(error))


def test_errors_name_the_step_that_ends_the_wait(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    lsn = writer.append(wal.make_chunk())
    reader = create_client(cluster, 3).open_database("db")
    kill_role(cluster, "controller")
    kill_role(cluster, "shard-server")
    with pytest.raises(PagestoreError, match="check the controllers and etcd"):
        reader.get_page(make_key(0), lsn)


@open_bug("bug-reads-need-log-majority")
def test_cached_page_is_readable_without_a_log_majority(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    read_page = create_database(cluster, create_client)
    cluster.kill_node("log-1", "log-2")
    time.sleep(11)  # Every read lease from before the kill lasts at most 10 s.
    check_call_succeeds(read_page)


@open_bug("bug-control-plane-outage-blocks-calls")
def test_database_opens_by_name_without_etcd(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    create_database(cluster, create_client)
    kill_role(cluster, "etcd")
    check_call_succeeds(lambda: create_client(cluster, RETRY_SECONDS).open_database("db"))


@open_bug("bug-control-plane-outage-blocks-calls")
@pytest.mark.parametrize("role", ["etcd", "controller"])
def test_shard_fails_over_without_the_control_plane(start_cluster, create_client, role):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1")
    read_page = create_database(cluster, create_client)
    primary_name = cluster.show_database("db")["shards"][0]["server"]
    kill_role(cluster, role)
    cluster.kill_node(primary_name)
    check_call_succeeds(read_page)


@open_bug("bug-control-plane-outage-blocks-calls")
def test_appointed_leader_is_elected_without_etcd(start_cluster, create_client):
    def count_appointments():
        metrics = cluster.read_metrics("controller-1")
        return metrics["pagestore_controller_leader_appointments_total"]

    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    writer = create_client(cluster, RETRY_SECONDS).open_database("db").open_writer()
    log, follower_names = cluster.show_database("db")["log"], list_followers(cluster)
    appointment_count = count_appointments()
    cluster.pause_node(*follower_names)
    cluster.restart_node(log["leader"])
    wait_until(lambda: count_appointments() > appointment_count, "a leader is appointed")
    kill_role(cluster, "etcd")
    cluster.resume_node(*follower_names)
    check_call_succeeds(lambda: writer.append(WalGenerator().make_chunk()))


@open_bug("bug-read-waits-for-retry-timeout")
def test_read_is_answered_or_refused_within_5_seconds(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    read_page = create_database(cluster, create_client)
    kill_role(cluster, "shard-server")
    start_time = time.monotonic()
    with pytest.raises(PagestoreError):
        read_page()
    seconds = time.monotonic() - start_time
    check_promise(seconds < 5.5, f"the read has waited {seconds:.1f} s")
