"""The functions with which operators measure the lag of a read replica."""

from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug


@open_bug("bug-replacement-resets-replay-timestamp")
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
    primary.stop()
    replay_time = read_replay_timestamp(start_compute(autovacuum="off"))
    check_promise(replay_time and replay_time >= commit_time, f"replay_time={replay_time}")
