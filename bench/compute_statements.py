"""The single statements that bench.compute_speed times, on the tables of pgbench."""

import time
from collections.abc import Callable
from contextlib import closing
from dataclasses import dataclass

from tests.support import postgres
from tests.support.compute import Session

Figures = dict[str, float]

COPY_ACCOUNTS = "create table copied with (autovacuum_enabled = off) as table pgbench_accounts"
SCAN_COPY = "select count(filler) from copied"


@dataclass
class Case:
    statements: list[str]  # These are timed.
    setup: tuple[str, ...] = ()
    restarts_server: bool = False  # After the setup.


CASES = {
    "sort": Case(["select * from pgbench_accounts order by hashint4(aid) offset 2000000000"]),
    "temporary_table": Case(["create temp table copied as table pgbench_accounts", SCAN_COPY]),
    "scattered_update": Case(
        ["update copied set bid = bid + 1 where hashint4(aid) between 0 and 100000000"],
        setup=(
            "create table copied with (fillfactor = 90) as table pgbench_accounts",
            "create index on copied (hashint4(aid))",
            "vacuum analyze copied",
        ),
    ),
    "vacuum": Case(
        ["vacuum copied"],
        setup=(COPY_ACCOUNTS, "delete from copied where aid % 10 = 0"),
        restarts_server=True,
    ),
    "repeated_scan": Case([SCAN_COPY], setup=(COPY_ACCOUNTS, SCAN_COPY), restarts_server=True),
}


def run_statements(conninfo: str, *statements: str) -> None:
    session = Session(conninfo)
    with closing(session.connection):
        session.run_sql(*statements)


def measure_case(name: str, conninfo: str, restart_server: Callable[[], None]) -> Figures:
    case = CASES[name]
    run_statements(conninfo, "select count(*) from pgbench_accounts", *case.setup, "checkpoint")
    if case.restarts_server:
        restart_server()
    session = Session(conninfo)
    with closing(session.connection):
        get_lsn = "select pg_current_wal_insert_lsn() - '0/0'"
        [(start_lsn,)], start_time = session.run_sql(get_lsn), time.monotonic()
        [(end_lsn,)] = session.run_sql(*case.statements, get_lsn)
        seconds = time.monotonic() - start_time
        session.run_sql("drop table if exists copied")
    wal_mb = int(end_lsn - start_lsn) / 1e6
    return {f"{name}_seconds": round(seconds, 2), f"{name}_wal_mb": round(wal_mb, 1)}


def measure_base_backup(conninfo: str) -> Figures:
    run_statements(conninfo, "select count(*) from pgbench_accounts", "checkpoint")
    start_time = time.monotonic()
    postgres.run_program("pg_basebackup", "-d", conninfo, "--target=blackhole", "-Xnone", "-cfast")
    return {"base_backup_seconds": round(time.monotonic() - start_time, 2)}


def measure_statements(conninfo: str, restart_server: Callable[[], None]) -> Figures:
    figures: Figures = {}
    for name in CASES:
        figures |= measure_case(name, conninfo, restart_server)
    return figures | measure_base_backup(conninfo)
