"""cut_wal_chunks accepts a promoted server's segment from any end of the log."""

import pytest
from pagestore import cut_wal_chunks

from tests.oracle.sources import (
    DATABASE_NAME,
    insert_note,
    make_recovery_target,
    promote_server,
    wait_for_result,
)
from tests.support.postgres import format_lsn, parse_lsn

SEGMENT_SIZE = 1 << 20


@pytest.mark.parametrize(
    ("starts_at_header", "has_timeline"), [(True, True), (False, True), (False, False)]
)
def test_python_writer_resumes_in_a_recycled_segment(
    sources, create_client, starts_at_header, has_timeline
):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    target_lsn = insert_note(primary, "common")
    primary.run_sql("SELECT pg_switch_wal()")
    primary.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 5000)")
    lsn = insert_note(primary, "abandoned")
    standby = sources.start_standby(backup_directory, primary, make_recovery_target(target_lsn))
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'", "t")
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    primary.crash()
    promote_server(standby)
    standby.run_sql("CHECKPOINT; SELECT pg_switch_wal()")
    start_lsn = parse_lsn(insert_note(standby, "first"))
    if starts_at_header:
        start_lsn -= start_lsn % SEGMENT_SIZE
    sources.append_wal(standby.wal_directory, f"--until-lsn={format_lsn(start_lsn)}")
    end_lsn = parse_lsn(insert_note(standby, "second"))

    writer = create_client(sources.cluster).open_database(DATABASE_NAME).open_writer()
    assert writer.initial_cursor.end_lsn == start_lsn
    path = standby.wal_directory / f"{2:08X}{0:08X}{start_lsn // SEGMENT_SIZE:08X}"
    content = path.read_bytes()[start_lsn % SEGMENT_SIZE :]
    timeline = writer.initial_cursor.timeline if has_timeline else 0
    for chunk in cut_wal_chunks(
        content, start_lsn, SEGMENT_SIZE, timeline=timeline, end_lsn=end_lsn
    ):
        writer.append(chunk)
    assert sources.query_restore() == "common,first,second"
