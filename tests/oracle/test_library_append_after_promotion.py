"""The libraries accept the first segment file of a promoted standby's timeline."""

import pytest
from pagestore import PagestoreError, cut_wal_chunks

from tests.oracle.sources import DATABASE_NAME, insert_note, promote_server, wait_for_replay
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.sdk_driver import SdkDriver


@pytest.mark.parametrize(
    ("library", "is_promoted", "message_bytes"),
    [
        ("cpp", False, 0),
        ("cpp", True, 0),
        ("cpp", True, 20000),
        ("python", True, 0),
        ("python", True, 20000),
    ],
)
def test_library_appends_a_segment_file(
    sources, create_client, library, is_promoted, message_bytes
):
    server = sources.start_primary()
    backup_directory = sources.take_backup(server)
    sources.import_backup(backup_directory)
    lsn = insert_note(server, "first")
    sources.append_wal(server.wal_directory, f"--until-lsn={lsn}")
    if is_promoted:
        server = sources.start_standby(backup_directory, server)
        wait_for_replay(server, lsn)
        promote_server(server)
    server.run_sql(f"SELECT pg_logical_emit_message(true, 'test', repeat('x', {message_bytes}))")
    lsn = insert_note(server, "second")
    name = server.run_sql(f"SELECT pg_walfile_name('{lsn}')")
    end_lsn = parse_lsn(lsn) if is_promoted else None

    writer = create_client(sources.cluster).open_database(DATABASE_NAME).open_writer()
    cursor = writer.initial_cursor
    content = (server.wal_directory / name).read_bytes()[cursor.end_lsn % cursor.segment_size :]
    error_message = ""
    try:
        if library == "cpp":
            with SdkDriver(sources.cluster, DATABASE_NAME) as driver:
                driver.run_command("open_writer")
                driver.append_bytes(content, end_lsn)
        else:
            position = cursor.end_lsn, cursor.segment_size
            for chunk in cut_wal_chunks(
                content, *position, timeline=cursor.timeline, end_lsn=end_lsn
            ):
                writer.append(chunk)
    except PagestoreError as error:
        error_message = str(error)
    check_promise(not error_message, f"{error_message}; commit_lsn={sources.get_commit_lsn()}")
    assert sources.query_restore() == "first,second"


def test_python_accepts_a_torn_record_that_starts_in_the_page_of_the_promotion(sources):
    segment_size, page_size = 1 << 20, 8192
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    primary.run_sql("SELECT pg_switch_wal()")
    wait_for_replay(standby, insert_note(primary, "first"))
    promote_server(standby)
    lsn = standby.run_sql("SELECT pg_logical_emit_message(true, 'test', repeat('x', 40000))")
    name = standby.run_sql(f"SELECT pg_walfile_name('{lsn}')")
    content = (standby.wal_directory / name).read_bytes()
    end_offset = parse_lsn(lsn) % segment_size
    torn_offset = (end_offset // page_size - 1) * page_size
    content = content[:torn_offset] + content[-page_size:]
    start_lsn = parse_lsn(lsn) - end_offset
    with pytest.raises(PagestoreError, match="pass end_lsn"):
        list(cut_wal_chunks(content, start_lsn, segment_size))
    *_, chunk = cut_wal_chunks(content, start_lsn, segment_size, end_lsn=start_lsn + torn_offset)
    assert chunk.start_lsn + len(chunk.content) < parse_lsn(lsn) - 40000
