"""State that stays wrong after a recovery, a clock error or a restart."""

from pagestore import format_lsn, parse_lsn

from tests.faults.recovering import create_loaded_database
from tests.faults.test_controller_clock import build_clock_library
from tests.faults.test_log_elections import list_followers
from tests.faults.test_node_replacement import get_servers
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, block_archive_uploads
from tests.support.open_bugs import check_promise, wait_for_promise
from tests.support.wal_generator import WalGenerator


def test_replaced_lost_disk_is_refused_after_a_recovery(start_cluster):
    cluster = start_cluster(*SIZE_OPTIONS)
    create_loaded_database(cluster, "db")
    cluster.kill_node("log-1")
    wait_until(lambda: not get_servers(cluster)["log-1"]["is_up"], "log-1 is down")
    cluster.run("node", "mark-lost", "log-1")
    (cluster.directory / "data/log-1").rename(cluster.directory / "data/former")
    cluster.start_node("log-1")
    cluster.run("node", "wait", "log-1")
    lose_etcd(cluster)
    cluster.run("metadata", "recover")
    address = get_servers(cluster)["log-1"]["address"]

    process = cluster.start_extra_node(cluster.get_node("log-1"), "former", "--name=log-1")
    wait_until(
        lambda: process.poll() or get_servers(cluster)["log-1"]["address"] != address,
        "the former machine has started",
    )
    check_promise(
        get_servers(cluster)["log-1"]["address"] == address,
        "the lost disk has displaced its replacement",
    )


def test_lease_that_was_granted_on_a_future_clock_expires(start_cluster, create_client, tmp_path):
    offset_path, library_path = build_clock_library(tmp_path, 86400)
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.kill_node("controller-1")
    environment = cluster.environment
    cluster.environment = environment | {"LD_PRELOAD": str(library_path)}
    cluster.start()
    cluster.environment = environment
    wal = create_loaded_database(cluster, "db", "--retention=0")
    lease_lsn = wal.end_lsn
    offset_path.touch()
    cluster.run("database", "lease", "db", f"--lsn={format_lsn(lease_lsn)}", "--duration=2")
    offset_path.unlink()
    writer = create_client(cluster).open_database("db").open_writer()

    def has_advanced():
        writer.append(wal.make_chunk())
        return parse_lsn(cluster.show_database("db")["retention_lsn"]) > lease_lsn

    wait_for_promise(has_advanced, "retention passes a lease of 2 s", 15)


def test_archive_lag_includes_the_time_before_a_restart(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    block_archive_uploads(cluster)
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()
    name = list_followers(cluster)[0]

    def read_lag_seconds():
        writer.append(wal.make_chunk())  # Tells the follower the commit position.
        return cluster.read_metrics(name).get('pagestore_log_archive_lag_seconds{worker="0"}', 0)

    wait_until(lambda: read_lag_seconds() >= 12, "the first record has waited for 12 s")
    directory = cluster.directory / "data" / name
    wait_until(lambda: not any(directory.rglob("oldest-tail.new")), "no write is in progress")
    cluster.restart_node(name)
    lag_seconds = wait_until(read_lag_seconds, "the restarted server reports a lag")
    check_promise(lag_seconds >= 12, f"the lag has fallen from 12 s to {lag_seconds} s")
