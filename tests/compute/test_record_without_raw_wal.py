"""A record that exceeds a quarter of the log server's memory budget after compression."""

import random

import psycopg2
import pytest

from tests.compute.test_large_records import EMIT_SMALL_MESSAGES
from tests.compute.test_saved_files import CREATE_SLOT
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*SIZE_OPTIONS, "--log-server-options=memory-mib=128")


@open_bug("bug-standby-cannot-pass-large-record")
def test_slot_passes_a_record_above_a_quarter_of_the_budget(
    create_database, start_compute, scratch_directory
):
    create_database()
    content_path = scratch_directory / "content"
    content_path.write_bytes(random.Random(1).randbytes(36 << 20))
    compute = start_compute(wal_level="logical")
    compute.run_sql(
        CREATE_SLOT.format("s", False),
        f"select pg_logical_emit_message(true, 'large', pg_read_binary_file('{content_path}'))",
        EMIT_SMALL_MESSAGES,
    )
    compute.stop()  # The successor has no WAL in its own or the kernel's memory.
    compute = start_compute(wal_level="logical")
    try:
        [(max_length,)] = compute.run_sql(
            "select max(length(data)) from pg_logical_slot_get_binary_changes('s', null, null)"
        )
    except psycopg2.Error as error:
        assert "invalid record length" in str(error) or "Input/output error" in str(error)
        check_promise(False, str(error))
    assert max_length > content_path.stat().st_size
