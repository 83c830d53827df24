"""Relations of transactions that the failure of a compute has ended."""

from tests.support.cluster import wait_until
from tests.support.open_bugs import open_bug, wait_for_promise


@open_bug("bug-killed-compute-leaves-relation-files")
def test_relation_of_an_aborted_transaction_leaves_the_size(
    cluster, create_database, start_compute
):
    def get_size_mib():
        return cluster.run_json("database", "usage", "db")["logical_bytes"] >> 20

    create_database()
    compute = start_compute()
    limit_mib = wait_until(get_size_mib, "the size is measured") + 5
    with compute.open_session() as session:
        session.run_sql(
            "BEGIN",
            "CREATE TABLE report AS SELECT repeat('x', 1000) FROM generate_series(1, 14000)",
        )
        compute.run_sql("CHECKPOINT")
        wait_until(lambda: get_size_mib() > limit_mib, "the size includes the table")
        compute.kill()
    compute = start_compute()
    assert compute.run_sql("VACUUM", "CHECKPOINT", "SELECT to_regclass('report')") == [(None,)]
    wait_for_promise(lambda: get_size_mib() <= limit_mib, "the size omits the table", 10)
