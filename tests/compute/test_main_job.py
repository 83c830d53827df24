"""The small form of bench/compute_failover.py, whose run_job checks the data."""

from bench.compute_failover import NO_AUTOMATIC_SPLITS, JobOptions, run_job


def test_successor_has_every_commit_after_a_split_and_kills(start_cluster, scratch_directory):
    sizes = ["--controllers=1", "--shard-servers=3", "--workers=2", "--memory-mib=1024"]
    cluster = start_cluster(*sizes, NO_AUTOMATIC_SPLITS)
    options = JobOptions(
        scale=1,
        cache_mib=1,
        shared_buffers_mib=1,
        shard_count=2,
        stripe_size=8,
        client_count=4,
        batch_row_count=200,
        phase_seconds=0,
    )
    report = run_job(cluster, scratch_directory, options)
    assert report["transaction_count"] >= options.client_count * len(report["phases"])
    assert any(phase["fetched_pages_per_s"] > 0 for phase in report["phases"].values())
