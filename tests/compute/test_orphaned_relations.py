"""Relations of transactions that the failure of a compute has ended."""

from contextlib import ExitStack

from tests.compute.test_page_repairs import start_standby
from tests.compute.test_wal_serve import password_path, start_wal_server
from tests.oracle.sources import wait_for_result
from tests.support.cluster import wait_until

__all__ = ["password_path", "start_standby", "start_wal_server"]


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
    wait_until(lambda: get_size_mib() <= limit_mib, "the size omits the table", 10)


def test_start_drops_only_the_files_of_open_transactions(
    cluster, create_database, start_compute, start_standby
):
    settings = {"autovacuum": "off", "max_prepared_transactions": 1}
    open_statements = {
        "truncated": "TRUNCATE truncated",
        "retyped": "ALTER TABLE retyped ALTER name TYPE varchar(20)",  # It reuses the index's file.
        "rewritten": "ALTER TABLE rewritten ALTER id TYPE bigint",
        "indexed": "SAVEPOINT first; CREATE INDEX ON indexed (id); RELEASE first",
        "dropped": "DROP TABLE dropped; CREATE UNLOGGED TABLE dropped (name text)",
    }
    file_query = r"""SELECT name FROM pg_ls_dir('base/5') name
        WHERE name ~ '^[0-9]+(_init)?$' ORDER BY 1"""
    create_database()
    compute = start_compute(**settings)
    for table in open_statements:
        compute.run_sql(
            f"CREATE TABLE {table} (id int, name varchar(10) UNIQUE)",
            f"INSERT INTO {table} VALUES (1, 'one')",
        )
    compute.run_sql(
        "BEGIN; SAVEPOINT first; CREATE TABLE prepared AS SELECT 1; PREPARE TRANSACTION 'first'"
    )
    expected_files = compute.run_sql(file_query)
    with (
        start_standby(compute, "--max_prepared_transactions=1") as standby,
        ExitStack() as sessions,
    ):
        for statement in open_statements.values():
            sessions.enter_context(compute.open_session()).run_sql("BEGIN", statement)
        compute.run_sql("CHECKPOINT")
        assert compute.run_sql(file_query) != expected_files
        compute.kill()
        compute = start_compute(**settings)
        assert compute.run_sql(file_query) == expected_files
        compute.run_sql("COMMIT PREPARED 'first'")
        wait_for_result(standby, "SELECT to_regclass('prepared')", "prepared")
        assert standby.run_sql(file_query).split() == [name for (name,) in expected_files]
    assert compute.run_sql("TABLE prepared") == [(1,)]
    for table in open_statements:
        query = f"SELECT id FROM {table} WHERE name = 'one'"
        assert compute.run_sql("SET enable_seqscan = off", query) == [(1,)]
    compute.stop()
    cluster.run("verify", "db")
