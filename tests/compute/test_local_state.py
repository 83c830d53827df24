"""The bounds of the cache directory, and damage to it."""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from tests.support.cluster import wait_until
from tests.support.compute import Compute

CREATE_TABLE = (
    "create table t as select id, repeat('x', 500) padding from generate_series(1, 40000) id"
)
SUM_QUERY = "select sum(id) from t"
EXPECTED_SUM = [(40000 * 40001 // 2,)]


def get_used_mib(compute):
    return sum(path.stat().st_size for path in compute.cache_directory.iterdir()) / 2**20


def damage_file(path):
    with path.open("r+b") as file:
        for offset in range(8000, path.stat().st_size, 8192):
            os.pwrite(file.fileno(), b"damage", offset)


def test_load_beyond_the_cache_stays_within_its_size(create_database, start_compute):
    create_database()
    compute = start_compute(cache_mib=4, shared_buffers="1MB")
    compute.run_client("pgbench", "--initialize", "--scale=3")
    compute.run_sql("checkpoint")
    assert (compute.cache_directory / "compute-pages").stat().st_size <= 4 * 2**20
    wait_until(lambda: get_used_mib(compute) < 6, "the residuals have been released")
    compute.drop_kernel_cache()
    assert compute.run_sql("select count(*) from pgbench_accounts where abalance = 0") == [
        (300000,)
    ]


def test_damaged_fetched_pages_are_fetched_again(create_database, start_compute):
    create_database()
    start_compute().run_sql(CREATE_TABLE, "vacuum (freeze, analyze)")
    compute = start_compute(shared_buffers="1MB", autovacuum="off")
    [(path,)] = compute.run_sql("select pg_relation_filepath('t')")
    expected = (compute.mount_point / path).read_bytes()
    damage_file(compute.cache_directory / "compute-pages")
    compute.drop_kernel_cache()
    assert (compute.mount_point / path).read_bytes() == expected
    assert compute.read_metric("damaged_blocks_total") > 0
    assert compute.read_metric("replacements_total") == 0


@pytest.mark.parametrize(
    "damage", [damage_file, lambda path: os.truncate(path, 0)], ids=["overwritten", "truncated"]
)
def test_damaged_written_pages_replace_the_server(create_database, start_compute, damage):
    create_database()
    compute = start_compute(shared_buffers="1MB", autovacuum="off")
    compute.run_sql(CREATE_TABLE, "checkpoint")
    compute.drop_kernel_cache()
    for path in compute.cache_directory.iterdir():
        damage(path)
    with pytest.raises(psycopg2.Error):
        compute.run_sql(SUM_QUERY)
    compute.wait_for_server(2)
    assert compute.run_sql(SUM_QUERY) == EXPECTED_SUM


def test_deleted_cache_directory_has_no_effect(create_database, start_compute):
    create_database()
    compute = start_compute(cache_mib=4, shared_buffers="1MB")
    compute.run_sql(CREATE_TABLE)
    shutil.rmtree(compute.cache_directory)
    compute.drop_kernel_cache()
    assert compute.run_sql(SUM_QUERY) == EXPECTED_SUM
    compute.stop()


def test_unlogged_and_temporary_data_have_a_quota(create_database, start_compute):
    create_database()
    compute = start_compute(
        "--local-data-mib=8", cache_mib=1, shared_buffers="1MB", work_mem="64kB", temp_buffers="1MB"
    )
    rows = "select generate_series(1, {}) id, repeat('x', 500) padding"
    for statement in [
        f"create unlogged table u as {rows}; select count(*) from u",
        f"create temporary table t as {rows}; select count(*) from t",
        f"select count(padding) from ({rows} order by 1 desc) sorted",
    ]:
        with compute.open_session() as session:
            with pytest.raises(psycopg2.errors.DiskFull):
                session.run_sql(statement.format(40000))
            assert get_used_mib(compute) < 11
            wait_until(lambda: compute.read_metric("local_bytes") < 5 * 2**20, "the space is free")
            assert session.run_sql(statement.format(4000)) == [(4000,)]
    assert compute.run_sql("checkpoint", "select sum(id) from u") == [(4000 * 4001 // 2,)]
    assert compute.read_metric("replacements_total") == 0


def test_index_build_beyond_the_quota_fails_alone(create_database, start_compute):
    """An SP-GiST build logs its pages only at its end."""
    create_database()
    compute = start_compute("--local-data-mib=2", cache_mib=1, shared_buffers="1MB")
    compute.run_sql(
        "create table t as select generate_series(1, 20000) id",
        "create function make_key(id int) returns text immutable language plpgsql as $$ begin "
        "perform pg_advisory_lock(1) where id = 15000; "
        "return repeat(sha512(id::text::bytea)::text, 3); end $$",
    )
    with ThreadPoolExecutor() as executor:
        with compute.open_session() as session:
            session.run_sql("select pg_advisory_lock(1)")
            build = executor.submit(
                compute.run_sql, "create index on t using spgist (make_key(id))"
            )

            def exceeds_quota():
                compute.drop_kernel_cache()
                return build.done() or compute.read_metric("local_bytes") > 2 * 2**20

            wait_until(exceeds_quota, "the build exceeds the quota")
        assert isinstance(build.exception(), psycopg2.errors.DiskFull)
    assert compute.run_sql("checkpoint", "insert into t values (1)", "select count(*) from t") == [
        (20001,)
    ]
    assert compute.read_metric("replacements_total") == 0


@pytest.mark.expects_events("cache_write_failed")
def test_full_cache_disk_loses_no_commit(disks, cluster, create_database, scratch_directory):
    create_database()
    with Compute(cluster, "db", scratch_directory / "compute") as compute:
        compute.cache_directory = disks.mount_ext4("cache", 8)
        compute.start(cache_mib=64, settings={"shared_buffers": "1MB", "autovacuum": "off"})

        # A scan is correct, and replaces no server, while it reads the pages from memory.
        def scan_and_check_replacement():
            compute.drop_kernel_cache()
            assert compute.run_sql(SUM_QUERY) == EXPECTED_SUM
            return "server_replaced" in compute.read_log()

        with contextlib.suppress(psycopg2.Error, OSError):
            compute.run_sql("create table small as select 1 id", CREATE_TABLE, "checkpoint")
            wait_until(scan_and_check_replacement, "a scan reads an unwritten page")
        compute.wait_for_server(2)
        assert "cache_write_failed" in compute.read_log()
        assert compute.run_sql("table small") == [(1,)]
