"""Clients that keep running while another cluster is created with the same addresses and keys."""

import contextlib
import shutil
import signal

import pytest
from pagestore import ErrorCode, PagestoreError

from tests.support.cluster import wait_until
from tests.support.follower import FollowerService
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


def replace_cluster(cluster):
    cluster.stop()
    for name in ("data", "objects"):
        shutil.rmtree(cluster.directory / name)
    cluster.start()


def get_commit_lsn(cluster):
    return parse_lsn(cluster.show_database("db")["commit_lsn"] or "0/0")


@pytest.mark.parametrize("operation", ["read", "append"])
def test_library_client_refuses_a_replaced_cluster(start_cluster, create_client, operation):
    def create_database(name, wal):
        cluster.run("database", "create", name, "--shards=1")
        database = create_client(cluster).open_database(name)
        writer = database.open_writer()
        wal.append_page_image(make_key(0))
        writer.append(wal.take_chunk())
        return database, writer

    cluster, wal = start_cluster(*SIZE_OPTIONS), WalGenerator(1)
    database, writer = create_database("db", wal)
    replace_cluster(cluster)
    other_database, _ = create_database("other", WalGenerator(2))
    lsn = wal.end_lsn
    with contextlib.suppress(PagestoreError):
        if operation == "read":
            wrong_count = count_wrong_pages(database, wal.pages, lsn)
            check_promise(wrong_count == 0, 'the client of "db" has read a page of "other"')
        else:
            writer.append(wal.make_chunk())
    check_promise(other_database.get_commit_lsn() == lsn, 'the writer of "db" has changed "other"')


def test_paused_follower_refuses_a_replaced_cluster(start_cluster, start_server):
    cluster, server = start_cluster(*SIZE_OPTIONS), start_server()
    cluster.run("database", "create", "db", "--shards=1")
    follower = cluster.start_command(
        "wal", "follow", "db", "--startup-timeout=300", f"--source={server.conninfo}"
    )
    wait_until(lambda: get_commit_lsn(cluster), "the follower has appended")
    follower.send_signal(signal.SIGSTOP)  # It would exit while the new cluster has no database.
    replace_cluster(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    server.run_sql("CREATE TABLE later AS SELECT 1")
    server.mark_lsn()
    follower.send_signal(signal.SIGCONT)
    wait_until(
        lambda: follower.poll() or get_commit_lsn(cluster), "the follower exits or appends", 120
    )
    check_promise(not get_commit_lsn(cluster), "the follower has appended to another cluster")


@pytest.mark.parametrize("operation", ["read", "append"])
def test_cpp_library_refuses_a_replaced_cluster(start_cluster, operation):
    def create_database(name, wal):
        cluster.run("database", "create", name, "--shards=1")
        driver = stack.enter_context(SdkDriver(cluster, name))
        driver.run_command("open_writer")
        wal.append_page_image(make_key(0))
        driver.append_bytes(wal.take_chunk().content)
        return driver

    cluster, wal = start_cluster(*SIZE_OPTIONS), WalGenerator()
    with contextlib.ExitStack() as stack:
        driver, lsn = create_database("db", wal), wal.end_lsn
        replace_cluster(cluster)
        other_driver = create_database("db", WalGenerator())
        content = wal.make_chunk().content if operation == "append" else b""
        with pytest.raises(PagestoreError) as failure:
            driver.run_command(
                f"append {len(content)}" if content else f"get_pages {lsn} 0", content
            )
        assert failure.value.code == ErrorCode.NOT_FOUND
        assert other_driver.run_command("get_commit_lsn") == [lsn]


def test_follower_service_refuses_a_replaced_cluster(start_cluster, start_server):
    def get_failure_count():
        return service.read_metric("failures_total", "db")

    cluster, server = start_cluster(*SIZE_OPTIONS), start_server()
    cluster.run("database", "create", "db", "--shards=1")
    service = FollowerService(cluster, [{"name": "db", "source": server.conninfo}])
    wait_until(lambda: get_commit_lsn(cluster), "the follower has appended")
    replace_cluster(cluster)
    cluster.run("database", "create", "db", "--shards=1")
    server.run_sql("CREATE TABLE later AS SELECT 1")
    min_count = get_failure_count() + 2
    wait_until(
        lambda: get_failure_count() >= min_count or get_commit_lsn(cluster),
        "a restart of the follower fails or appends",
        120,
    )
    assert not get_commit_lsn(cluster)
