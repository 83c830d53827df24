"""The promotion of a stock standby that has replayed the unlogged pages of a clean stop."""

import contextlib

import pytest

from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.oracle.sources import wait_for_result
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]


@pytest.mark.parametrize(
    "fault",
    [
        "kill",
        "stop_and_restart_of_standby",
        pytest.param("stop", marks=open_bug("bug-saved-stop-fails-stock-promotion")),
    ],
)
def test_promotion_empties_the_unlogged_table(
    create_database, start_compute, start_wal_server, scratch_directory, fault
):
    create_database()
    compute = start_compute()
    compute.run_sql("CREATE UNLOGGED TABLE cart AS SELECT 1 AS id")
    directory = scratch_directory / "standby"
    compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", directory)
    (directory / "standby.signal").touch()
    options = [f"--primary_conninfo={format_conninfo(start_wal_server())}"]
    options += ["--listen_addresses=", "--fsync=off"]
    with PostgresServer(directory) as standby:
        standby.start(*options, ready_message="read-only connections")
        if fault == "kill":
            compute.kill()
        else:
            compute.stop()
        start_compute().run_sql("CREATE TABLE later ()")
        wait_for_result(standby, "SELECT to_regclass('later') IS NOT NULL", "t")
        if fault == "stop_and_restart_of_standby":
            standby.run_sql("CHECKPOINT")
            standby.stop()
            standby.start(*options, ready_message="read-only connections")
        with contextlib.suppress(RuntimeError):
            standby.run_sql("SELECT pg_promote()")
        check_promise("File exists" not in standby.read_log(), "the promotion has failed")
        assert standby.run_sql("SELECT count(*) FROM cart") == "0"
