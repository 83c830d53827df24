"""A compute whose database passes its size limit."""

import psycopg2.errors
import pytest

from tests.support.cluster import wait_until


def wait_for_read_only(session, expected_value):
    wait_until(
        lambda: session.run_sql("SHOW default_transaction_read_only") == [(expected_value,)],
        f"default_transaction_read_only is {expected_value}",
    )


def test_writes_are_refused_until_the_database_has_shrunk(cluster, create_database, start_compute):
    create_database()
    size_mib = cluster.run_json("database", "usage", "db")["logical_bytes"] >> 20
    cluster.run("database", "set-limits", "db", f"--size-mib={size_mib + 3}")
    compute = start_compute()
    compute.run_sql("CREATE TABLE kept AS SELECT 1 AS id")
    with compute.open_session() as session:
        session.run_sql("CREATE TABLE large AS SELECT generate_series(1, 100000) AS id")
        wait_for_read_only(session, "on")
        with pytest.raises(psycopg2.errors.ReadOnlySqlTransaction):
            session.run_sql("INSERT INTO kept VALUES (2)")
    assert "size_limit_exceeded" in compute.read_log()

    compute.kill()
    compute = start_compute()
    with compute.open_session() as session:
        assert session.run_sql("SHOW default_transaction_read_only") == [("on",)]
        assert session.run_sql("SELECT count(*) FROM large") == [(100000,)]
        session.run_sql("BEGIN READ WRITE", "DROP TABLE large", "COMMIT")
        wait_for_read_only(session, "off")
        assert session.run_sql("INSERT INTO kept VALUES (3)", "TABLE kept") == [(1,), (3,)]
