"""Clients that keep running while their cluster is reverted to a snapshot of its directories."""

import shutil

import pytest
from pagestore import PagestoreError

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.sdk_driver import SdkDriver
from tests.support.wal_generator import WalGenerator, make_key


def test_client_does_not_reach_a_later_database(start_cluster, create_client):
    cluster, wal, other_wal = start_cluster(*SIZE_OPTIONS), WalGenerator(1), WalGenerator(2)
    cluster.stop()
    for name in ("data", "objects"):
        shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-snapshot")
    cluster.start()
    cluster.run("database", "create", "db", "--shards=1")
    with SdkDriver(cluster, "db") as driver:
        driver.run_command("open_writer")
        wal.append_page_image(make_key(0))
        lsn = driver.append_bytes(wal.take_chunk().content)

        cluster.stop()
        for name in ("data", "objects"):
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}-snapshot").rename(cluster.directory / name)
        cluster.start()
        cluster.run("database", "create", "other", "--shards=1")
        other_database = create_client(cluster).open_database("other")
        other_wal.append_page_image(make_key(0))
        assert other_database.open_writer().append(other_wal.take_chunk()) == lsn

        with pytest.raises(PagestoreError):
            driver.run_command(f"get_pages {lsn} 0")
