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


def test_invalidated_slot_does_not_prevent_a_start(create_database, start_compute):
    create_database("--wal-segsize=1")
    compute = start_compute(wal_level="logical", max_slot_wal_keep_size="1MB")
    assert compute.run_sql(
        "alter system set work_mem = '9MB'",
        CREATE_SLOT.format("s", False),
        "select pg_logical_emit_message(true, '', repeat('x', 5 << 20))",
        "checkpoint",
        "select wal_status from pg_replication_slots",
    ) == [("lost",)]
    compute.kill()
    assert start_compute().run_sql("select slot_name from pg_replication_slots") == [("s",)]


@pytest.mark.parametrize("statement", ["set work_mem = '9MB'", "alter system set work_mem = '9MB'"])
def test_successor_inherits_logged_settings(create_database, start_compute, statement):
    create_database()
    start_compute(track_commit_timestamp="on").run_sql(statement)
    assert start_compute().run_sql("show track_commit_timestamp") == [("on",)]


def test_alter_system_overrides_only_the_logged_settings_that_it_changes(
    create_database, start_compute
):
    def get_settings(compute):
        names = ["track_commit_timestamp", "max_connections", "max_prepared_transactions"]
        return [compute.run_sql(f"show {name}")[0][0] for name in names]

    create_database()
    start_compute(track_commit_timestamp="on", max_prepared_transactions=1).run_sql("checkpoint")
    start_compute().run_sql(
        "alter system reset track_commit_timestamp", "alter system set max_connections = 37"
    )
    compute = start_compute(max_prepared_transactions=2, max_connections=50)
    assert get_settings(compute) == ["off", "50", "2"]
    for name in ("first", "second"):
        compute.run_sql("begin", f"create table {name}()", f"prepare transaction '{name}'")
    compute.run_sql("alter system set work_mem = '9MB'")
    compute = start_compute()
    assert get_settings(compute) == ["off", "37", "2"]
    assert compute.run_sql("select count(*) from pg_prepared_xacts") == [(2,)]


def test_settings_and_mappings_at_their_limits_survive_a_kill(create_database, start_compute):
    create_database()
    compute = start_compute(wal_level="logical")
    compute.run_sql(
        f"alter system set archive_command = '{'x' * 125_000}'", CREATE_SLOT.format("s", False)
    )
    columns = ", ".join(f"c{index} int" for index in range(1500))
    with pytest.raises(psycopg2.errors.DiskFull):
        for table_count in range(1, 20):
            compute.run_sql(
                f"create table t{table_count}({columns})",
                f"insert into t{table_count} values (1)",
                "vacuum full pg_attribute",
            )
    compute.run_sql("checkpoint")
    compute.kill()
    compute = start_compute()
    assert "x" * 125_000 in (compute.mount_point / "postgresql.auto.conf").read_text()
    assert len(decode_rows(compute)) == table_count
