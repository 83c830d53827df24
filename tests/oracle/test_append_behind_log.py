"""A source that ends within the log succeeds only if the log has its records."""

import pytest

from tests.oracle.sources import archive_current_segment, insert_note, promote_server
from tests.support.admin_api import create_token


@pytest.mark.parametrize(
    "end_kind", ["shutdown", "until_lsn", "archive", "older_timeline", "write_token"]
)
def test_diverged_copy_on_the_same_timeline_is_refused(sources, end_kind):
    primary = sources.start_primary({"wal_keep_size": "100MB"})
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    # Without recovery.signal, the copy stays on timeline 1.
    copy = sources.start_copy(backup_directory, settings=sources.archive_settings)
    copy_lsn = insert_note(copy, "copy")
    first_lsn = insert_note(primary, "first")
    primary.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 50000)")
    sources.append_wal(primary.wal_directory)
    if end_kind == "older_timeline":
        standby = sources.start_standby(sources.take_backup(primary), primary)
        sources.append_wal(primary.wal_directory)
        primary.stop()
        promote_server(standby)
        sources.append_wal(standby.wal_directory)

    if end_kind == "write_token":
        token = create_token(sources.cluster, "write", "--database=shop")
        sources.cluster.environment["PAGESTORE_TOKEN"] = token
    if end_kind == "shutdown":
        copy.stop()
        options = [f"--wal-directory={copy.wal_directory}"]
    elif end_kind == "archive":
        archive_current_segment(copy)
        options = [f"--wal-directory={sources.archive_directory}", "--complete-segments"]
    else:
        options = [f"--wal-directory={copy.wal_directory}", f"--until-lsn={copy_lsn}"]
    assert "diverged history" in sources.read_refusal("wal append", *options)

    sources.append_wal(backup_directory / "pg_wal")
    sources.append_wal(primary.wal_directory, f"--until-lsn={first_lsn}")
    sources.cluster.environment.pop("PAGESTORE_TOKEN", None)
    assert sources.query_restore() == "first"


def test_source_that_ends_before_the_log_starts_is_refused(sources):
    primary = sources.start_primary(sources.archive_settings)
    lsn = insert_note(primary, "before_backup")
    sources.import_backup(sources.take_backup(primary))
    options = [f"--wal-directory={sources.archive_directory}", f"--until-lsn={lsn}"]
    assert "unknown whether the log has" in sources.read_refusal("wal append", *options)
    sources.append_wal(primary.wal_directory)
    assert "unknown whether the log has" in sources.read_refusal("wal append", *options)
