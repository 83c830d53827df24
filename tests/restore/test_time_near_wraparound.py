"""The search for a time reads only the status pages of transaction IDs that are in use."""

from tests.oracle.recording import Recording
from tests.restore.restoring import restore
from tests.restore.test_restore import move_counters_before_wraparound
from tests.support.postgres import PostgresServer


def test_search_skips_unused_status_pages(start_server, create_database, scratch_directory):
    server = start_server({"track_commit_timestamp": "on"})
    move_counters_before_wraparound(server)
    server.run_sql("CREATE TABLE item (id int)")
    database = create_database(Recording.start(server), shard_count=2, stripe_size=4)
    insert_rows = (
        "DO $$BEGIN FOR i IN 1..2000 LOOP INSERT INTO item VALUES (i); COMMIT; END LOOP; END$$"
    )
    times = [server.run_sql(f"{insert_rows}; SELECT clock_timestamp()") for _ in range(3)]
    server.mark_lsn()
    database.append()
    for index, row_count in enumerate(["2000", "4000"]):  # Before and after the wraparound.
        directory = scratch_directory / f"restored_{index}"
        restore(database, f"--time={times[index]}", directory)
        assert 0 < database.cluster.sum_metric("pagestore_shard_read_keys_total") < 100_000
        with PostgresServer(directory) as restored:
            restored.start()
            assert restored.run_sql("SELECT count(*) FROM item") == row_count
