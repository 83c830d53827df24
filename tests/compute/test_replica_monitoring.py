"""The functions with which operators measure the lag of a read replica."""

from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


def test_replay_timestamp_survives_a_replacement_of_the_primary(create_database, start_compute):
    create_database()
    primary = start_compute(autovacuum="off")
    replica = start_compute("--read-only")

    def read_replay_timestamp(primary):
        [(lsn,)] = primary.run_sql("select pg_current_wal_flush_lsn()")
        query = f"select where pg_last_wal_replay_lsn() >= '{lsn}'"
        wait_until(lambda: replica.run_sql(query), f"the replica has replayed lsn={lsn}")
        return replica.run_sql("select pg_last_xact_replay_timestamp()")[0][0]

    primary.run_sql("create table item (id int)")
    commit_time = read_replay_timestamp(primary)
    assert commit_time
    for _ in range(2):
        primary.stop()
        primary = start_compute(autovacuum="off")
        assert read_replay_timestamp(primary) == commit_time


def test_restore_by_time_does_not_stop_at_the_aborts_of_a_start(
    cluster, create_database, start_compute, tmp_path
):
    create_database()
    primary = start_compute(autovacuum="off")
    primary.run_sql("create table item (id int)")
    [(time,)] = primary.run_sql("select clock_timestamp()::text")
    primary.stop()
    primary = start_compute(autovacuum="off")
    [(start_lsn,)] = primary.run_sql("select pg_current_wal_flush_lsn()::text")
    primary.run_sql("insert into item values (1)")
    result = cluster.run_json("restore", "db", f"--time={time}", f"--output-directory={tmp_path}")
    assert parse_lsn(result["lsn"]) >= parse_lsn(start_lsn)
