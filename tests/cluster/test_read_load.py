"""The load generator of the read benchmarks reads right pages, and reports wrong ones."""

import os

import pytest

from bench.reads.processes import CpuPlan
from bench.reads.store import attach_store

CPUS = sorted(os.sched_getaffinity(0))
STREAM = {"database": "small", "cpus": CPUS[-1:]}


def start_small_cluster(start_cluster):
    options = ("--shard-servers=1", "--workers=1", "--controllers=1", "--memory-mib=256")
    return start_cluster(*options, "--shard-server-options=direct-io=1", has_hooks=True)


def test_scans_and_reads_during_ingest_are_right(start_cluster):
    with attach_store(start_small_cluster(start_cluster), CpuPlan(CPUS[:1], CPUS)) as store:
        assert store.load_database("small", size_mib=16, update_mib=1, zipf_exponent=1) > 1000
        scan, _ = store.measure(STREAM | {"pages_per_read": 64}, seconds=2, warmup_seconds=0)
        reads, _ = store.measure(STREAM | {"reads_per_s": 200}, seconds=2, ingest_mb_per_s=0.5)
    assert scan["pages_per_s"] > 0 and reads["pages_per_s"] > 0


def test_wrong_page_is_reported(start_cluster):
    cluster = start_small_cluster(start_cluster)
    for hook_name in ("fault.storage.corrupt_cached_pages", "defect.storage.seal_corrupt_pages"):
        cluster.activate_hook(hook_name)
    with attach_store(cluster, CpuPlan(CPUS[:1], CPUS)) as store:
        store.load_database("small", size_mib=4, update_mib=0, zipf_exponent=1)
        with pytest.raises(RuntimeError, match="wrong page"):
            store.measure(STREAM | {"depth": 8, "page_count": 200}, seconds=3)
