"""Idle shards close, and give the same answers when they open again."""

import signal

from tests.support.cluster import wait_until


def wait_until_closed(cluster, shard_count):
    wait_until(
        lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == shard_count,
        f"{shard_count} shards are closed",
    )


def test_closed_shards_answer_follow_the_log_and_split(start_cluster, wal_directory):
    cluster = start_cluster(
        "--shard-servers=2", "--memory-mib=256", "--shard-server-options=idle-timeout=0.5"
    )
    append = ["wal", "append", "db", f"--wal-directory={wal_directory}"]
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=4")
    cluster.run(*append, "--until-lsn=0/1020000")
    wait_until_closed(cluster, 2)
    assert cluster.sum_metric("pagestore_storage_publications_total") <= 2  # Claims only.
    cluster.verify_database("db")
    wait_until_closed(cluster, 2)
    cluster.run(*append)
    wait_until(
        lambda: any(cluster.directory.glob("objects/databases/*/shards/*.manifest")),
        "the long tail has opened a shard, which has flushed",
    )
    wait_until_closed(cluster, 2)
    cluster.run("shard", "split", "db", "--shard=1")
    wait_until_closed(cluster, 4)
    cluster.restart_node("shard-1")
    cluster.verify_database("db")


def test_sigterm_flushes_long_tails_only(start_cluster, tmp_path):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=1024")
    workload = tmp_path / "workload.toml"
    workload.write_text(
        "duration_seconds = 0.1\nwarmup_seconds = 0\nfloor_seconds = 0\n"
        '[[databases]]\nname = "long"\nshards = 1\nsize_mib = 8\n'
        '[[databases]]\nname = "short"\nshards = 1\n'
    )
    cluster.run("bench", f"--workload={workload}")
    manifest_pattern = "objects/databases/*/shards/*.manifest"
    assert not any(cluster.directory.glob(manifest_pattern))
    cluster.signal_nodes(signal.SIGTERM, "shard-1")
    wait_until(lambda: not cluster.get_node("shard-1").pid, "shard-1 has exited")
    assert len({path.parent for path in cluster.directory.glob(manifest_pattern)}) == 1
    cluster.start_node("shard-1")
    cluster.verify_database("long")
