"""Clients that keep running while their cluster is reverted to a snapshot of its directories."""

import shutil

import pytest
from pagestore import PagestoreError

from tests.support.admin_api import HttpClient
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator, make_key


def find_controller_address(api, name):
    controllers = api.call("GET", "/v1/cluster")["controllers"]
    return next((node["address"] for node in controllers if node["name"] == name), None)


@pytest.mark.parametrize(
    ("operation", "adds_controller"), [("read", False), ("append", False), ("read", True)]
)
def test_client_does_not_reach_a_later_database(
    start_cluster, create_client, operation, adds_controller
):
    def start_and_create_database(name):
        cluster.start()
        if not adds_controller:
            cluster.run("database", "create", name, "--shards=1")
            return
        process = cluster.start_extra_node(cluster.get_node("controller-1"), "added")
        api = HttpClient.connect(cluster, "controller-1")
        address = wait_until(lambda: find_controller_address(api, "added"), "added is listed")
        cluster.kill_node("controller-1")
        options = [f"--controller={address}", f"--credentials={cluster.directory}/credentials"]
        cluster.run("database", "create", name, "--shards=1", *options)
        process.kill()
        process.wait()
        cluster.start()

    cluster, wal, other_wal = start_cluster(*SIZE_OPTIONS), WalGenerator(1), WalGenerator(2)
    cluster.stop()
    for name in ("data", "objects"):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
    start_and_create_database("db")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        wal.append_page_image(make_key(0))
        lsn = driver.append_bytes(wal.take_chunk().content)

        cluster.stop()
        for name in ("data", "objects"):
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
        start_and_create_database("other")
        other_database = create_client(cluster).open_database("other")
        other_wal.append_page_image(make_key(0))
        assert other_database.open_writer().append(other_wal.take_chunk()) == lsn

        content = wal.make_chunk().content if operation == "append" else b""
        command = f"append {len(content)}" if content else f"get_pages {lsn} 0"
        with pytest.raises(PagestoreError):
            driver.run_command(command, content)
    assert other_database.get_commit_lsn() == lsn
