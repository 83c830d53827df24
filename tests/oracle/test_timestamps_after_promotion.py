"""A promotion can start the tracking of commit timestamps without logging a transaction ID."""

import pytest

from tests.oracle.sources import get_flush_lsn, promote_server, wait_for_replay
from tests.support import postgres
from tests.support.open_bugs import check_promise
from tests.support.postgres import PostgresServer, format_lsn

TIMESTAMP_QUERY = "SELECT pg_xact_commit_timestamp(xmin) FROM event"
# Passes the end of a page of pg_commit_ts.
ASSIGN_IDS = "DO $$BEGIN FOR i IN 1..1000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$"


@pytest.mark.parametrize("primary_setting", ["on", "off"])
def test_timestamp_after_a_promotion_is_restored(sources, primary_setting):
    primary = sources.start_primary({"track_commit_timestamp": primary_setting})
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    PostgresServer(backup_directory).add_settings({"track_commit_timestamp": "on"})
    standby = sources.start_standby(backup_directory, primary)
    # The checkpoint after the promotion spreads the writes of these pages over minutes.
    primary.run_sql(f"{ASSIGN_IDS}; CREATE TABLE filler AS SELECT generate_series(1, 200000)")
    wait_for_replay(standby, get_flush_lsn(primary))
    promote_server(standby)
    standby.run_sql("INSERT INTO event VALUES ('tracked')")
    lsn = standby.mark_lsn()
    sources.append_wal(standby.wal_directory)

    expected_timestamp = standby.run_sql(TIMESTAMP_QUERY)
    expected_directory = sources.make_path()
    postgres.recover_to_lsn(backup_directory, standby.wal_directory, lsn, expected_directory)
    with PostgresServer(expected_directory) as expected_server:
        expected_server.start()
        assert expected_server.run_sql(TIMESTAMP_QUERY) == expected_timestamp != ""
    timestamp = sources.query_restore(TIMESTAMP_QUERY, format_lsn(lsn))
    check_promise(timestamp == expected_timestamp, f"{timestamp=} {expected_timestamp=}")
