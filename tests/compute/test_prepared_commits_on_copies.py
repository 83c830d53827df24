"""COMMIT PREPARED on standbys and restores, after track_commit_timestamp has been enabled."""

import pytest

from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.oracle.conftest import sources
from tests.oracle.sources import insert_note
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "sources", "start_wal_server"]

PREPARE = "begin; insert into item values (1); prepare transaction '{}'"
# A page of pg_commit_ts has 819 transactions.
SKIP_PAGE = (
    "do $$ begin for i in 1..900 loop perform pg_current_xact_id(); commit; end loop; end $$"
)
SLRU_ERROR = "could not access status of transaction"
SETTINGS = {"max_prepared_transactions": 2, "autovacuum": "off"}
OPTIONS = ["--listen_addresses=", "--max_prepared_transactions=2", "--fsync=off"]


def test_standby_replays_prepared_commits_from_before_the_tracking(
    create_database, start_compute, start_wal_server, scratch_directory
):
    create_database()
    compute = start_compute(**SETTINGS)
    directory = scratch_directory / "standby"
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", directory)
    (directory / "standby.signal").touch()
    with PostgresServer(directory) as standby:

        def wait_for_replay():
            [(lsn,)] = compute.run_sql("select pg_current_wal_flush_lsn()")
            query = f"select pg_last_wal_replay_lsn() >= '{lsn}'"
            wait_until(lambda: standby.run_sql(query) == "t", f"the standby has replayed lsn={lsn}")

        conninfo_option = f"--primary_conninfo={format_conninfo(start_wal_server())}"
        standby.start(*OPTIONS, conninfo_option, ready_message="ready to accept read-only")
        compute.run_sql("create table item (id int)")
        compute.run_sql(PREPARE.format("first"), SKIP_PAGE, PREPARE.format("second"), SKIP_PAGE)
        compute.stop()
        compute = start_compute(**SETTINGS, track_commit_timestamp="on")
        compute.run_sql("commit prepared 'first'", "checkpoint")
        wait_for_replay()
        standby.run_sql("checkpoint")
        compute.run_sql("commit prepared 'second'")
        wait_for_replay()
        assert standby.run_sql("select count(*) from item") == "2"


@pytest.mark.parametrize(
    "is_stopped", [True, pytest.param(False, marks=open_bug("bug-prepared-commit-panics-restore"))]
)
def test_restore_commits_a_prepared_transaction_after_a_start_without_the_tracking(
    cluster, create_database, start_compute, scratch_directory, is_stopped
):
    create_database()
    compute = start_compute(**SETTINGS)
    compute.run_sql("create table item (id int)", PREPARE.format("first"))
    if is_stopped:
        compute.stop()
    directory = scratch_directory / "restored"
    cluster.run("restore", "db", f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with PostgresServer(directory) as restored:
        restored.start(*OPTIONS)
        restored.stop()
        restored.start(*OPTIONS, "--track_commit_timestamp=on")
        try:
            restored.run_sql("commit prepared 'first'")
        except RuntimeError:
            check_promise(SLRU_ERROR not in restored.read_log(), SLRU_ERROR)
            raise
        assert restored.run_sql("table item") == "1"


@pytest.mark.parametrize("tracking", ["on", "off"])
def test_restore_near_a_shutdown_checkpoint_reuses_no_transaction_id(sources, tracking):
    primary = sources.start_primary(SETTINGS | {"track_commit_timestamp": tracking})
    sources.import_backup(sources.take_backup(primary))
    primary.run_sql("create table item (id int)")
    primary.run_sql(PREPARE.format("first"))
    select_id = "select pg_current_xact_id()"
    last_id = int(primary.run_sql(select_id))
    primary.stop()
    sources.run_command("wal append", f"--wal-directory={primary.wal_directory}")
    shutdown_lsn = sources.get_commit_lsn()
    primary.start()
    # This commit is the shortest record with an ID.
    assert int(primary.run_sql(select_id)) == last_id + 1
    commit_lsn = primary.run_sql("select pg_current_wal_insert_lsn()")
    sources.append_wal(primary.wal_directory, f"--until-lsn={insert_note(primary, 'later')}")

    assert int(sources.query_restore(select_id, shutdown_lsn)) == last_id + 1
    assert int(sources.query_restore(select_id, commit_lsn)) > last_id + 1
    query = "commit prepared 'first'; table item"
    assert sources.query_restore(query, shutdown_lsn) == "1"
