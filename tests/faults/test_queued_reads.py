"""The memory of a shard server that takes over shards during an outage of S3."""

import time

from tests.faults.minio import CREDENTIALS
from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio

WORKLOAD = """
duration_seconds = 600
warmup_seconds = 0
floor_seconds = 0
busy_poll = false
[[databases]]
name = "db"
size_mib = 128
shards = 8
log_mb_per_s = 4
append_interval_ms = 10
reads = { cache_miss = 100, fsm_page = 50 }
"""


def test_reads_that_queue_during_an_outage_take_bounded_memory(
    minio, start_cluster, tmp_path, monkeypatch
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    sizes = ["--shard-servers=2", "--workers=1", "--memory-mib=256"]
    cluster = start_cluster(f"--object-store={minio.bucket_url}", *sizes)
    server_pid = cluster.get_node("shard-1").pid
    (tmp_path / "workload.toml").write_text(WORKLOAD)
    bench = cluster.start_command("bench", "--workload", tmp_path / "workload.toml")
    assert any("preloaded" in line for line in bench.stderr)

    def check_memory_for(duration_seconds):
        for _ in range(10 * duration_seconds):
            time.sleep(0.1)
            assert 0 < read_peak_memory_ratio(server_pid) <= MEMORY_CAP_FACTOR

    check_memory_for(15)
    cluster.kill_node("shard-2")
    minio.begin_outage("pause")
    check_memory_for(20)
    minio.end_outage("pause")
    check_memory_for(40)
