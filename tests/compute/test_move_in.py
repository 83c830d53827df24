"""The first compute of a followed database has all commits of the source, or does not start."""

import shutil

import pytest

from tests.faults.recovering import recover_from_archive
from tests.faults.test_recovery_outcomes import archive_logs
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME, NOTES_QUERY, insert_note
from tests.support.cluster import wait_until
from tests.support.compute import Compute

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
            compute.start(primary.get_move_in_option())
        sources.cluster.run("database", "branch", "copy", f"--from={DATABASE_NAME}")
        with Compute(sources.cluster, "copy", scratch_directory / "copy") as copy:
            copy.start()
        if is_source_lost:
            compute.start("--replace-writer")
        else:
            sources.run_command("wal append", f"--wal-directory={primary.wal_directory}")
            compute.start(primary.get_move_in_option())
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
        compute.start(primary.get_move_in_option())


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
        compute.start(primary.get_move_in_option())
        compute.run_sql("INSERT INTO event VALUES ('moved')")
        replica.wait_for_server(2)
        wait_until(
            lambda: replica.run_sql(NOTES_QUERY) == [("followed,moved",)], "the replica has both"
        )


@pytest.mark.parametrize("writer", ["follower", "command"])
def test_compute_has_the_commits_of_a_source_that_has_run_again(sources, scratch_directory, writer):
    primary = sources.start_primary()
    sources.import_server(primary)
    lsn = insert_note(primary, "followed")
    if writer == "follower":
        with sources.start_follower(primary) as follower:
            sources.wait_for_log(follower, lsn)
            primary.stop()
            follower.terminate()
    else:
        primary.stop()
        sources.append_wal(primary.wal_directory)
    primary.start()
    insert_note(primary, "missed")
    commit_lsn = sources.get_commit_lsn()
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="follows a source.*--source-directory"):
            compute.start()
        with pytest.raises(RuntimeError, match="not that of a primary that has shut down"):
            compute.start(primary.get_move_in_option())
        primary.stop()
        with pytest.raises(RuntimeError, match="without that server's shutdown checkpoint"):
            compute.start(primary.get_move_in_option())
        assert sources.get_commit_lsn() == commit_lsn
        sources.append_wal(primary.wal_directory)
        compute.start(primary.get_move_in_option())
        assert compute.run_sql(NOTES_QUERY) == [("followed,missed",)]


def test_compute_needs_the_current_control_file_of_its_own_source(sources, scratch_directory):
    primary, other_primary = sources.start_primary(), sources.start_primary()
    other_primary.stop()
    sources.import_server(primary)
    primary.stop()
    directory = sources.create_directory()
    (directory / "global").mkdir()
    option = f"--source-directory={directory}"
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        sources.append_wal(primary.wal_directory)
        with pytest.raises(RuntimeError, match="global/pg_control"):
            compute.start(option)
        with pytest.raises(RuntimeError, match="it has system_identifier"):
            compute.start(other_primary.get_move_in_option())
        shutil.copy(primary.data_directory / "global/pg_control", directory / "global")
        primary.start()
        insert_note(primary, "later")
        primary.stop()
        sources.append_wal(primary.wal_directory)
        with pytest.raises(RuntimeError, match="outdated or of another history"):
            compute.start(option)
        shutil.copy(primary.data_directory / "global/pg_control", directory / "global")
        compute.start(option)
        compute.stop()
        shutil.rmtree(directory)
        compute.start(option)  # A service keeps its options after the move.
        assert compute.run_sql(NOTES_QUERY) == [("later",)]


FAILING_SETTINGS = {"huge_pages": "on", "shared_memory_type": "sysv"}


def fail_first_start(sources, compute):
    """Returns the stopped source. The server fails after the compute has left its timeline."""
    primary = sources.start_primary()
    sources.import_server(primary)
    insert_note(primary, "appended")
    primary.stop()
    sources.append_wal(primary.wal_directory)
    with pytest.raises(RuntimeError, match="(?s)timeline_started.*huge pages not supported"):
        compute.start(primary.get_move_in_option(), settings=FAILING_SETTINGS)
    return primary


def test_source_that_has_run_after_a_failed_start_is_refused(sources, scratch_directory):
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        primary = fail_first_start(sources, compute)
        primary.start()
        insert_note(primary, "missed")
        for _ in ("running", "stopped"):
            compute.log_path.unlink()
            with pytest.raises(RuntimeError, match="has run since its shutdown checkpoint"):
                compute.start(primary.get_move_in_option())
            primary.stop()
        compute.start("--replace-writer")
        assert compute.run_sql(NOTES_QUERY) == [("appended",)]


def test_source_directory_is_required_after_each_failed_start(sources, scratch_directory):
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        primary = fail_first_start(sources, compute)
        for _ in range(2):
            compute.log_path.unlink()
            with pytest.raises(RuntimeError, match="since an unfinished start"):
                compute.start()
            with pytest.raises(RuntimeError, match="huge pages not supported"):
                compute.start(primary.get_move_in_option(), settings=FAILING_SETTINGS)
        compute.log_path.unlink()
        with pytest.raises(RuntimeError, match="since an unfinished start"):
            compute.start()
        compute.start(primary.get_move_in_option())
        compute.kill()
        compute.start()
        assert compute.run_sql(NOTES_QUERY) == [("appended",)]


def test_source_is_ignored_once_a_server_has_been_ready(sources, scratch_directory):
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        primary = fail_first_start(sources, compute)
        compute.start(primary.get_move_in_option())
        compute.kill()
        primary.start()
        compute.start(primary.get_move_in_option())
        assert compute.run_sql(NOTES_QUERY) == [("appended",)]


@pytest.mark.parametrize("is_recovered", [False, True])
def test_branch_that_has_received_wal_needs_its_source(sources, scratch_directory, is_recovered):
    primary = sources.start_primary()
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'parent')}")
    sources.cluster.run("database", "branch", "copy", f"--from={DATABASE_NAME}")
    insert_note(primary, "branch")
    primary.stop()
    id_option = f"--database-id={sources.cluster.show_database('copy')['id']}"
    sources.cluster.run("wal", "append", "copy", id_option, *primary.get_wal_options())
    if is_recovered:
        archive_logs(sources.cluster, DATABASE_NAME, "copy")
        recover_from_archive(sources.cluster)
    with Compute(sources.cluster, "copy", scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="follows a source"):
            compute.start()
        compute.start(primary.get_move_in_option())
        assert compute.run_sql(NOTES_QUERY) == [("branch,parent",)]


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
            compute.start(primary.get_move_in_option())
        path = directory / "postgresql.conf" if keeps_configuration else "/dev/null"
        compute.start(primary.get_move_in_option(), settings={"config_file": path})
        assert (
            compute.get_postmaster_pid()
            and not (primary.data_directory / "postmaster.pid").exists()
        )
        if keeps_configuration:
            assert compute.run_sql("SHOW default_text_search_config") == [("german",)]
            query = "SELECT user_name FROM pg_hba_file_rules WHERE auth_method = 'reject'"
            assert compute.run_sql(query) == [(["blocked"],)]


def test_standby_displaces_no_follower_and_waits_for_the_move(sources, scratch_directory):
    primary = sources.start_primary()
    sources.import_server(primary)
    with (
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "standby") as standby,
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
    ):
        with sources.start_follower(primary) as follower:
            sources.wait_for_log(follower, insert_note(primary, "first"))
            standby.start("--standby")
            sources.wait_for_log(follower, insert_note(primary, "second"))
            primary.stop()
            follower.terminate()
        wait_until(lambda: "standby_awaits_move_in" in standby.read_log(), "the log is vacant")
        assert "standby_took_over" not in standby.read_log()
        compute.start(primary.get_move_in_option(), "--writer-lease=20")
        compute.stop()
        standby.wait_for_server(1)
        assert standby.run_sql(NOTES_QUERY) == [("first,second",)]
