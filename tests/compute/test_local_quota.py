"""Local data that a compute cannot refuse."""

import contextlib

import psycopg2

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
