"""The guards of a followed database also hold after `metadata recover --from-archive`."""

import pytest

from tests.faults.recovering import recover_from_archive
from tests.faults.test_recovery_outcomes import archive_logs
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, NOTES_QUERY, insert_note
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise

__all__ = ["sources"]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_renamed_branch_needs_its_id_for_the_first_append(sources, is_recovered):
    cluster = sources.cluster
    primary = sources.start_primary()
    sources.import_backup(sources.take_backup(primary))
    lsn = insert_note(primary, "kept")
    end_option = f"--until-lsn={insert_note(primary, 'undone')}"
    sources.append_wal(primary.wal_directory, end_option)
    cluster.run("database", "branch", "new", f"--from={DATABASE_NAME}", f"--lsn={lsn}")
    cluster.run("database", "rename", DATABASE_NAME, "old")
    cluster.run("database", "rename", "new", DATABASE_NAME)
    if is_recovered:
        archive_logs(cluster, "old")
        assert recover_from_archive(cluster)[DATABASE_NAME]["archive_lsn"] == lsn
    directory_option = f"--wal-directory={primary.wal_directory}"
    result = sources.run_command("wal append", directory_option, end_option, check=False)
    notes = sources.query_restore()
    check_promise(notes == "kept", f"the branch has notes={notes}")
    assert b"--database-id" in result.stderr


@pytest.mark.parametrize("is_recovered", [False, True])
def test_first_compute_has_all_commits_of_the_source(sources, scratch_directory, is_recovered):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        follower.terminate()
    if is_recovered:
        archive_logs(sources.cluster, DATABASE_NAME)
        recover_from_archive(sources.cluster)
    insert_note(primary, "missed")
    primary.stop()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="follows a source"):
            compute.start()
        with pytest.raises(RuntimeError, match="without that server's shutdown checkpoint"):
            compute.start(primary.get_move_in_option())
        sources.append_wal(primary.wal_directory)
        compute.start(primary.get_move_in_option())
        assert compute.run_sql(NOTES_QUERY) == [("followed,missed",)]


def test_recovery_after_the_move_needs_no_source(sources, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    primary.stop()
    sources.append_wal(primary.wal_directory)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        compute.start(primary.get_move_in_option())
        compute.run_sql("INSERT INTO event VALUES ('moved')")
        compute.stop()
        archive_logs(sources.cluster, DATABASE_NAME)
        recover_from_archive(sources.cluster)
        compute.start()
        assert compute.run_sql(NOTES_QUERY) == [("moved",)]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_first_compute_needs_the_configuration_of_a_debian_source(
    sources, scratch_directory, is_recovered
):
    primary = sources.start_primary()
    primary.stop()
    path = sources.create_directory() / "postgresql.conf"
    (primary.data_directory / path.name).rename(path)
    primary.start(f"--config_file={path}")
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        follower.terminate()
    if is_recovered:
        archive_logs(sources.cluster, DATABASE_NAME)
        recover_from_archive(sources.cluster)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "later"))
        primary.stop()
        follower.terminate()
    with (
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
        pytest.raises(RuntimeError, match="-c config_file=FILE"),
    ):
        compute.start(primary.get_move_in_option())
