"""`wal append` takes no record of an abandoned timeline from a standby's recycled segment."""

import shutil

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
from tests.support.postgres import format_lsn, parse_lsn, run_program

# A record of the background writer can shift the records of one timeline.
OPEN_BUG = open_bug("bug-append-takes-abandoned-records", is_race=True)
SEGMENT_SIZE = 1 << 20
WAL_PAGE_SIZE = 8192


def start_rewound_pair(sources, wal_recycle, old_note_count):
    """Returns a standby and its primary, whose next segment is the recycled one."""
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
    return original, promoted


def start_rewound_standby(sources, wal_recycle, new_note, old_note_count):
    original, promoted = start_rewound_pair(sources, wal_recycle, old_note_count)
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


@pytest.mark.parametrize("path_type", ["symlink", pytest.param("copy", marks=OPEN_BUG)])
def test_path_outside_the_data_directory_takes_no_abandoned_record(sources, path_type):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    standby.stop()
    wal_directory = sources.make_path()
    if path_type == "symlink":
        wal_directory.symlink_to(standby.wal_directory)
    else:
        shutil.copytree(standby.wal_directory, wal_directory)
    result = sources.run_command("wal append", f"--wal-directory={wal_directory}", check=False)
    check_promise(b"abandoned timeline" in result.stderr, f"exit_status={result.returncode}")
    assert sources.query_restore() == "common"


@pytest.mark.parametrize("excess_bytes", [WAL_PAGE_SIZE, pytest.param(1024, marks=OPEN_BUG)])
def test_until_lsn_beyond_the_received_wal_takes_no_abandoned_record(sources, excess_bytes):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    until_lsn = parse_lsn(standby.run_sql("SELECT pg_last_wal_replay_lsn()")) + excess_bytes
    options = [f"--wal-directory={standby.wal_directory}", f"--until-lsn={format_lsn(until_lsn)}"]
    result = sources.run_command("wal append", *options, check=False)
    notes = sources.query_restore()
    check_promise(notes == "common", f"notes={notes}")
    assert result.returncode == 1 and b"abandoned timeline" in result.stderr


def test_append_includes_the_switch_before_an_abandoned_segment(sources):
    standby, primary = start_rewound_pair(sources, "on", old_note_count=150)
    segment_number = parse_lsn(insert_note(primary, "new_1")) // SEGMENT_SIZE + 1
    boundary_lsn = format_lsn(segment_number * SEGMENT_SIZE)
    recycled_path = standby.wal_directory / f"{2:08X}{0:08X}{segment_number:08X}"
    recycled_content = recycled_path.read_bytes()
    primary.run_sql("SELECT pg_switch_wal()")
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{boundary_lsn}'", "t")
    standby.stop()
    recycled_path.write_bytes(recycled_content)  # Removes any record of the background writer.

    for _ in range(2):
        sources.append_wal(standby.wal_directory)
        assert sources.get_commit_lsn() == boundary_lsn
    options = [f"--wal-directory={standby.wal_directory}", "--until-lsn=1/0"]
    assert "beyond the end of the WAL" in sources.read_refusal("wal append", *options)
