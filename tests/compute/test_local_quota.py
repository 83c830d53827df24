"""Local data that a compute cannot refuse."""

import contextlib
from pathlib import Path

import psycopg2
import pytest

from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-local-quota-is-enforced-late")
def test_residuals_of_a_running_transaction_stay_within_the_quota(create_database, start_compute):
    create_database()
    compute = start_compute("--local-data-mib=1", cache_mib=1, shared_buffers="1MB")
    compute.run_sql("create table t (id int)")
    with compute.open_session() as session, contextlib.suppress(psycopg2.errors.DiskFull):
        # The WAL omits command IDs, so each page has a residual until the transaction ends.
        session.run_sql(
            "begin",
            "do $$ begin for id in 1..1000000 loop insert into t values (id); end loop; end $$",
        )
        compute.run_sql("checkpoint")
        compute.drop_kernel_cache()
        local_bytes = compute.read_metric("local_bytes")
        check_promise(local_bytes <= 2**20, f"no statement has failed at local_bytes={local_bytes}")


def count_waits(process_id):
    status = Path(f"/proc/{process_id}/status").read_text()
    return int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])


def test_temporary_file_needs_no_request_for_each_read(create_database, start_compute):
    create_database()
    with start_compute(work_mem="64kB").open_session() as session:
        [(process_id,)] = session.run_sql("select pg_backend_pid()")
        rows = "select repeat('x', 1000) from generate_series(1, 8000)"  # 1,000 pages.
        session.run_sql("begin", f"declare wide cursor with hold for {rows}", "commit")
        first_wait_count = count_waits(process_id)
        assert len(session.run_sql("move 7999 in wide", "fetch all in wide")) == 1
        assert count_waits(process_id) - first_wait_count < 100


def test_cached_temporary_file_beyond_the_quota_fails_only_its_statement(
    create_database, start_compute
):
    create_database()
    compute = start_compute("--local-data-mib=300", temp_buffers="1MB", work_mem="64kB")
    with compute.open_session() as reader, compute.open_session() as writer:
        reader.run_sql("create temp table note as select generate_series(1, 100000) id")
        rows = "select repeat('x', 1000) from (select generate_series(1, 8000000)) ids"
        with pytest.raises(psycopg2.errors.DiskFull):
            writer.run_sql(f"with wide as materialized ({rows}) select count(*) from wide")
        assert reader.run_sql("select count(*) from note") == [(100000,)]
        wait_until(lambda: compute.read_metric("local_bytes") < 2**23, "the quota is free")
        assert writer.run_sql("select count(*) from generate_series(1, 100000)") == [(100000,)]
    assert compute.read_metric("replacements_total") == 0


@pytest.mark.parametrize("initdb_options", [(), ("--data-checksums",)], ids=["plain", "checksums"])
def test_large_command_keeps_its_command_id_without_a_residual_for_each_page(
    create_database, start_compute, initdb_options
):
    create_database(*initdb_options)
    compute = start_compute(cache_mib=4, shared_buffers="1MB", autovacuum="off")
    compute.run_sql("create table archive (body text)")
    insert = "insert into archive select repeat('x', 1000) from generate_series(1, 14000)"
    with compute.open_session() as session:
        session.run_sql("begin", "truncate archive", insert)  # 2,000 pages.
        session.run_sql("declare earlier cursor for select count(*) from archive", insert)
        compute.run_sql("checkpoint")
        compute.drop_kernel_cache()
        assert compute.read_metric('residuals{cause="command_id"}') < 200
        assert session.run_sql("fetch earlier") == [(14000,)]
        counts = session.run_sql("select count(*) from archive group by cmin::text")
        assert counts == [(14000,), (14000,)]
