"""A follower whose server lacks the log's next WAL drops the slot that it has created."""

import pytest

from tests.oracle.recording import Recording
from tests.restore.restoring import restore_to_lsn
from tests.support.open_bugs import check_promise, open_bug

OPEN_BUG = open_bug("bug-removed-wal-leaves-slot")


def check_refusal_leaves_no_slot(database, server, expected_error):
    result = database.cluster.run(
        "wal", "follow", database.name, f"--source={server.conninfo}", check=False
    )
    assert result.returncode == 1
    assert expected_error in result.stderr.decode()
    slot_names = server.run_sql("SELECT slot_name FROM pg_replication_slots")
    check_promise(not slot_names, f"the refused server keeps {slot_names=}")


@pytest.mark.parametrize("is_at_log_end", [False, pytest.param(True, marks=OPEN_BUG)])
def test_follower_of_restored_server_leaves_no_slot(
    start_server, create_database, scratch_directory, is_at_log_end
):
    source = start_server()
    database = create_database(Recording.start(source), 2, 64)
    earlier_lsn = source.mark_lsn()
    database.append()
    lsn = database.get_commit_lsn() if is_at_log_end else earlier_lsn
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as server:
        server.start()
        expected_error = "has already been removed" if is_at_log_end else "diverged history"
        check_refusal_leaves_no_slot(database, server, expected_error)


@OPEN_BUG
def test_follower_of_source_with_recycled_wal_leaves_no_slot(start_server, create_database):
    source = start_server({"wal_keep_size": 0}, ["--wal-segsize=1"])
    database = create_database(Recording.start(source), 2, 64)
    source.mark_lsn()
    database.append()
    for _ in range(4):
        source.mark_lsn()
        source.run_sql("SELECT pg_switch_wal(); CHECKPOINT")
    check_refusal_leaves_no_slot(database, source, "has already been removed")
