"""The first compute of a database that was imported while version 8 was active."""

import contextlib
import subprocess
from pathlib import Path

import pytest

from tests.compute.test_timelines import read_timeline
from tests.faults.recovering import recover_from_archive
from tests.faults.test_recovery_outcomes import archive_logs
from tests.mount.conftest import require_fuse
from tests.oracle.conftest import scratch_directory
from tests.oracle.sources import DATABASE_NAME, NOTES_QUERY, Sources, insert_note
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["require_fuse", "scratch_directory"]

ARCHIVE = Path(__file__).parent / "fixtures/0.3.0.tar.zst"


@pytest.fixture
def sources(tmp_path, scratch_directory):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "cluster", has_hooks=True) as cluster, contextlib.ExitStack() as stack:
        cluster.start()
        assert cluster.run_json("node", "list")["active_version"] == 8
        yield Sources(cluster, scratch_directory, stack)


def import_stopped_source(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    insert_note(primary, "appended")
    primary.stop()
    sources.append_wal(primary.wal_directory)
    return primary


@pytest.mark.parametrize("is_activated", [False, True])
def test_first_compute_needs_the_source(sources, scratch_directory, is_activated):
    primary = import_stopped_source(sources)
    if is_activated:
        sources.cluster.run("version", "activate", 9)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="follows a source"):
            compute.start()
        compute.start(primary.get_move_in_option())
        compute.stop()
        compute.start()
        assert compute.run_sql(NOTES_QUERY) == [("appended",)]


def test_import_of_release_030_gets_its_own_timeline_once(sources, scratch_directory):
    sources.cluster.activate_hook("defect.source.omit_record")
    import_stopped_source(sources)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        compute.start()
        timeline = read_timeline(compute)
        assert timeline > 2
        compute.stop()
        compute.start()
        assert read_timeline(compute) == timeline


def test_activation_records_the_source_for_a_recovery(sources, scratch_directory, create_client):
    cluster = sources.cluster
    import_stopped_source(sources)
    cluster.run("version", "activate", 9)
    client, present_source = create_client(cluster), 2
    wait_until(
        lambda: (
            client.open_database(DATABASE_NAME).get_route().import_state.source == present_source
        ),
        "the record has the source",
    )
    archive_logs(cluster, DATABASE_NAME)
    recover_from_archive(cluster)
    with (
        Compute(cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
        pytest.raises(RuntimeError, match="follows a source"),
    ):
        compute.start()


def recover_import_before_activation(sources):
    """Returns the stopped source, which has a commit that the log lacks."""
    primary = import_stopped_source(sources)
    archive_logs(sources.cluster, DATABASE_NAME)
    recover_from_archive(sources.cluster)
    primary.start()
    insert_note(primary, "later")
    primary.stop()
    return primary


def test_source_directory_is_checked_after_a_recovery_before_the_activation(
    sources, scratch_directory
):
    primary = recover_import_before_activation(sources)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match="without that server's shutdown checkpoint"):
            compute.start(primary.get_move_in_option())
        sources.append_wal(primary.wal_directory)
        compute.start(primary.get_move_in_option())
        compute.stop()
        archive_logs(sources.cluster, DATABASE_NAME)
        recover_from_archive(sources.cluster)
        compute.start(primary.get_move_in_option())  # A service keeps its options after the move.
        assert compute.run_sql(NOTES_QUERY) == [("appended,later",)]


@open_bug("bug-recovery-before-activation-forgets-source")
def test_source_directory_is_required_after_a_recovery_before_the_activation(
    sources, scratch_directory
):
    recover_import_before_activation(sources)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        try:
            compute.start()
        except RuntimeError as error:
            assert "follows a source" in str(error)  # noqa: PT017
        check_promise(not compute.is_running(), "the compute lacks the source's last commit")


def test_standby_needs_version_9_but_no_restart_of_the_writer(sources, scratch_directory):
    primary = import_stopped_source(sources)
    with (
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute,
        Compute(sources.cluster, DATABASE_NAME, scratch_directory / "standby") as standby,
    ):
        compute.start(primary.get_move_in_option())
        with pytest.raises(RuntimeError, match="--standby needs version 9"):
            standby.start("--standby")
        sources.cluster.run("version", "activate", 9)
        standby.start("--standby")
        wait_until(lambda: "writer_lease_shortened" in compute.read_log(), "the writer knows it")
        compute.kill()
        standby.wait_for_server(1)
        assert standby.run_sql(NOTES_QUERY) == [("appended",)]
