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


@pytest.mark.parametrize("keeps_configuration", [True, False])
def test_move_of_a_debian_server_needs_a_choice_of_its_configuration(
    sources, scratch_directory, keeps_configuration
):
    primary = sources.start_primary({"default_text_search_config": "german"})
    primary.stop()
    directory = sources.create_directory()
    for name in ("postgresql.conf", "pg_hba.conf"):
        (primary.data_directory / name).rename(directory / name)
    with (directory / "pg_hba.conf").open("a") as file:
        file.write("local all blocked reject\n")
    with (directory / "postgresql.conf").open("a") as file:
        file.write(f"data_directory = '{primary.data_directory}'\n")
        file.write(f"hba_file = '{directory}/pg_hba.conf'\n")
    primary.start(f"--config_file={directory}/postgresql.conf")
    sources.import_server(primary)
    with sources.start_follower(primary) as follower:
        sources.wait_for_log(follower, insert_note(primary, "followed"))
        primary.stop()
        follower.terminate()

    sources.cluster.run("database", "branch", "copy", f"--from={DATABASE_NAME}")
    with Compute(sources.cluster, "copy", scratch_directory / "copy") as copy:
        copy.start()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="-c config_file=FILE"):
            compute.start()
        path = directory / "postgresql.conf" if keeps_configuration else "/dev/null"
        compute.start(settings={"config_file": path})
        assert (
            compute.get_postmaster_pid()
            and not (primary.data_directory / "postmaster.pid").exists()
        )
        if keeps_configuration:
            assert compute.run_sql("SHOW default_text_search_config") == [("german",)]
            query = "SELECT user_name FROM pg_hba_file_rules WHERE auth_method = 'reject'"
            assert compute.run_sql(query) == [(["blocked"],)]
