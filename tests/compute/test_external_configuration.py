"""A source kept postgresql.conf outside its data directory, so every compute gets config_file."""

import pytest

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise

# In the control, the import has postgresql.conf, and no compute gets config_file.
pytestmark = pytest.mark.parametrize("is_external", [False, True])


@pytest.fixture
def move_in_options():
    return []


@pytest.fixture
def start_primary(start_compute, move_in_options):
    return lambda **settings: start_compute(*move_in_options, **settings)


@pytest.fixture
def move_source_in(cluster, start_server, scratch_directory, is_external, move_in_options):
    """Returns a function that imports a source as "db" and returns its computes' settings."""

    def move(source_settings):
        source = start_server(source_settings, ["--wal-segsize=1"])
        settings = {}
        if is_external:
            source.stop()
            path = settings["config_file"] = scratch_directory / "postgresql.conf"
            (source.data_directory / "postgresql.conf").rename(path)
            source.start(f"--config_file={path}")
        cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")
        source.stop()
        cluster.run("wal", "append", "db", f"--wal-directory={source.wal_directory}")
        move_in_options.append(source.get_move_in_option())
        return settings

    return move


def has_replayed_flushed_wal(replica, primary):
    [(lsn,)] = primary.run_sql("SELECT pg_current_wal_flush_lsn()")
    return replica.run_sql(f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'") == [(True,)]


def test_replica_keeps_the_archive_of_the_source(
    move_source_in, start_primary, start_compute, scratch_directory
):
    archive = scratch_directory / "archive"
    archive.mkdir()
    postgres.grant_to_server_user(archive)
    settings = move_source_in(
        {
            "archive_mode": "on",
            "archive_command": f"cp %p {archive}/%f",
            "archive_cleanup_command": f"{postgres.BIN_DIRECTORY}/pg_archivecleanup {archive} %r",
        }
    )
    archived_paths = set(archive.iterdir())
    assert archived_paths
    primary = start_primary(**settings)
    replica = start_compute("--read-only", **settings)
    primary.run_sql("CREATE TABLE orders ()", "CHECKPOINT")
    wait_until(lambda: has_replayed_flushed_wal(replica, primary), "the replica has the checkpoint")
    replica.run_sql("CHECKPOINT")  # Returns after archive_cleanup_command.
    deleted_paths = archived_paths - set(archive.iterdir())
    check_promise(not deleted_paths, f"the replica has deleted {deleted_paths}")


def test_replica_ignores_the_recovery_target_of_the_source(
    move_source_in, start_primary, start_compute
):
    settings = move_source_in({"recovery_target_time": "2020-01-01 00:00+00"})
    primary = start_primary(**settings)
    replica = start_compute("--read-only", **settings)
    primary.run_sql("CREATE TABLE orders ()")
    query = "SELECT to_regclass('orders') IS NOT NULL, pg_is_wal_replay_paused()"
    wait_until(lambda: any(replica.run_sql(query)[0]), "the replica has the table, or pauses")
    check_promise(replica.run_sql(query) == [(True, False)], "the replica has paused its replay")


def test_reset_of_all_settings_requires_no_standby_of_the_source(move_source_in, start_primary):
    settings = move_source_in({"synchronous_standby_names": "absent"})
    start_primary(**settings).run_sql("ALTER SYSTEM RESET ALL")
    [(names,)] = start_primary(**settings).run_sql("SHOW synchronous_standby_names")
    check_promise(names == "", f"each commit waits for synchronous_standby_names={names}")


def test_replica_starts_after_the_primary_has_raised_a_limit(
    move_source_in, start_primary, start_compute
):
    settings = move_source_in({})
    start_primary(**settings).run_sql("ALTER SYSTEM SET max_connections = 150")
    start_primary(**settings)
    try:
        replica = start_compute("--read-only", **settings)
    except RuntimeError as error:
        check_promise("insufficient parameter settings" not in str(error), str(error))
        raise
    assert replica.run_sql("SHOW max_connections") == [("150",)]


def test_successor_keeps_the_commit_timestamps(move_source_in, start_primary):
    settings = move_source_in({})
    primary = start_primary(**settings, track_commit_timestamp="on")
    primary.run_sql("CREATE TABLE orders AS SELECT 1 AS id")
    query = "SELECT pg_xact_commit_timestamp(xmin) FROM orders"
    expected_rows = primary.run_sql(query)
    start_primary(**settings)
    rows = start_primary(**settings, track_commit_timestamp="on").run_sql(query)
    check_promise(rows == expected_rows, f"the commit timestamp is {rows}, not {expected_rows}")


def test_successor_starts_with_more_slots_than_origins(move_source_in, start_primary, is_external):
    settings = move_source_in({"wal_level": "logical", "max_replication_slots": 50})
    primary = start_primary(**settings)
    primary.run_sql(
        "SELECT pg_replication_origin_create('origin_' || n), "
        "pg_replication_origin_advance('origin_' || n, '0/1') FROM generate_series(1, 11) n",
        "SELECT pg_create_logical_replication_slot('slot_' || n, 'pgoutput') "
        "FROM generate_series(1, 12) n",
    )
    try:
        successor = start_primary(**settings)
    except RuntimeError as error:
        check_promise("max_replication_slots=11 is too low" not in str(error), str(error))
        raise
    # The compute does not read config_file, so it raises the limit of the origins by 1,024.
    assert successor.run_sql("SHOW max_replication_slots") == [("1035" if is_external else "50",)]
