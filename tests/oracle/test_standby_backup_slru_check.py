"""A standby's pg_control can have a next transaction ID beyond the backup's copy of pg_xact."""

import itertools
import os

import pytest

from tests.oracle.sources import get_flush_lsn, insert_note, wait_for_replay
from tests.support import postgres
from tests.support.open_bugs import check_promise

FILLER_BYTE_COUNT = 16 << 20
# Passes the end of a page of pg_xact. The standby writes pg_control when it evicts the rows.
ASSIGN_IDS = "DO $$BEGIN FOR i IN 1..33000 LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$"
INSERT_ROWS = "CREATE TABLE filler AS SELECT generate_series(1, 60000)"


def create_late_file(data_directory):
    """Creates a file that a backup copies after pg_xact, and returns an offset in its copy."""
    for index in itertools.count():
        path = data_directory / f"filler_{index}"
        path.touch()
        names = os.listdir(data_directory)
        if names.index(path.name) > names.index("pg_xact"):
            break
    os.truncate(path, FILLER_BYTE_COUNT)
    postgres.grant_to_server_user(path)
    earlier_names = set(names[: names.index(path.name)]) - {"pg_wal"}
    files = (file for name in earlier_names for file in (data_directory / name).rglob("*"))
    return sum(file.stat().st_size for file in files) + FILLER_BYTE_COUNT // 2


@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_import_of_a_standby_spans_a_checkpoint_of_its_primary(sources, has_checkpoint):
    primary = sources.start_primary()
    standby = sources.start_standby(
        sources.take_backup(primary), primary, {"shared_buffers": "1MB"}
    )
    proxy = sources.start_proxy(standby, create_late_file(standby.data_directory))
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(60)
    primary.run_sql(ASSIGN_IDS)
    if has_checkpoint:
        primary.run_sql("CHECKPOINT")
    primary.run_sql(INSERT_ROWS)
    wait_for_replay(standby, get_flush_lsn(primary))
    proxy.may_resume.set()
    errors = command.communicate(timeout=120)[1]
    check_promise("missing or too short" not in errors, errors)
    assert command.returncode == 0, errors
    sources.wait_for_log(sources.start_follower(standby), insert_note(primary, "last"))
    assert sources.query_restore() == "last"
