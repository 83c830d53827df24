"""A mount's read has its own --read-timeout, whatever happens to other reads."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.mount.mounting import Mount
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.open_bugs import check_promise
from tests.support.postgres import format_lsn


def read_rows(path):
    """Returns the row data of the first 128 pages."""
    with path.open("rb", buffering=0) as file:
        content = os.pread(file.fileno(), 1 << 20, 0)
    return [content[end - 912 : end] for end in range(8192, len(content) + 1, 8192)]


@pytest.fixture
def tables(start_cluster, start_server, scratch_directory):
    """Yields a cluster, a mount that is not started, and the expected rows by path."""
    cluster = start_cluster(
        *("--controllers=1", "--shard-servers=2", "--workers=1"),
        # Each server keeps one shard. Under a busy log, a suspicion would start a migration.
        "--controller-options=shard-failover-delay=3600,suspicion-timeout=3600",
    )
    server = start_server()
    paths = []
    for index in range(8):
        server.run_sql(
            f"""CREATE TABLE t{index} WITH (fillfactor = 10) AS
            SELECT id, repeat('x', 900) FROM generate_series(1, 300) AS id"""
        )
        paths.append(server.run_sql(f"SELECT pg_relation_filepath('t{index}')"))
    server.run_sql("CHECKPOINT")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=512, keeps_history=True)  # One shard for a table.
    lsn = server.mark_lsn()
    database.append()
    with Mount(database, f"--lsn={format_lsn(lsn)}", scratch_directory) as mount:
        rows = {mount.mount_point / path: read_rows(server.data_directory / path) for path in paths}
        yield cluster, mount, rows


def test_read_outlasts_the_timeout_of_an_earlier_read(tables):
    cluster, mount, expected_rows = tables
    first_path, second_path, *_ = expected_rows
    mount.start("--read-timeout=16")
    cluster.pause_node("shard-1", "shard-2")
    with ThreadPoolExecutor() as pool:
        earlier_read = pool.submit(read_rows, first_path)
        time.sleep(15)
        read = pool.submit(read_rows, second_path)
        time.sleep(3)
        cluster.resume_node("shard-1", "shard-2")
        assert read.result() == expected_rows[second_path]
        assert earlier_read.exception() or earlier_read.result() == expected_rows[first_path]


def test_unavailable_shard_fails_no_read_of_another_shard(tables):
    cluster, mount, expected_rows = tables
    mount.start("--read-timeout=6")
    cluster.kill_node("controller-1")  # Prevents a failover.
    actual_rows = {}
    for name in ("shard-1", "shard-2"):
        cluster.pause_node(name)
        with ThreadPoolExecutor(len(expected_rows) + 1) as pool:
            pool.submit(read_rows, list(expected_rows)[1])  # Not on the control page's shard.
            time.sleep(0.5)
            reads = {path: pool.submit(read_rows, path) for path in expected_rows}
        cluster.resume_node(name)
        time.sleep(1)  # The mount caches a failure for 0.5 s.
        actual_rows |= {path: read.result() for path, read in reads.items() if not read.exception()}
    assert len(actual_rows) >= 6
    assert actual_rows == {path: expected_rows[path] for path in actual_rows}


def test_fetch_needs_only_the_shard_of_its_pages(tables):
    cluster, mount, expected_rows = tables
    mount.start("--read-timeout=6")
    assert len({shard["server"] for shard in cluster.show_database("db")["shards"]}) == 2
    cluster.kill_node("controller-1")  # Prevents a failover.
    actual_rows = {}
    for name in ("shard-1", "shard-2"):
        cluster.pause_node(name)
        time.sleep(1)  # The mount caches a failure for 0.5 s, and an identity check for 0.1 s.
        with ThreadPoolExecutor(len(expected_rows)) as pool:
            reads = {path: pool.submit(read_rows, path) for path in expected_rows}
        cluster.resume_node(name)
        actual_rows |= {path: read.result() for path, read in reads.items() if not read.exception()}
    assert actual_rows == {path: expected_rows[path] for path in actual_rows}
    failed_paths = expected_rows.keys() - actual_rows.keys()
    check_promise(not failed_paths, f"reads fail without either server: {failed_paths}")
