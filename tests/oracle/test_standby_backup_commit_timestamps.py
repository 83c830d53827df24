"""A standby's pg_control can have the next transaction ID of a later checkpoint."""

import pytest

from tests.oracle.sources import get_flush_lsn, wait_for_replay
from tests.support import postgres
from tests.support.open_bugs import check_promise
from tests.support.postgres import PostgresServer, format_lsn

TIMESTAMP_QUERY = "SELECT pg_xact_commit_timestamp(xmin) FROM event"


@pytest.mark.parametrize(
    "has_checkpoint",
    [False, True],
)
def test_timestamps_since_the_start_of_tracking_are_restored(sources, has_checkpoint):
    primary = sources.start_primary()
    standby = sources.start_standby(
        sources.take_backup(primary), primary, {"shared_buffers": "1MB"}
    )
    primary.stop()
    primary.add_settings({"track_commit_timestamp": "on"})
    primary.start()
    primary.run_sql("INSERT INTO event VALUES ('tracked')")
    wait_for_replay(standby, get_flush_lsn(primary))

    proxy, backup_directory = sources.start_proxy(standby), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=none", "-D", backup_directory]
    backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
    assert proxy.has_paused.wait(60)
    if has_checkpoint:
        primary.run_sql("CHECKPOINT")
    # The standby writes pg_control when it evicts these pages.
    primary.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 60000)")
    wait_for_replay(standby, get_flush_lsn(primary))
    proxy.may_resume.set()
    assert backup.wait(60) == 0
    lsn = primary.mark_lsn()
    sources.import_backup(backup_directory)
    sources.append_wal(primary.wal_directory)

    expected_timestamp = primary.run_sql(TIMESTAMP_QUERY)
    PostgresServer(backup_directory).add_settings({"track_commit_timestamp": "on"})
    expected_directory = sources.make_path()
    postgres.recover_to_lsn(backup_directory, primary.wal_directory, lsn, expected_directory)
    with PostgresServer(expected_directory) as expected_server:
        expected_server.start()
        assert expected_server.run_sql(TIMESTAMP_QUERY) == expected_timestamp != ""
    timestamp = sources.query_restore(TIMESTAMP_QUERY, format_lsn(lsn))
    check_promise(timestamp == expected_timestamp, f"{timestamp=} {expected_timestamp=}")
