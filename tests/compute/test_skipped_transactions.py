"""The abort records that each start logs for unused transaction IDs."""

import pytest

from tests.compute.test_replica import wait_for_replay
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.restore.test_restore import move_counters_before_wraparound
from tests.support.compute import Compute

COUNT_QUERY = "select id, count(*) from t group by id order by id"


def format_subtransactions(row_id, subtransaction_count):
    return (
        f"do $$ begin for i in 1..{subtransaction_count} loop "
        f"begin insert into t values ({row_id}); exception when others then raise; end; "
        "end loop; end $$"
    )


# The source has under 3,000 IDs left. With 100, the aborted IDs cross the wraparound; with 4,000,
# the subtransactions of a prepared transaction do.
@pytest.mark.parametrize("prepared_row_count", [100, 4000])
def test_starts_at_the_wraparound_keep_committed_and_prepared_subtransactions(
    cluster, start_server, start_compute, scratch_directory, prepared_row_count
):
    source = start_server({"track_commit_timestamp": "on", "max_prepared_transactions": 4})
    move_counters_before_wraparound(source)
    source.run_sql(
        f"create table t(id int); begin; {format_subtransactions(1, 70)}; prepare transaction ''"
    )
    database = OracleDatabase(cluster, "db", Recording.start(source))
    database.create(shard_count=2, stripe_size=8, keeps_history=True)
    source.run_sql(
        f"{format_subtransactions(2, 70)}; begin; {format_subtransactions(3, prepared_row_count)};"
        "prepare transaction '8 bytes.'"
    )
    source.crash()
    database.append()
    start_compute("--replace-writer").kill()
    replica = start_compute("--read-only")
    primary = start_compute()
    primary.run_sql(format_subtransactions(4, 900))
    primary = start_compute()
    primary.run_sql("begin", format_subtransactions(5, 900), "prepare transaction 'last'")
    cluster.run("database", "branch", "branch", "--from=db")
    primary = start_compute()
    wait_for_replay(primary, replica)
    assert replica.run_sql(COUNT_QUERY) == [(2, 70), (4, 900)]
    commits = [f"commit prepared '{name}'" for name in ("", "8 bytes.", "last")]
    expected_rows = [(1, 70), (2, 70), (3, prepared_row_count), (4, 900), (5, 900)]
    assert primary.run_sql(*commits, COUNT_QUERY) == expected_rows
    wait_for_replay(primary, replica)
    assert replica.run_sql(COUNT_QUERY) == expected_rows
    assert replica.read_metric("replacements_total") == 0
    assert start_compute().run_sql(COUNT_QUERY) == expected_rows
    with Compute(cluster, "branch", scratch_directory / "branch") as branch:
        branch.start()
        assert branch.run_sql(*commits, COUNT_QUERY) == expected_rows
    cluster.verify_database("db")
