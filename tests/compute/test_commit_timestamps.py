"""pg_commit_ts across the replacement of a compute."""

TIMESTAMPS = "SELECT id, pg_xact_commit_timestamp_origin(xmin) FROM item ORDER BY id"


def test_commits_with_an_origin_but_no_origin_timestamp_keep_their_timestamps(
    create_database, start_compute
):
    create_database()
    settings = {"track_commit_timestamp": "on", "max_prepared_transactions": 1}
    compute = start_compute(**settings)
    compute.run_sql("CREATE TABLE item (id int)", "SELECT pg_replication_origin_create('loader')")
    setup = "SELECT pg_replication_origin_session_setup('loader')"
    reset = "SELECT pg_replication_origin_session_reset()"
    compute.run_sql(setup, "INSERT INTO item VALUES (1)", reset)
    compute.run_sql("BEGIN", "INSERT INTO item VALUES (2)", "PREPARE TRANSACTION 'first'")
    compute.run_sql(setup, "COMMIT PREPARED 'first'", reset)
    expected_rows = compute.run_sql(TIMESTAMPS)
    assert [entry.endswith('",1)') for _, entry in expected_rows] == [True, True]
    compute.stop()
    assert start_compute(**settings).run_sql(TIMESTAMPS) == expected_rows


def test_prepared_transactions_commit_after_the_start_of_the_tracking(
    create_database, start_compute
):
    create_database()
    compute = start_compute(max_prepared_transactions=2)
    compute.run_sql("CREATE TABLE item (id int)", "ALTER SYSTEM SET track_commit_timestamp = on")
    for name in ("first", "second"):
        # The subtransactions' IDs are on other pages.
        inserts = ["SAVEPOINT next; INSERT INTO item VALUES (1); RELEASE next"] * 900
        compute.run_sql("BEGIN", ";".join(inserts), f"PREPARE TRANSACTION '{name}'")
    for name in ("first", "second"):
        compute.stop()
        compute = start_compute(max_prepared_transactions=2)
        assert compute.run_sql("SHOW track_commit_timestamp") == [("on",)]
        compute.run_sql(f"COMMIT PREPARED '{name}'")
    assert compute.run_sql("SELECT count(*) FROM item") == [(1800,)]
