"""The promotion of a stock standby that has replayed the unlogged pages of a clean stop."""

import pytest

from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.oracle.sources import wait_for_result
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]


@pytest.mark.parametrize("fault", ["kill", "stop", "stop_and_restart_of_standby", "truncation"])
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
        if fault == "truncation":
            compute = start_compute()
            compute.run_sql("DELETE FROM cart", "VACUUM cart")
            compute.stop()
        start_compute().run_sql("CREATE TABLE later ()")
        wait_for_result(standby, "SELECT to_regclass('later') IS NOT NULL", "t")
        if fault == "stop_and_restart_of_standby":
            standby.run_sql("CHECKPOINT")
            standby.stop()
            standby.start(*options, ready_message="read-only connections")
        assert standby.run_sql("SELECT pg_promote()") == "t"
        assert standby.run_sql("SELECT count(*) FROM cart") == "0"
