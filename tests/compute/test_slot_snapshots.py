"""The serialized snapshots that a compute saves with its logical slots."""

import contextlib
import os
import signal

import psycopg2
import pytest

from tests.compute.test_saved_files import decode_rows
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

SLOT_COUNT = 10
MAX_SLOT_COUNT = 1000
CREATE_SLOT = "select pg_create_logical_replication_slot('{}', 'test_decoding')"
# A snapshot has 4 bytes for each subtransaction that has changed a catalog.
CREATE_OBJECTS = """do $$ begin for i in 1..{} loop
    begin perform lo_create(0); exception when unique_violation then null; end;
end loop; end $$"""


@contextlib.contextmanager
def pause_background_writer(compute):
    """Its periodic records of running transactions would move the slots past the large snapshot."""
    query = "select pid from pg_stat_activity where backend_type = 'background writer'"
    [(pid,)] = wait_until(lambda: compute.run_sql(query), "the background writer runs")
    is_idle = f"select from pg_stat_activity where pid = {pid} and wait_event_type = 'Activity'"
    descriptor = os.pidfd_open(pid)
    try:
        while True:  # While it is not idle, it can hold a lock.
            signal.pidfd_send_signal(descriptor, signal.SIGSTOP)
            if compute.run_sql(is_idle):
                break
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
        os.close(descriptor)


def test_slots_with_large_snapshots_do_not_end_the_server(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical", autovacuum="off", bgwriter_lru_maxpages=0)
    slot_names = [f"slot_{index}" for index in range(SLOT_COUNT)]
    with pause_background_writer(compute):
        for name in slot_names:
            compute.run_sql(CREATE_SLOT.format(name))
        compute.run_sql(CREATE_OBJECTS.format(30_000), "checkpoint")
        for name in slot_names * 3:
            compute.run_sql(f"select from pg_logical_slot_get_changes('{name}', null, null)")


def test_successor_decodes_from_an_earlier_point_than_an_oversized_snapshot(
    create_database, start_compute
):
    def get_restart_lsn(server):
        query = "select restart_lsn from pg_replication_slots where slot_name = 's'"
        return parse_lsn(server.run_sql(query)[0][0])

    create_database()
    compute = start_compute(wal_level="logical", autovacuum="off", bgwriter_lru_maxpages=0)
    with pause_background_writer(compute), compute.open_session() as session:
        compute.run_sql("create table t (id int)", CREATE_SLOT.format("s"))
        first_lsn = get_restart_lsn(compute)
        # The running transaction makes the snapshot necessary.
        session.run_sql("begin", "select txid_current()")
        compute.run_sql("insert into t values (1)", CREATE_OBJECTS.format(90_000))
        compute.run_sql("alter table t add name text", "checkpoint")
        assert decode_rows(compute) == ["id[integer]:1"]
        assert get_restart_lsn(compute) > first_lsn
        compute.run_sql("insert into t values (2, 'b')")
        session.run_sql("insert into t values (3, 'c')", "commit")
        compute.kill()
    compute = start_compute(wal_level="logical")
    assert get_restart_lsn(compute) == first_lsn
    assert decode_rows(compute) == ["id[integer]:2 name[text]:'b'", "id[integer]:3 name[text]:'c'"]


def test_slot_beyond_the_limit_is_refused(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    directories = [compute.mount_point / f"pg_replslot/{index}" for index in range(MAX_SLOT_COUNT)]
    for directory in directories:
        directory.mkdir()
    with pytest.raises(psycopg2.errors.DiskFull):
        compute.run_sql(CREATE_SLOT.format("s"))
    directories[0].rmdir()
    compute.run_sql(CREATE_SLOT.format("s"))
