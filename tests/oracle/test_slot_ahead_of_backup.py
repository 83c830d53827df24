"""A standby's existing slot can be ahead of its restartpoint, at which a new backup starts."""

import pytest

from tests.oracle.sources import insert_note, wait_for_replay, wait_for_result
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn


@pytest.mark.parametrize("keeps_slot", [False, True])
def test_second_import_of_a_standby_retains_its_wal(sources, keeps_slot):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary, {"wal_keep_size": 0})
    sources.import_server(standby)
    follower = sources.start_follower(standby)
    insert_note(primary, "a")
    primary.run_sql("SELECT pg_switch_wal()")
    lsn = insert_note(primary, "b")
    wait_for_result(standby, f"SELECT restart_lsn >= '{lsn}' FROM pg_replication_slots", "t")
    follower.terminate()
    assert follower.wait(60) == 0
    wait_for_result(standby, "SELECT active FROM pg_replication_slots", "f")
    sources.run_command("database delete", "--force")
    if keeps_slot:
        options = ["--shards=2", f"--source={standby.conninfo}"]
        slot_query = "SELECT restart_lsn FROM pg_replication_slots"
        restart_lsn = standby.run_sql(slot_query)
        assert "pg_drop_replication_slot" in sources.read_refusal("database create", *options)
        assert standby.run_sql(slot_query) == restart_lsn
    standby.run_sql("SELECT pg_drop_replication_slot('pagestore_shop')")

    sources.import_server(standby)
    primary.run_sql("CHECKPOINT")
    lsn = insert_note(primary, "c")
    wait_for_replay(standby, lsn)
    standby.run_sql("CHECKPOINT")
    follower = sources.start_follower(standby)
    wait_until(
        lambda: follower.poll() or parse_lsn(sources.get_commit_lsn()) >= parse_lsn(lsn),
        f"the follower fails or reaches lsn={lsn}",
    )
    errors = follower.communicate()[1] if follower.poll() else ""
    check_promise("has already been removed" not in errors, errors)
    assert sources.query_restore() == "a,b,c"
