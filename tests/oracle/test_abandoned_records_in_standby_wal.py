"""`wal append` takes no record of an abandoned timeline from a standby's recycled segment."""

import pytest

from tests.oracle.sources import (
    NOTES_QUERY,
    insert_note,
    make_recovery_target,
    promote_server,
    wait_for_replay,
    wait_for_result,
)
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import run_program

# A record of the background writer can shift the records of one timeline.
OPEN_BUG = open_bug("bug-append-takes-abandoned-records", is_race=True)


def start_rewound_standby(sources, wal_recycle, new_note, old_note_count):
    original = sources.start_primary({"wal_log_hints": "on", "wal_recycle": wal_recycle})
    backup_directory = sources.take_backup(original)
    sources.import_backup(backup_directory)
    target_lsn = insert_note(original, "common")
    original.run_sql("SELECT pg_switch_wal()")  # As archive_timeout does.
    for number in range(1, old_note_count + 1):
        lsn = insert_note(original, f"old_{number}")

    # A delayed standby is promoted before these transactions, and recycles their segment.
    promoted = sources.start_standby(backup_directory, original, make_recovery_target(target_lsn))
    wait_for_result(promoted, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'", "t")
    wait_for_result(promoted, "SELECT pg_get_wal_replay_pause_state()", "paused")
    promote_server(promoted)
    original.stop()
    promoted.run_sql("CHECKPOINT")

    # The original server becomes its standby. pg_rewind copies the recycled segment.
    options = ["--no-sync", "--write-recovery-conf", f"--source-server={promoted.conninfo}"]
    run_program("pg_rewind", *options, "-D", original.data_directory)
    original.add_settings({"recovery_target_lsn": ""})
    original.start(ready_message="ready to accept")
    promoted.run_sql("SELECT FROM event FOR UPDATE; SELECT pg_switch_wal()")
    wait_for_replay(original, insert_note(promoted, new_note))
    return original


@pytest.mark.parametrize(
    ("wal_recycle", "new_note"),
    [
        pytest.param("off", "new_1", id="control"),
        pytest.param("on", "new_1", id="equal_record_sizes", marks=OPEN_BUG),
        pytest.param("on", "new_with_another_size", id="other_record_sizes", marks=OPEN_BUG),
    ],
)
def test_append_ends_with_the_wal_that_a_standby_has_received(sources, wal_recycle, new_note):
    original = start_rewound_standby(sources, wal_recycle, new_note, old_note_count=3)
    expected_notes = f"common,{new_note}"
    assert original.run_sql(NOTES_QUERY) == expected_notes

    option = f"--wal-directory={original.wal_directory}"
    result = sources.run_command("wal append", option, check=False)
    notes = sources.query_restore()
    check_promise(notes == expected_notes, f"notes={notes} exit_status={result.returncode}")
    check_promise(result.returncode == 0, result.stderr.decode())


def test_append_withholds_the_page_before_an_abandoned_one(sources):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    option = f"--wal-directory={standby.wal_directory}"
    for _ in range(2):
        assert "abandoned timeline" in sources.read_refusal("wal append", option)
    assert sources.query_restore() == "common"

    lsn = standby.run_sql("SELECT pg_last_wal_replay_lsn()")
    sources.append_wal(standby.wal_directory, f"--until-lsn={lsn}")
    assert "abandoned timeline" in sources.read_refusal("wal append", option)
    assert sources.query_restore() == "common,new_1"
