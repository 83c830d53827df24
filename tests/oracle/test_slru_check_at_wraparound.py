"""A backup without WAL lacks a segment of an SLRU whose counter has just wrapped around."""

import os

import pytest

from tests.oracle.sources import insert_note
from tests.oracle.test_import_input import read_validation_refusal
from tests.support import postgres

pytestmark = pytest.mark.expects_events("database_not_readable")

IDS_PER_OFFSET_SEGMENT = 65536
LAST_SEGMENT_NUMBER = 0xFFFF


@pytest.mark.parametrize("segment_number", [0x10, LAST_SEGMENT_NUMBER])
def test_validation_refuses_the_loss_of_the_newest_segment(sources, segment_number):
    server = sources.start_primary()
    insert_note(server, "first")
    server.stop()
    next_id = (segment_number + 1) * IDS_PER_OFFSET_SEGMENT - 100
    postgres.run_program("pg_resetwal", "-m", f"{next_id},{next_id}", server.data_directory)
    directory = server.data_directory / "pg_multixact/offsets"
    older_path = (directory / "0000").rename(directory / f"{segment_number:04X}")
    os.truncate(older_path, 4 * IDS_PER_OFFSET_SEGMENT)
    server.start()
    server.run_sql("""DO $$BEGIN FOR i IN 1..200 LOOP PERFORM FROM event FOR KEY SHARE;
        BEGIN PERFORM FROM event FOR UPDATE; EXCEPTION WHEN division_by_zero THEN END;
        COMMIT; END LOOP; END$$; CHECKPOINT""")
    newest_name = f"{(segment_number + 1) & LAST_SEGMENT_NUMBER:04X}"
    (directory / newest_name).unlink()

    backup = sources.take_backup(server, "--wal-method=none")
    assert f"offsets/{newest_name} is missing" in read_validation_refusal(sources, backup, server)
