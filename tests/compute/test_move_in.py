"""The first compute of a followed database has all commits of the source, or does not start."""

import pytest

from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, NOTES_QUERY, insert_note
from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["sources"]


@pytest.mark.parametrize("is_source_lost", [False, True])
def test_compute_refuses_a_log_without_the_shutdown_checkpoint(
    sources, scratch_directory, is_source_lost
):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        follower.terminate()
    insert_note(primary, "missed")
    primary.stop()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="without that server's shutdown checkpoint"):
            compute.start()
        sources.cluster.run("database", "branch", "copy", f"--from={DATABASE_NAME}")
        with Compute(sources.cluster, "copy", scratch_directory / "copy") as copy:
            copy.start()
        if is_source_lost:
            compute.start("--replace-writer")
        else:
            sources.run_command("wal append", f"--wal-directory={primary.wal_directory}")
            compute.start()
        compute.kill()
        compute.start()
        assert compute.run_sql(NOTES_QUERY) == [
            ("followed" if is_source_lost else "followed,missed",)
        ]


def test_partial_append_keeps_the_check_of_the_shutdown_checkpoint(sources, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        follower.terminate()
    lsn = insert_note(primary, "appended")
    insert_note(primary, "missed")
    primary.stop()
    sources.run_command(
        "wal append", f"--wal-directory={primary.wal_directory}", f"--until-lsn={lsn}"
    )
    with (
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
        pytest.raises(RuntimeError, match="without that server's shutdown checkpoint"),
    ):
        compute.start()


def test_replica_of_a_followed_database_continues_after_the_move(sources, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    with (
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "replica") as replica,
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
    ):
        with sources.start_follower(primary) as follower:
            primary.run_sql("CHECKPOINT")
            sources.wait_for_log(follower, insert_note(primary, "followed"))
            replica.start("--read-only")
            primary.stop()
            follower.terminate()
        compute.start()
        compute.run_sql("INSERT INTO event VALUES ('moved')")
        replica.wait_for_server(2)
        wait_until(
            lambda: replica.run_sql(NOTES_QUERY) == [("followed,moved",)], "the replica has both"
        )


@open_bug("bug-move-in-misses-restarted-source")
def test_compute_has_the_commits_of_a_source_that_has_run_again(sources, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        primary.stop()
        follower.terminate()
    primary.start()
    insert_note(primary, "missed")
    primary.stop()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        try:
            compute.start()
        except RuntimeError as error:
            assert "follows a source" in str(error)  # noqa: PT017
            return
        notes = compute.run_sql(NOTES_QUERY)
        check_promise(notes == [("followed,missed",)], f"the compute has notes={notes}")
