"""`compute --read-only`."""

from concurrent.futures import ThreadPoolExecutor

import psycopg2
import pytest

from tests.compute.test_store_faults import pause_role
from tests.support.cluster import wait_until

SMALL_REPLICA = {"cache_mib": 1, "shared_buffers": "1MB", "max_standby_streaming_delay": -1}
BALANCE_QUERY = (
    "select (select count(*) from pgbench_accounts), (select sum(abalance) from pgbench_accounts) "
    "- coalesce(sum(delta), 0) from pgbench_history"
)


def wait_for_replay(primary, replica):
    [(lsn,)] = primary.run_sql("select pg_logical_emit_message(true, '', '')")
    query = f"select pg_last_wal_replay_lsn() > '{lsn}'"
    wait_until(lambda: replica.run_sql(query) == [(True,)], f"the replica has replayed {lsn}")


@pytest.mark.parametrize("initdb_options", [[], ["--data-checksums"]])
def test_snapshots_are_consistent_under_load_with_a_small_cache(
    cluster, create_database, start_compute, initdb_options
):
    create_database(*initdb_options)
    primary = start_compute()
    primary.run_client("pgbench", "--initialize", "--scale=1")
    with primary.open_session() as session, ThreadPoolExecutor() as executor:
        session.run_sql("create table t(id int)", "begin", "insert into t values (1)")
        primary.run_sql("checkpoint", "insert into t values (2)")
        replica = start_compute("--read-only", **SMALL_REPLICA)
        assert replica.run_sql("select id, pg_is_in_recovery() from t") == [(2, True)]
        session.run_sql("commit")
        load = executor.submit(primary.run_client, "pgbench", "-n", "-c4", "-t200")
        cluster.run(
            "shard", "split", "db", f"--shard={cluster.show_database('db')['shards'][0]['id']}"
        )
        has_finished = False
        while not has_finished:
            has_finished = load.done()
            replica.drop_kernel_cache()
            assert replica.run_sql(BALANCE_QUERY) == [(100_000, 0)]
        load.result()
    primary.run_sql("create extension amcheck")
    wait_for_replay(primary, replica)
    replica.run_client("pg_amcheck", "--heapallindexed", "--schema=public", "postgres")
    assert replica.run_sql("select count(*), (select sum(id) from t) from pgbench_history") == [
        (800, 3)
    ]
    assert replica.read_metric("evicted_pages_total") > 0
    assert replica.read_metric("replacements_total") == 0
    assert (replica.cache_directory / "compute-pages").stat().st_size <= 2**20
    replica.stop()


def test_replica_replays_file_operations_and_a_replacement_of_its_primary(
    create_database, start_compute
):
    create_database()
    primary = start_compute(max_prepared_transactions=1, allow_in_place_tablespaces="on")
    replica = start_compute("--read-only", **SMALL_REPLICA, allow_in_place_tablespaces="on")
    primary.run_sql(
        "create tablespace s location ''",
        "create table t tablespace s as select generate_series(1, 60000) id",
        "create index on t using gin ((array[id % 100]))",
        "create unlogged table u as select 1",
        "delete from t where id > 100",
        "vacuum t",
        "create database copied strategy file_copy template template0",
        "begin",
        "insert into t select generate_series(101, 50000)",
        "prepare transaction 'p'",
    )
    with replica.open_session() as session:
        primary.kill()
        primary = start_compute(max_prepared_transactions=1)
        primary.run_sql("checkpoint", "drop table u")
        wait_for_replay(primary, replica)
        assert session.run_sql("checkpoint", "select count(*) from t") == [(100,)]
        primary.run_sql("commit prepared 'p'", "vacuum full pg_class")
        wait_for_replay(primary, replica)
        replica.drop_kernel_cache(list(replica.mount_point.glob("pg_tblspc/*/*/*/*")))
        assert session.run_sql("select count(*) from t where array[id % 100] @> '{7}'") == [(500,)]
    assert replica.run_sql("select count(*) > 0 from pg_proc", database="copied") == [(True,)]


def test_replica_needs_no_primary_and_cannot_be_promoted(cluster, create_database, start_compute):
    create_database()
    with pytest.raises(RuntimeError, match="start the primary"):
        start_compute("--read-only")
    start_compute().stop()
    commit_lsn = cluster.show_database("db")["commit_lsn"]
    replica = start_compute("--read-only")
    with pytest.raises(psycopg2.errors.ReadOnlySqlTransaction):
        replica.run_sql("create table t()")
    for statement in ("select pg_promote()", "alter system set work_mem = '1MB'"):
        with pytest.raises(psycopg2.Error, match="Operation not supported"):
            replica.run_sql(statement)
    assert cluster.show_database("db")["commit_lsn"] == commit_lsn
    primary = start_compute()
    primary.run_sql("create table t as select 7")
    wait_for_replay(primary, replica)
    assert replica.run_sql("table t") == [(7,)]


def test_replica_is_replaced_after_wal_that_it_cannot_replay(create_database, start_compute):
    create_database()
    start_compute().kill()
    replica = start_compute("--read-only")
    start_compute(max_connections=150)
    replica.wait_for_server(2)
    assert replica.run_sql("show max_connections") == [("150",)]


def test_lease_retains_the_pages_of_a_paused_replica(cluster, create_database, start_compute):
    create_database()
    primary = start_compute()
    primary.run_sql("create table t as select generate_series(1, 1000) id", "checkpoint")
    [(redo_lsn,)] = primary.run_sql("select redo_lsn from pg_control_checkpoint()")
    replica = start_compute("--read-only")
    replica.run_sql("select pg_wal_replay_pause()")
    primary.run_sql("update t set id = 0", "vacuum t")
    primary.stop()
    cluster.run("database", "set-retention", "db", "--retention=0")
    leases = cluster.run_json("database", "retention", "db")["leases"]
    assert [lease["lsn"] for lease in leases if lease["holder"] == "compute-replica"] == [redo_lsn]
    assert replica.run_sql("select sum(id) from t") == [(500500,)]


def test_replica_stops_answering_without_the_log(cluster, create_database, start_compute):
    create_database()
    start_compute().kill()
    replica = start_compute("--read-only", "--store-timeout=4")
    with pause_role(cluster, "log-server"):
        wait_until(lambda: "server_replaced" in replica.read_log(), "the server has ended")
        with pytest.raises(psycopg2.OperationalError):
            replica.run_sql("select 1")
    replica.wait_for_server(2)
    replica.stop()
