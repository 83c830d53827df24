"""Conflicting queries delay a replica's replay by at most max_standby_streaming_delay in sum."""

from contextlib import ExitStack

import psycopg2
import pytest

from tests.support.cluster import wait_until

DELAY_SECONDS = 3
MAX_LAG_SECONDS = 10 + DELAY_SECONDS  # The limit of the promise check.
TABLE_NAMES = [f"t{index}" for index in range(12)]


def test_consecutive_conflicts_do_not_stop_replay(create_database, start_compute):
    create_database()
    primary = start_compute()
    primary.run_sql(*(f"create table {name} as select 1 id" for name in TABLE_NAMES), "checkpoint")
    replica = start_compute("--read-only", max_standby_streaming_delay=f"{DELAY_SECONDS}s")
    with ExitStack() as stack:
        sessions = [stack.enter_context(replica.open_session()) for _ in TABLE_NAMES]
        for session, name in zip(sessions, TABLE_NAMES, strict=True):
            assert session.run_sql("begin", f"table {name}") == [(1,)]
        primary.run_sql(*(f"truncate {name}" for name in TABLE_NAMES))
        [(lsn,)] = primary.run_sql("select pg_logical_emit_message(true, '', '')")
        query = f"select pg_last_wal_replay_lsn() > '{lsn}'"
        wait_until(
            lambda: replica.run_sql(query) == [(True,)], f"replay passes {lsn}", MAX_LAG_SECONDS
        )
        for session in sessions:
            with pytest.raises(psycopg2.OperationalError):
                session.run_sql("select 1")
    assert replica.run_sql(f"table {TABLE_NAMES[-1]}") == []
    assert replica.read_metric("replacements_total") == 0
