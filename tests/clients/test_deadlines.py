"""Deadlines, failover and error causes of both clients, against real processes.

The bounds on time are the promised ones plus SLACK_SECONDS for a loaded machine. The simulator
checks the exact ones in src/client/client_test.cc.
"""

import concurrent.futures
import contextlib
import os
import subprocess
import time
from pathlib import Path

import pytest
from pagestore import Client, Credentials, Fork, PageKey, PagestoreError, Relation, parse_lsn
from pagestore.messages import WalChunk

from tests.support.cluster import BUILD_DIRECTORY, wait_until

KEY = PageKey(Relation(1663, 5, 16384), Fork.MAIN, 0)
SLACK_SECONDS = 1


def list_seeds(cluster):
    nodes = cluster.list_nodes("controller") + cluster.list_nodes("shard-server")
    return [node.address for node in nodes]


@contextlib.contextmanager
def open_python_reader(cluster, timeout_seconds):
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    with Client(list_seeds(cluster), credentials, timeout_seconds) as client:
        database = client.open_database("db")

        def read_page(lsn):
            try:
                database.get_page(KEY, lsn)
            except PagestoreError as error:
                return str(error)
            return "ok"

        yield read_page


@contextlib.contextmanager
def open_cpp_reader(cluster, timeout_seconds):
    command = [BUILD_DIRECTORY / "sdk_reader", str(1000 * timeout_seconds), *list_seeds(cluster)]
    environment = os.environ | {"PAGESTORE_CREDENTIALS": str(cluster.directory / "credentials")}
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, env=environment
    ) as process:

        def read_page(lsn):
            print(lsn, file=process.stdin, flush=True)
            return process.stdout.readline().strip()

        yield read_page
    assert process.returncode == 0


@pytest.fixture(params=[open_python_reader, open_cpp_reader], ids=["python", "cpp"])
def open_reader(request):
    return request.param


@pytest.fixture
def replicated(start_cluster, wal_directory):
    """Returns a cluster with one shard on two servers, their names, and the commit LSN."""
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        "--memory-mib=1024",
        "--controller-options=warm-replica-reads=1",
    )
    cluster.run("database", "create", "db", "--shards=1")
    cluster.run("wal", "append", "db", f"--wal-directory={wal_directory}")
    lsn = parse_lsn(cluster.show_database("db")["commit_lsn"])
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    with Client(list_seeds(cluster), credentials) as client:

        def find_two_replicas():
            database = client.open_database("db")
            database.get_pages([KEY], lsn)
            replicas = database.get_route().shards[0].replicas
            return len(replicas) == 2 and [replica.node_name for replica in replicas]

        return cluster, wait_until(find_two_replicas, "the shard has a warm replica"), lsn


def pause_nodes(cluster, *names):
    """Also waits until the signal has stopped every thread."""
    cluster.pause_node(*names)
    for name in names:
        paths = list(Path(f"/proc/{cluster.get_node(name).pid}/task").glob("*/stat"))
        wait_until(lambda paths=paths: all(map(is_stopped, paths)), f"{name} has stopped")


def is_stopped(stat_path):
    name, _, fields = stat_path.read_text().rpartition(") ")
    return fields.startswith("T") or "(iou-" in name  # The kernel's io_uring workers do not stop.


def measure_call(function, *arguments):
    start_time = time.monotonic()
    return function(*arguments), time.monotonic() - start_time


def test_calls_end_by_their_deadline(replicated, open_reader):
    cluster, names, lsn = replicated
    with open_reader(cluster, 30) as read_page, open_reader(cluster, 2) as read_with_short_timeout:
        outcome, seconds = measure_call(read_page, lsn + 8)
        assert "did not reach" in outcome
        assert 4 < seconds < 5 + SLACK_SECONDS

        outcome, seconds = measure_call(read_with_short_timeout, lsn + 8)
        assert outcome.startswith("timeout")
        assert seconds < 2 + SLACK_SECONDS

        pause_nodes(cluster, *names)
        outcome, seconds = measure_call(read_with_short_timeout, lsn)
        assert outcome.startswith(("timeout", "unavailable"))
        assert seconds < 2 + SLACK_SECONDS

        with concurrent.futures.ThreadPoolExecutor(1) as executor:
            pending_read = executor.submit(read_page, lsn)
            time.sleep(1)
            cluster.resume_node(*names)
            assert pending_read.result() == "ok"


def test_future_lsn_is_refused_in_time_when_secondary_is_down(replicated, open_reader):
    cluster, names, lsn = replicated
    with open_reader(cluster, 30) as read_page:
        assert read_page(lsn) == "ok"
        cluster.kill_node(names[1])
        outcome, seconds = measure_call(read_page, lsn + 8)
        assert "did not reach" in outcome
        assert seconds < 5 + SLACK_SECONDS


def test_other_python_calls_end_by_their_deadline_with_their_cause(replicated):
    cluster, _, lsn = replicated
    credentials = Credentials.load_directory(cluster.directory / "credentials")
    with Client(list_seeds(cluster), credentials, retry_seconds=2) as client:
        database = client.open_database("db")
        writer = database.open_writer()
        leader_address = database.get_route().get_leader_address()
        (controller,) = cluster.list_nodes("controller")
        log_names = [node.name for node in cluster.list_nodes("log-server")]
        pause_nodes(cluster, controller.name, *log_names)
        for call, address in [
            (lambda: writer.append(WalChunk(lsn, bytes(8), b"")), leader_address),
            (database.get_commit_lsn, leader_address),
            # The shard servers among the seeds answer that they lack the role for this.
            (client.list_databases, controller.address),
        ]:
            start_time = time.monotonic()
            with pytest.raises(PagestoreError, match=address):
                call()
            assert time.monotonic() - start_time < 2 + SLACK_SECONDS


def test_silent_servers_are_passed_over(replicated, open_reader):
    cluster, names, lsn = replicated
    # The route cannot change now, so only the client can avoid the primary.
    pause_nodes(cluster, cluster.find_active_controller())
    with open_reader(cluster, 30) as read_page:
        assert measure_call(read_page, lsn) == ("ok", pytest.approx(0, abs=0.5 + SLACK_SECONDS))
        pause_nodes(cluster, names[0])
        outcomes, seconds = measure_call(lambda: [read_page(lsn) for _ in range(20)])
        assert outcomes == ["ok"] * 20
        assert seconds < 2 * 0.5 + SLACK_SECONDS  # The primary and the controller.


def test_export_leases_its_lsn_before_it_reads(start_cluster, wal_directory, tmp_path):
    cluster = start_cluster(
        "--workers=1", "--memory-mib=1024", "--controller-options=collection-interval=0.2"
    )
    append = ["wal", "append", f"--wal-directory={wal_directory}"]
    for name in ("db", "unleased"):
        cluster.run("database", "create", name, "--shards=1", "--retention=0")
        cluster.run(*append, name, "--until-lsn=0/1100000")
    lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("export", "db", f"--lsn={lsn}", f"--output-directory={tmp_path}/export")
    for name in ("db", "unleased"):
        cluster.run(*append, name)

    def get_retention_lsn(name):
        return parse_lsn(cluster.show_database(name)["retention_lsn"])

    wait_until(lambda: get_retention_lsn("unleased") > parse_lsn(lsn), "retention advances")
    time.sleep(1)
    assert get_retention_lsn("db") <= parse_lsn(lsn)
