"""`scrub` while splits follow each other faster than its pass takes."""

import subprocess

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.open_bugs import check_promise, open_bug

MAX_SPLIT_COUNT = 20
SPLIT_INTERVAL_SECONDS = 0.2


@open_bug("bug-scrub-repeats-after-each-split", is_race=True)
def test_scrub_ends_during_splits(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    flush_shard(cluster, wal.end_lsn)
    scrub = cluster.start_command("scrub", "--rate-mib=1")  # Takes 1 s without splits.
    for _ in range(MAX_SPLIT_COUNT):
        shards = cluster.show_database("db")["shards"]
        shard_id = min(shard["id"] for shard in shards if shard["state"] == "active")
        cluster.run("shard", "split", "db", f"--shard={shard_id}")
        try:
            scrub.wait(SPLIT_INTERVAL_SECONDS)
            break
        except subprocess.TimeoutExpired:
            pass
    check_promise(scrub.returncode == 0, f"scrub has {scrub.returncode=} after split {shard_id=}")
