"""Input that stock recovery refuses, or that it restores with an error."""

import os
import signal

import pytest

from tests.oracle.comparison import PAGE_SIZE
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.restore.restoring import list_state_differences, restore_to_lsn
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn, get_import_options

PG_CLASS = "1663/5/1259"


def restart_server(server, settings, is_crash=False):
    server.stop(signal.SIGQUIT if is_crash else signal.SIGINT)
    server.add_settings(settings)
    server.start()


def expect_every_read_to_fail(database, lsn, cause, output_directory):
    lsn_option = f"--lsn={format_lsn(lsn)}"
    for read in (
        lambda: database.get_page(PG_CLASS, "main", 0, lsn),
        lambda: database.run_command("page", "size", f"--relation={PG_CLASS}", lsn_option),
        lambda: database.verify(lsn),
        lambda: database.export(lsn, output_directory),
    ):
        with pytest.raises(RuntimeError, match=cause):
            read()
    with pytest.raises(RuntimeError):
        restore_to_lsn(database, lsn, output_directory)
    assert not output_directory.exists()


@pytest.mark.parametrize("has_manifest", [True, False])
def test_reads_below_the_consistency_point_are_refused(
    start_server, create_database, scratch_directory, has_manifest
):
    server = start_server()
    recording = Recording.start(server)
    consistent_lsn = recording.get_consistent_lsn()
    if not has_manifest:
        (recording.backup_directory / "backup_manifest").unlink()
    database = create_database(recording, 2, 4)
    start_lsn = database.get_commit_lsn()
    output_directory = scratch_directory / "output"
    expect_every_read_to_fail(database, start_lsn, "consistency point", output_directory)

    server.mark_lsn()
    database.append()
    database.restart_cluster()
    for lsn in (0, start_lsn - 8, start_lsn, consistent_lsn - 8):
        cause = f"consistency point, {format_lsn(consistent_lsn)}"
        expect_every_read_to_fail(database, lsn, cause, output_directory)
    assert any(database.get_page(PG_CLASS, "main", 0, consistent_lsn))


def test_consistency_point_is_known_without_a_log_leader(start_server, create_database, cluster):
    server = start_server()
    recording = Recording.start(server)
    database = create_database(recording, 2, 4)
    server.mark_lsn()
    database.append()
    database.run_command("audit")  # Waits for replay, and does not look the point up.
    leader_name = cluster.show_database(database.name)["log"]["leader"]
    cluster.kill_node(*(node.name for node in cluster.list_nodes("controller")), leader_name)
    lsn = recording.get_consistent_lsn()
    with pytest.raises(RuntimeError, match="consistency point"):
        database.get_page(PG_CLASS, "main", 0, lsn - 8)
    assert any(database.get_page(PG_CLASS, "main", 0, lsn))
    cluster.start()


@pytest.mark.parametrize("keeps_first_page", [True, False])
def test_restore_fails_if_the_wal_changes_a_page_that_the_backup_lacks(
    start_server, start_cluster, scratch_directory, keeps_first_page
):
    server = start_server({"full_page_writes": "off"})
    server.run_sql("CREATE TABLE items AS SELECT generate_series(1, 1000) AS id")
    path = server.run_sql("SELECT pg_relation_filepath('items')")
    recording = Recording.start(server, "--no-manifest")
    if keeps_first_page:
        os.truncate(recording.backup_directory / path, PAGE_SIZE)
    else:
        (recording.backup_directory / path).unlink()
    server.run_sql("DELETE FROM items WHERE id = 1000")
    lsn = server.mark_lsn()
    with pytest.raises(RuntimeError, match="references to invalid pages"):
        postgres.recover_to_lsn(
            recording.backup_directory, server.wal_directory, lsn, scratch_directory / "expected"
        )
    database = OracleDatabase(start_cluster("--workers=2", "--memory-mib=1024"), "short", recording)
    database.create(2, 4, keeps_history=True)
    database.append()
    with pytest.raises(RuntimeError, match=f"corruption: .*{path.removeprefix('base')}:main:4"):
        restore_to_lsn(database, lsn, scratch_directory / "restored")


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_interrupted_import_is_deleted_or_refused(
    start_server, cluster, scratch_directory, signal_number
):
    server = start_server()
    recording = Recording.start(server, "--no-manifest")
    # Sparse files, so that the import is still running when the signal arrives.
    for number in range(90000, 90100):
        with (recording.backup_directory / f"base/5/{number}").open("wb") as file:
            file.truncate(1 << 30)
    database = OracleDatabase(cluster, "interrupted", recording)

    def is_importing():
        try:
            return database.run_json_command("database", "show")["is_importing"]
        except RuntimeError:
            return False

    import_options = get_import_options(recording.backup_directory)
    process = cluster.start_command(
        "database", "create", database.name, "--shards=1", *import_options
    )
    wait_until(is_importing, "the import has started")
    process.send_signal(signal_number)
    errors = process.communicate(timeout=60)[1]
    if signal_number == signal.SIGKILL:
        assert b"import is unfinished" in database.run_command("database", "show")
        expect_every_read_to_fail(database, 0, "unfinished", scratch_directory / "output")
    else:
        assert process.returncode == 1 and "interrupted by a signal" in errors
        assert database.name.encode() not in cluster.run("database", "list").stdout


def run_period_of_minimal_wal(server):
    """Returns an LSN before the period and one after it."""
    server.run_sql("CREATE TABLE logged AS SELECT 1 AS id")
    earlier_lsn = server.mark_lsn()
    restart_server(server, {"wal_level": "minimal", "max_wal_senders": 0})
    server.run_sql("CREATE TABLE skipped AS SELECT generate_series(1, 100000)")
    restart_server(server, {"wal_level": "replica", "max_wal_senders": 4})
    return earlier_lsn, server.mark_lsn()


def test_stored_period_of_minimal_wal_is_unreadable(start_server, start_cluster, scratch_directory):
    """Version 0.1.0 accepted such WAL."""
    server = start_server()
    cluster = start_cluster("--workers=2", "--memory-mib=1024", has_hooks=True)
    cluster.activate_hook("defect.wal.accept_minimal_level")
    database = OracleDatabase(cluster, "stored", Recording.start(server))
    database.create(2, 4, keeps_history=True)
    earlier_lsn, lsn = run_period_of_minimal_wal(server)
    # As at an upgrade, the validation follows the whole append.
    cluster.activate_hook("hold.validation")
    options = [f"--wal-directory={server.wal_directory}", f"--until-lsn={format_lsn(lsn)}"]
    cluster.show_database(database.name)
    cluster.wait_for_hook("hold.validation")
    append = cluster.start_command("wal", "append", database.name, *options)
    wait_until(lambda: database.get_commit_lsn() == lsn, "the log has the WAL")
    cluster.deactivate_hook("hold.validation")
    assert append.wait(60) == 0

    expect_every_read_to_fail(database, lsn, "wal_level=minimal", scratch_directory / "refused")
    with restore_to_lsn(database, earlier_lsn, scratch_directory / "restored") as restored:
        restored.start()
        assert restored.run_sql("TABLE logged") == "1"


def test_log_ends_before_wal_level_minimal(start_server, create_database, scratch_directory):
    server = start_server()
    database = create_database(Recording.start(server), 2, 4)
    earlier_lsn, lsn = run_period_of_minimal_wal(server)

    with pytest.raises(RuntimeError, match="wal_level=minimal"):
        database.append()
    with pytest.raises(RuntimeError, match="wal_level=minimal"):
        database.run_command("wal", "follow", f"--source={server.conninfo}", "--no-slot")
    with pytest.raises(RuntimeError, match="beyond the end of the log"):
        restore_to_lsn(database, lsn, scratch_directory / "refused")
    with restore_to_lsn(database, earlier_lsn, scratch_directory / "restored") as restored:
        restored.start()
        assert restored.run_sql("TABLE logged") == "1"


def test_missing_part_of_pg_xact_stays_missing(start_server, create_database, scratch_directory):
    server = start_server()
    server.run_sql("CREATE TABLE items (id int); VACUUM FREEZE")
    # No query reads this row, so it has no hint bit and depends on pg_xact/0000.
    server.run_sql("INSERT INTO items VALUES (1)")
    server.stop()
    oldest_id = postgres.run_program("pg_controldata", server.data_directory)[0]
    oldest_id = oldest_id.partition("oldestXID:")[2].split()[0]
    postgres.run_program("pg_resetwal", "-x", 2**20 + 100, "-u", oldest_id, server.data_directory)
    for name in ("0000", "0001"):
        with (server.data_directory / "pg_xact" / name).open("ab") as file:
            file.truncate(32 * PAGE_SIZE)
    postgres.grant_to_server_user(server.data_directory)
    server.start()
    recording = Recording.start(server, "--no-manifest")
    lsn = server.mark_lsn()

    for size, cause in ((PAGE_SIZE, None), (100, "could not access status of transaction")):
        os.truncate(recording.backup_directory / "pg_xact/0000", size)
        database = create_database(recording, 2, 4)
        database.append()
        with restore_to_lsn(database, lsn, scratch_directory / f"restored_{size}") as restored:
            segment = restored.data_directory / "pg_xact/0000"
            assert segment.stat().st_size == size if cause is None else not segment.exists()
            restored.start()
            if cause is None:
                assert restored.run_sql("TABLE items") == "1"
            else:
                with pytest.raises(RuntimeError, match=cause):
                    restored.run_sql("TABLE items")


def test_commit_timestamps_stay_discarded_after_a_crash_without_tracking(
    start_server, create_database, scratch_directory
):
    server = start_server({"track_commit_timestamp": "on"})
    recording = Recording.start(server)
    server.run_sql("CREATE TABLE events AS SELECT 1 AS id")
    restart_server(server, {"track_commit_timestamp": "off"})
    restart_server(server, {"track_commit_timestamp": "on"}, is_crash=True)
    server.run_sql("INSERT INTO events VALUES (2)")
    lsn = server.mark_lsn()
    database = create_database(recording, 2, 4)
    database.append()

    expected_directory = scratch_directory / "expected"
    postgres.recover_to_lsn(
        recording.backup_directory, server.wal_directory, lsn, expected_directory
    )
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        differences = list_state_differences(expected_directory, restored.data_directory)
        # The file still has the discarded entries, below the oldest ID that can be queried.
        assert set(differences) <= {"pg_commit_ts/0000"}
        restored.start()
        query = "SELECT id FROM events WHERE pg_xact_commit_timestamp(xmin) IS NOT NULL"
        assert restored.run_sql(query) == "2"


def test_restored_server_starts_no_subscription(start_server, create_database, scratch_directory):
    """It would consume the changes that the source's own subscription needs."""
    server = start_server()
    database = create_database(Recording.start(server), 1, 64)
    lsn = server.mark_lsn()
    database.append()
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        restored.start()
        assert restored.run_sql("SHOW max_logical_replication_workers") == "0"
