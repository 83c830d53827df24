"""A backup can have the file of a prepared transaction that ended before the backup's start."""

import os

import pytest

from tests.oracle.sources import NOTES_QUERY, wait_for_result
from tests.support import postgres
from tests.support.open_bugs import BrokenPromiseError
from tests.support.postgres import PostgresServer, format_lsn

IDS_PER_STATUS_SEGMENT = 32 * 32768
ASSIGN_IDS = "DO $$BEGIN FOR i IN 1..200 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$"


def move_next_id_to_segment_end(server):
    """Replaces a million transactions, after which VACUUM can remove pg_xact/0000."""
    server.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    server.stop()
    postgres.run_program("pg_resetwal", "-x", IDS_PER_STATUS_SEGMENT - 100, server.data_directory)
    os.truncate(server.data_directory / "pg_xact/0000", IDS_PER_STATUS_SEGMENT // 4)
    server.start()


@pytest.mark.parametrize(
    "commit_precedes_import",
    [False, True],
)
def test_restore_starts_after_status_truncation(sources, commit_precedes_import):
    server = sources.start_primary()
    move_next_id_to_segment_end(server)
    server.run_sql("BEGIN; INSERT INTO event VALUES ('prepared'); PREPARE TRANSACTION 'order'")
    server.run_sql(
        "ALTER SYSTEM SET synchronous_standby_names = pagestore; SELECT pg_reload_conf()"
    )
    wait_for_result(server, "SHOW synchronous_standby_names", "pagestore")
    server.run_sql("CHECKPOINT")  # The checkpointer has then applied the setting.

    def start_commit():
        commit = sources.start_sql(server, "COMMIT PREPARED 'order'")
        query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        wait_for_result(server, query, "1")
        return commit

    commit = start_commit() if commit_precedes_import else None
    backup_directory = sources.take_backup(server)  # Only for stock recovery.
    sources.import_server(server)
    commit = commit or start_commit()
    follower = sources.start_follower(server)
    assert commit.wait(60) == 0

    server.run_sql(f"SET synchronous_commit = local; {ASSIGN_IDS}")
    for database_name in ("template0", "template1", "postgres"):
        server.run_sql("VACUUM FREEZE", database_name)
    assert not (server.data_directory / "pg_xact/0000").exists()
    lsn = server.mark_lsn()
    sources.wait_for_log(follower, format_lsn(lsn))

    expected_directory = sources.make_path()
    postgres.recover_to_lsn(backup_directory, server.wal_directory, lsn, expected_directory)
    with PostgresServer(expected_directory) as expected_server:
        expected_server.start()
        assert expected_server.run_sql(NOTES_QUERY) == "prepared"
    with PostgresServer(sources.restore_database(format_lsn(lsn))) as restored_server:
        try:
            restored_server.start()
        except RuntimeError as error:
            raise BrokenPromiseError(error) from error
        assert restored_server.run_sql(NOTES_QUERY) == "prepared"
