"""`metadata recover --from-archive` gives each database a name of its own."""

import pytest

from tests.faults.recovering import SMALL_CLUSTER, recover_from_archive
from tests.support.open_bugs import check_promise


@pytest.mark.parametrize("has_collision", [False, True])
def test_recovery_keeps_names_unique(start_cluster, has_collision):
    cluster = start_cluster(*SMALL_CLUSTER)
    database_id = cluster.run_json("database", "create", "db", "--shards=1")["id"]
    other_name = f"db-lost-{database_id}" if has_collision else "other"
    cluster.run("database", "create", other_name, "--shards=1")
    report = recover_from_archive(cluster)
    check_promise(len(report) == 4, f"4 databases have the names {list(report)}")
    assert report[other_name]["archive_lsn"]
