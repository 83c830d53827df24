"""The serialized snapshots that a compute saves with its logical slots."""

import contextlib
import os
import signal

import psycopg2

from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

SLOT_COUNT = 10
CREATE_SLOT = "select pg_create_logical_replication_slot('{}', 'test_decoding')"
# A snapshot has 4 bytes for each subtransaction that has changed a catalog.
CREATE_OBJECTS = """do $$ begin for i in 1..30000 loop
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


@open_bug("bug-slot-snapshots-end-server")
def test_slots_with_large_snapshots_do_not_end_the_server(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical", autovacuum="off", bgwriter_lru_maxpages=0)
    slot_names = [f"slot_{index}" for index in range(SLOT_COUNT)]
    try:
        with pause_background_writer(compute):
            for name in slot_names:
                compute.run_sql(CREATE_SLOT.format(name))
            compute.run_sql(CREATE_OBJECTS, "checkpoint")
            for name in slot_names * 3:
                compute.run_sql(f"select from pg_logical_slot_get_changes('{name}', null, null)")
    except psycopg2.Error:
        wait_until(lambda: "server_replaced" in compute.read_log(), "the compute logs the cause")
        check_promise("the files have size" not in compute.read_log(), "a slot ended the server")
        raise
