"""The leases of a compute are at the positions of its transactions and slots."""

from concurrent.futures import ThreadPoolExecutor

from tests.compute.test_wal_serve_leases import list_leased_lsns
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

WAL_PAGE_SIZE = 8192


def get_insert_lsn(session):
    return parse_lsn(session.run_sql("select pg_current_wal_insert_lsn()")[0][0])


def test_lease_of_a_transaction_does_not_precede_it(cluster, create_database, start_compute):
    """After an idle period, the retention LSN is the start of the next transaction."""
    create_database()
    compute = start_compute(autovacuum="off")
    with compute.open_session() as session:
        first_lsn = get_insert_lsn(session)
        assert first_lsn % WAL_PAGE_SIZE > 0
        session.run_sql("begin", "select pg_logical_emit_message(true, '', '')")
        end_lsn = get_insert_lsn(session)
        compute.run_sql("checkpoint")
        wait_until(
            lambda: any(first_lsn <= lsn < end_lsn for lsn in list_leased_lsns(cluster, "compute")),
            "the transaction has a lease",
            60,
        )


def test_slot_has_a_lease_during_its_creation(cluster, create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    query = "select restart_lsn from pg_replication_slots where restart_lsn is not null"
    with ThreadPoolExecutor() as executor, compute.open_session() as session:
        session.run_sql("begin", "select pg_logical_emit_message(true, '', '')")
        creation = executor.submit(
            compute.run_sql, "select pg_create_logical_replication_slot('s', 'test_decoding')"
        )
        [(lsn,)] = wait_until(lambda: compute.run_sql(query), "the slot has a restart_lsn")
        wait_until(lambda: parse_lsn(lsn) in list_leased_lsns(cluster, "compute"), "it is leased")
        session.run_sql("commit")
    creation.result()


def test_temporary_slot_has_a_lease(cluster, create_database, start_compute):
    create_database()
    with start_compute(wal_level="logical").open_session() as session:
        [(lsn,)] = session.run_sql(
            "begin; select pg_logical_emit_message(true, '', ''); commit",
            "select pg_create_logical_replication_slot('s', 'test_decoding', true)",
            "select restart_lsn from pg_replication_slots",
        )
        wait_until(lambda: parse_lsn(lsn) in list_leased_lsns(cluster, "compute"), "it is leased")
