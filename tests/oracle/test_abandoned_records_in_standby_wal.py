"""`wal append` takes no record of an abandoned timeline from a standby's recycled segment."""

import contextlib
import functools
import os
import shutil
import signal
from pathlib import Path

import pytest
from pagestore import ErrorCode

from tests.clients.test_damaged_page_timeline import append_with_library
from tests.oracle.sources import (
    DATABASE_NAME,
    NOTES_QUERY,
    insert_note,
    make_recovery_target,
    promote_server,
    wait_for_replay,
    wait_for_result,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import format_lsn, parse_lsn, run_program

SEGMENT_SIZE = 1 << 20
WAL_PAGE_SIZE = 8192


@contextlib.contextmanager
def pause_background_writer(server):
    """Prevents its RUNNING_XACTS record, which shifts the LSNs of later records."""
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'background writer'"
    pid = int(wait_until(lambda: server.run_sql(query), "the background writer runs"))

    def pause_if_idle():
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text(), "it has stopped")
        if server.run_sql(f"{query} AND wait_event_type = 'Activity'"):  # It holds no lock.
            return True
        os.kill(pid, signal.SIGCONT)
        return False

    try:
        wait_until(pause_if_idle, "the background writer is idle")
        yield
    finally:
        os.kill(pid, signal.SIGCONT)


def start_rewound_pair(sources, wal_recycle, old_note_count):
    """Returns a standby and its primary, whose next segment is the recycled one."""
    original = sources.start_primary({"wal_log_hints": "on", "wal_recycle": wal_recycle})
    backup_directory = sources.take_backup(original)
    sources.import_backup(backup_directory)
    with pause_background_writer(original):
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
        pytest.param("on", "new_1", id="equal_record_sizes"),
        pytest.param("on", "new_with_another_size", id="other_record_sizes"),
    ],
)
def test_append_ends_with_the_wal_that_a_standby_has_received(sources, wal_recycle, new_note):
    original = start_rewound_standby(sources, wal_recycle, new_note, old_note_count=3)
    expected_notes = f"common,{new_note}"
    assert original.run_sql(NOTES_QUERY) == expected_notes

    message = sources.read_refusal("wal append", f"--wal-directory={original.wal_directory}")
    assert "--until-lsn" in message and "pg_last_wal_replay_lsn()" in message
    assert sources.query_restore() == "common"
    lsn = original.run_sql("SELECT pg_last_wal_replay_lsn()")
    sources.append_wal(original.wal_directory, f"--until-lsn={lsn}")
    assert sources.query_restore() == expected_notes


@pytest.mark.parametrize(
    "has_promotion_record",
    [True, pytest.param(False, marks=open_bug("bug-until-lsn-of-primary-takes-abandoned-records"))],
)
def test_lsn_of_the_primary_takes_no_abandoned_record_from_a_lagging_standby(
    sources, has_promotion_record
):
    standby, primary = start_rewound_pair(sources, "on", old_note_count=3)
    with pause_background_writer(primary):
        primary.run_sql("SELECT FROM event FOR UPDATE; SELECT pg_switch_wal()")
        lsn = insert_note(primary, "new_1")
        wait_for_replay(standby, lsn)
        standby.stop()
        primary_lsn = insert_note(primary, "new_2")
    options = [f"--wal-directory={standby.wal_directory}"]
    if not has_promotion_record:  # As after a later restartpoint.
        segment_number = parse_lsn(lsn) // SEGMENT_SIZE
        start_lsn = format_lsn(segment_number * SEGMENT_SIZE)
        sources.append_wal(standby.wal_directory, f"--until-lsn={start_lsn}")
        for path in standby.wal_directory.glob("0" * 7 + "?" * 17):
            if int(path.name[8:], 16) < segment_number:
                path.unlink()
    sources.run_command("wal append", *options, f"--until-lsn={primary_lsn}", check=False)
    notes = sources.query_restore()
    check_promise("old" not in notes, f"the restore has notes={notes}")


@pytest.mark.parametrize("library", ["cpp", "python"])
def test_library_ends_with_the_wal_that_a_standby_has_received(sources, create_client, library):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=3)
    end_lsn = parse_lsn(standby.get_wal_end_lsn())
    start_lsn = end_lsn - end_lsn % SEGMENT_SIZE
    sources.append_wal(standby.wal_directory, f"--until-lsn={format_lsn(start_lsn)}")
    content = (standby.wal_directory / f"{2:08X}{start_lsn // SEGMENT_SIZE:016X}").read_bytes()
    append = functools.partial(
        append_with_library, sources.cluster, create_client, library, content, name=DATABASE_NAME
    )
    assert append() == ErrorCode.INVALID_WAL
    assert sources.query_restore() == "common"
    assert append(end_lsn=end_lsn) is None
    assert sources.query_restore() == "common,new_1"


def test_append_withholds_the_page_before_an_abandoned_one(sources):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    option = f"--wal-directory={standby.wal_directory}"
    for _ in range(2):
        assert "is not proven" in sources.read_refusal("wal append", option)
    assert sources.query_restore() == "common"

    lsn = standby.run_sql("SELECT pg_last_wal_replay_lsn()")
    sources.append_wal(standby.wal_directory, f"--until-lsn={lsn}")
    assert "is not proven" in sources.read_refusal("wal append", option)
    assert sources.query_restore() == "common,new_1"


@pytest.mark.parametrize("path_type", ["symlink", "copy"])
def test_path_outside_the_data_directory_takes_no_abandoned_record(sources, path_type):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    standby.stop()
    wal_directory = sources.make_path()
    if path_type == "symlink":
        wal_directory.symlink_to(standby.wal_directory)
    else:
        shutil.copytree(standby.wal_directory, wal_directory)
    for options in (["--timeline=2"], ["--timeline=2", "--complete-segments"]):
        message = sources.read_refusal("wal append", f"--wal-directory={wal_directory}", *options)
        assert "pg_last_wal_replay_lsn()" in message
        sources.read_refusal("wal append", f"--wal-directory={wal_directory}", *options[1:])
    assert sources.query_restore() == "common"


@pytest.mark.parametrize("excess_bytes", [WAL_PAGE_SIZE, 1024])
def test_until_lsn_beyond_the_received_wal_takes_no_abandoned_record(sources, excess_bytes):
    standby = start_rewound_standby(sources, "on", "new_1", old_note_count=150)
    until_lsn = parse_lsn(standby.run_sql("SELECT pg_last_wal_replay_lsn()")) + excess_bytes
    options = [f"--wal-directory={standby.wal_directory}", f"--until-lsn={format_lsn(until_lsn)}"]
    result = sources.run_command("wal append", *options, check=False)
    assert sources.query_restore() == "common"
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
        sources.append_wal(standby.wal_directory, f"--until-lsn={boundary_lsn}")
        assert sources.get_commit_lsn() == boundary_lsn
    options = [f"--wal-directory={standby.wal_directory}", "--until-lsn=1/0"]
    assert "beyond the end of the WAL" in sources.read_refusal("wal append", *options)
