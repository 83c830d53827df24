"""Bounds on the storage work of a shard whose data far exceeds its memory, in the simulator."""

import json
import subprocess
from itertools import accumulate
from statistics import mean

import pytest

from tests.support.cluster import BUILD_DIRECTORY

PAGE_MEGABYTES = 160 * 1.048576
# counts_zipf.toml and counts_uniform.toml at a quarter of their size, and likewise the caches.
WORKLOAD = """
duration_seconds = 32
warmup_seconds = 1

[[databases]]
name = "large"
size_mib = 160
shards = 1
threads = 1
log_mb_per_s = 2.5
append_interval_ms = 3
schema = {{ row_bytes = 256, update_bytes = 96 }}
mix = {{ preset = "tpcb", update = 8 }}
skew = {{ zipf_exponent = {zipf_exponent}, drift_interval_mib = 16 }}
reads = {{ just_acknowledged = 416 }}
"""
OPTIONS = (
    *("--page-cache=1856KiB", "--index-cache=768KiB", "--outline-cache=192KiB"),
    *("--write-buffer=1280KiB", "--period-count=3"),
)


@pytest.mark.parametrize("zipf_exponent", [1.0, 0.0])
def test_reads_writes_and_objects_are_bounded(tmp_path, zipf_exponent):
    workload_file = tmp_path / "workload.toml"
    workload_file.write_text(WORKLOAD.format(zipf_exponent=zipf_exponent))
    command = [BUILD_DIRECTORY / "count_storage_work", f"--workload={workload_file}", *OPTIONS]
    output = subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout
    periods = [json.loads(line) for line in output.splitlines()]
    assert len(periods) == 3
    # A merge into the base falls into only some of the periods.
    assert mean(period["blocks_per_miss"] for period in periods) <= 5.5
    assert mean(period["history_blocks_per_read"] for period in periods) <= 12
    assert mean(period["written_per_log_byte"]["total"] for period in periods) <= 4.5
    retained_megabytes = mean(accumulate(period["log_mb"] for period in periods))
    object_megabytes = mean(period["object_mb"] for period in periods)
    assert object_megabytes <= 2 * PAGE_MEGABYTES + 2 * retained_megabytes
