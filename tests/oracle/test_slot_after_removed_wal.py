"""A follower whose server lacks the log's next WAL drops the slot that it has created."""

import pytest

from tests.oracle.recording import Recording
from tests.restore.restoring import restore_to_lsn

SLOT_NAME = "follower"


def check_refusal_leaves_no_slot(database, server, expected_error):
    expected_slot_names = server.run_sql("SELECT slot_name FROM pg_replication_slots")
    result = database.cluster.run(
        "wal",
        "follow",
        database.name,
        f"--source={server.conninfo}",
        f"--slot={SLOT_NAME}",
        check=False,
    )
    assert result.returncode == 1
    assert expected_error in result.stderr.decode()
    assert server.run_sql("SELECT slot_name FROM pg_replication_slots") == expected_slot_names


@pytest.mark.parametrize("is_at_log_end", [False, True])
def test_follower_of_restored_server_leaves_no_slot(
    start_server, create_database, scratch_directory, is_at_log_end
):
    source = start_server()
    database = create_database(Recording.start(source), 2, 64)
    earlier_lsn = source.mark_lsn()
    database.append()
    lsn = database.get_commit_lsn() if is_at_log_end else earlier_lsn
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as server:
        # Confirms the source's rules, which admit the follower.
        (scratch_directory / "restored/pg_hba.unconfirmed.conf").rename(
            scratch_directory / "restored/pg_hba.conf"
        )
        server.start()
        expected_error = "has already been removed" if is_at_log_end else "diverged history"
        check_refusal_leaves_no_slot(database, server, expected_error)


def test_follower_of_source_with_recycled_wal_leaves_no_slot(start_server, create_database):
    source = start_server({"wal_keep_size": 0}, ["--wal-segsize=1"])
    database = create_database(Recording.start(source), 2, 64)
    source.mark_lsn()
    database.append()
    for _ in range(4):
        source.mark_lsn()
        source.run_sql("SELECT pg_switch_wal(); CHECKPOINT")
    check_refusal_leaves_no_slot(database, source, "has already been removed")
    # A slot that the follower has not created stays.
    source.run_sql(f"SELECT pg_create_physical_replication_slot('{SLOT_NAME}', true)")
    check_refusal_leaves_no_slot(database, source, "has already been removed")
