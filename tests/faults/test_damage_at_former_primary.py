"""A client whose route names only a former primary reads a damaged, repairable block."""

import contextlib
import time
import zlib

import pytest
from pagestore import PagestoreError

from tests.faults import actions
from tests.support.cluster import wait_until
from tests.support.sdk_driver import SdkDriver
from tests.support.stored_objects import flip_bit, list_objects
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


@pytest.fixture
def exit_stack():
    with contextlib.ExitStack() as stack:
        yield stack


@pytest.mark.parametrize("library", ["python", "cpp"])
def test_read_causes_the_repair_of_a_layer(start_cluster, create_client, exit_stack, library):
    cluster = start_cluster(
        "--controllers=1",
        "--shard-servers=2",
        "--workers=1",
        "--controller-options=warm-replica-reads=1",
    )
    cluster.run("database", "create", "db", "--shards=1")
    database, idle_database = (create_client(cluster).open_database("db") for _ in range(2))
    idle_driver = exit_stack.enter_context(SdkDriver(cluster, "db"))
    wal = WalGenerator()
    for block in range(64):
        wal.append_page_image(make_key(block))
    database.open_writer().append(wal.take_chunk())

    def read_and_list_replicas():
        database.get_pages([make_key(block) for block in range(1000, 1100)], wal.end_lsn)
        return cluster.show_database("db")["shards"][0]["replicas"]

    wait_until(lambda: len(read_and_list_replicas()) == 2, "the shard has a warm replica")
    wait_until(lambda: list_objects(cluster, "manifest"), "the primary has flushed for it")
    time.sleep(1)  # For the publication.
    primary_name = read_and_list_replicas()[0]
    cluster.pause_node(primary_name)
    wait_until(
        lambda: cluster.show_database("db")["shards"][0]["server"] != primary_name,
        "the warm replica is promoted",
    )
    cluster.resume_node(primary_name)
    actions.wait_until_servers_are_up(cluster)
    wait_until(lambda: primary_name in read_and_list_replicas(), "it is a secondary")
    for path in list_objects(cluster, "layer"):
        flip_bit(path, path.stat().st_size // 2)

    def is_readable():
        try:
            if library == "python":
                return count_wrong_pages(idle_database, wal.pages, wal.end_lsn) == 0
            blocks = " ".join(str(key.block) for key in wal.pages)
            checksums = idle_driver.run_command(f"get_pages {wal.end_lsn} {blocks}")
            return checksums == [zlib.adler32(page) for page in wal.pages.values()]
        except PagestoreError as error:
            print(error)
            return False

    wait_until(is_readable, "all pages are readable", 30)
    cluster.verify_database("db")
