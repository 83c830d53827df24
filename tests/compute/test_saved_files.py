"""ALTER SYSTEM and logical replication slots across replacements."""

import signal

import psycopg2.extras
import pytest

CREATE_SLOT = "select pg_create_logical_replication_slot('{}', 'test_decoding', {})"


def decode_rows(compute, function="get"):
    query = f"select data from pg_logical_slot_{function}_changes('s', null, null)"
    return [data.split(": ")[-1] for (data,) in compute.run_sql(query) if "INSERT" in data]


def test_alter_system_survives_a_kill_of_everything(cluster, create_database, start_compute):
    create_database()
    compute = start_compute()
    compute.run_sql("alter system set work_mem = '9MB'", "alter system set max_connections = 33")
    with pytest.raises(psycopg2.errors.DiskFull):
        compute.run_sql(f"alter system set log_line_prefix = '{'x' * 200_000}'")
    with (
        pytest.raises(OSError, match="not supported"),
        (compute.mount_point / "postgresql.auto.conf").open("a") as file,
    ):
        file.write("work_mem = 64\n")
    compute.kill()
    cluster.kill_all_nodes()
    cluster.start()
    query = "select current_setting('work_mem'), current_setting('max_connections')"
    compute = start_compute(wal_level="logical")
    assert compute.run_sql(CREATE_SLOT.format("s", False), query) == [("9MB", "33")]
    assert start_compute().run_sql("alter system reset max_connections", query) == [("9MB", "33")]
    assert start_compute().run_sql(query) == [("9MB", "100")]


def test_fenced_compute_cannot_save_a_setting(create_database, start_compute):
    create_database()
    compute = start_compute()
    connection = psycopg2.connect(compute.conninfo, async_=True)
    psycopg2.extras.wait_select(connection)
    compute.send_signal(signal.SIGSTOP)
    try:
        start_compute().run_sql("alter system set work_mem = '7MB'")
        cursor = connection.cursor()
        cursor.execute("alter system set work_mem = '9MB'")
    finally:
        compute.send_signal(signal.SIGCONT)
    with pytest.raises(psycopg2.Error):
        psycopg2.extras.wait_select(connection)
    assert start_compute().run_sql("show work_mem") == [("7MB",)]


def test_logical_slot_returns_every_change_after_a_kill(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    compute.run_sql("create table t(id int)", CREATE_SLOT.format("s", False))
    compute.run_sql(
        CREATE_SLOT.format("dropped", False), "select pg_drop_replication_slot('dropped')"
    )
    with compute.open_session() as session:
        session.run_sql(CREATE_SLOT.format("temporary", True))
        # The restart LSN is then within a transaction, where decoding needs a saved snapshot.
        session.run_sql("begin", "select txid_current()")
        compute.run_sql("checkpoint", "checkpoint")
        assert decode_rows(compute) == []
        session.run_sql("insert into t values (1)", "commit")
        # Decoding the next row needs the mapping of the rewritten catalog.
        compute.run_sql(
            "begin; alter table t add name text; insert into t values (2, 'b'); commit",
            "vacuum full pg_attribute, pg_class",
        )
        compute.kill()
    start_compute().run_sql("insert into t values (3, 'c')", "checkpoint")
    compute = start_compute()
    assert compute.run_sql("select slot_name from pg_replication_slots") == [("s",)]
    assert decode_rows(compute) == [
        "id[integer]:1",
        "id[integer]:2 name[text]:'b'",
        "id[integer]:3 name[text]:'c'",
    ]
    compute.stop()
    assert decode_rows(start_compute()) == []
