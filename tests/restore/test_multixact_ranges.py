"""Multixacts at the wraparound of their IDs, and with more than 2^31 members in use."""

import re

import pytest

from tests.oracle.recording import Recording
from tests.restore.restoring import restore_to_lsn
from tests.restore.test_restore import move_counters_before_wraparound
from tests.support import postgres
from tests.support.postgres import PostgresServer

pytestmark = pytest.mark.expects_events("database_not_readable")

MEMBERS_PER_SEGMENT = 32 * 1636


def create_multixacts(server, count):
    server.run_sql(f"""DO $$BEGIN FOR i IN 1..{count} LOOP PERFORM FROM item FOR KEY SHARE;
        BEGIN UPDATE item SET value = value + 1; EXCEPTION WHEN division_by_zero THEN END;
        COMMIT; END LOOP; END$$""")


def truncate_multixacts(server):
    """Returns the row, the oldest multixact, and the messages about truncations."""
    options = ["--all", "--freeze", f"--host={server.socket_directory}", "--username=postgres"]
    postgres.run_program("vacuumdb", *options)
    script = "TABLE item; CHECKPOINT; SELECT oldest_multi_xid FROM pg_control_checkpoint()"
    return server.run_sql(script), re.findall("LOG: (.*skipping truncation)", server.read_log())


def test_truncation_at_wraparound_equals_that_after_stock_recovery(
    start_server, create_database, scratch_directory
):
    server = start_server({"track_commit_timestamp": "on"})
    move_counters_before_wraparound(server)
    server.run_sql("CREATE TABLE item AS SELECT 0 AS value")
    database = create_database(Recording.start(server), shard_count=2, stripe_size=8)
    lsns = []
    for count in (999, 1, 1, 1):  # The next ID is then 2^32 - 1, 0, 2 and 3.
        create_multixacts(server, count)
        lsns.append(server.mark_lsn())
    database.append()

    for index, lsn in enumerate(lsns):
        recovered = PostgresServer(scratch_directory / f"recovered_{index}")
        recording = database.recording
        postgres.recover_to_lsn(
            recording.backup_directory, recording.wal_directory, lsn, recovered.data_directory
        )
        restored = restore_to_lsn(database, lsn, scratch_directory / f"restored_{index}")
        with recovered, restored:
            recovered.start()
            restored.start()
            for _ in range(2):
                assert truncate_multixacts(restored) == truncate_multixacts(recovered)
                create_multixacts(restored, 5)
                create_multixacts(recovered, 5)


@pytest.mark.parametrize("member_count", [2**30, 2**31 + 2**30])
def test_loss_of_the_current_member_segment_is_refused(
    start_server, create_database, scratch_directory, member_count
):
    segment_number = member_count // MEMBERS_PER_SEGMENT
    next_offset = segment_number * MEMBERS_PER_SEGMENT + 100  # In the first page.
    server = start_server()
    server.run_sql("CREATE TABLE item AS SELECT 0 AS value; CREATE TABLE oldest ()")
    create_multixacts(server, 1)  # The oldest one, at offset 1.
    server.run_sql("TRUNCATE item; INSERT INTO item VALUES (0)")  # Its end becomes invalid below.
    server.stop()
    postgres.run_program("pg_resetwal", f"-O{next_offset}", server.data_directory)
    name = f"members/{segment_number:04X}"
    (server.data_directory / "pg_multixact" / name).write_bytes(bytes(32 * 8192))
    postgres.grant_to_server_user(server.data_directory)
    server.start()
    # This keeps the emergency autovacuum from advancing the oldest multixact.
    server.run_sql("BEGIN; LOCK oldest IN SHARE UPDATE EXCLUSIVE MODE; PREPARE TRANSACTION 'lock'")
    create_multixacts(server, 3)
    server.run_sql("CHECKPOINT")
    (server.data_directory / "pg_multixact" / name).unlink()
    recording = Recording.start(server)
    create_multixacts(server, 1)  # Its replay creates the page again, without the earlier members.
    lsn = server.mark_lsn()

    with pytest.raises(RuntimeError, match=f"{name} is missing"):
        database = create_database(recording, shard_count=2, stripe_size=8)
        database.append()
        restore_to_lsn(database, lsn, scratch_directory / "restored")
