"""A sealed shard refuses a page against which the log of a closed successor has evidence."""

import pytest

from tests.faults.test_quarantine import (
    assert_restore_fails,
    create_database,
    source,
    split_first_shard,
)
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


def split_and_merge(database):
    split_first_shard(database)
    database.append_wal()
    database.cluster.run("shard", "merge", "db", "--shard=2", "--with=3")


@pytest.mark.parametrize(
    ("change_map", "shard_count"), [(split_first_shard, 3), (split_and_merge, 4)]
)
def test_first_read_after_the_evidence_is_refused(
    create_database, tmp_path, change_map, shard_count
):
    database = create_database("--shard-server-options=idle-timeout=1")
    cluster = database.cluster
    lsn = database.append_altered_record()
    change_map(database)
    database.append_wal()
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == shard_count,
        "all shards are closed",
    )
    database.append_evidence()
    assert database.read_page_state(lsn) == "quarantined"
    assert_restore_fails(database, lsn, tmp_path / "restored")
