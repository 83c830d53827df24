"""A recovery must not adopt a pointer copy whose log entries have been replaced."""

import copy
import shutil

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.faults.test_recovery_with_damage import flush_shard, recover_metadata

LOG_SERVER_NAMES = ("log-1", "log-2", "log-3")


def test_second_recovery_skips_a_copy_of_lost_entries(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    for name in LOG_SERVER_NAMES:
        shutil.copytree(cluster.directory / "data" / name, cluster.directory / f"{name}.snapshot")
    lost_wal = copy.deepcopy(wal)
    lost_wal._random.seed(2)
    append_pages(cluster, "db", lost_wal, 4)
    flush_shard(cluster, lost_wal.end_lsn)

    cluster.kill_all_nodes()
    for name in LOG_SERVER_NAMES:
        cluster.erase_disk(name)
        (cluster.directory / f"{name}.snapshot").rename(cluster.directory / "data" / name)
    recover_metadata(cluster)
    append_pages(cluster, "db", wal, 4)
    assert_pages_match(cluster, "db", wal)

    cluster.kill_all_nodes()
    recover_metadata(cluster)
    assert_pages_match(cluster, "db", wal)
