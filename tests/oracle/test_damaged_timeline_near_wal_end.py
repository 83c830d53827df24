"""`wal append` reports a damaged page timeline within a record, however little WAL follows."""

import shutil

import pytest

from tests.oracle.sources import insert_note
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn

SEGMENT_SIZE = 1 << 20
WAL_PAGE_SIZE = 8192


@pytest.mark.parametrize("following_bytes", [600_000, 100_000])
def test_append_reports_a_damaged_timeline_within_a_record(sources, following_bytes):
    primary = sources.start_primary()
    sources.import_backup(sources.take_backup(primary))
    record_lsn = parse_lsn(insert_note(primary, "first"))
    for size in (3 * WAL_PAGE_SIZE, following_bytes):
        primary.run_sql(f"SELECT pg_logical_emit_message(true, 'test', repeat('x', {size}))")
    end_lsn = insert_note(primary, "second")
    primary.stop()
    directory = shutil.copytree(primary.wal_directory, sources.make_path())
    path = directory / f"{1:08X}{record_lsn // SEGMENT_SIZE:016X}"
    content = bytearray(path.read_bytes())
    page_index = record_lsn % SEGMENT_SIZE // WAL_PAGE_SIZE + 1
    content[page_index * WAL_PAGE_SIZE + 4] ^= 2  # From timeline 1 to 3.
    path.write_bytes(content)

    options = [f"--wal-directory={directory}", f"--until-lsn={end_lsn}"]
    result = sources.run_command("wal append", *options, check=False)
    assert sources.query_restore() == "first"
    check_promise(result.returncode == 1, f"exit_status={result.returncode}: {result.stderr}")
