"""Checks a history of transactions through every fault.

PAGESTORE_HISTORY_SEED=N runs each fault four times, in an order that depends on N.
"""

import collections
import contextlib
import os
import random

import pytest

from tests.compute.faults import FAULTS, Faults
from tests.compute.history import History


@pytest.fixture
def cluster(network, start_cluster):
    options = ["--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=1024"]
    return start_cluster(*options, has_hooks=True)


@pytest.fixture
def run_faults(disks, network, cluster, scratch_directory):
    """Returns a function that returns the violations of a history with the given faults."""

    def run(fault_functions, seed=0, **options):
        cache_disk = disks.mount_ext4("cache", 32)
        with contextlib.ExitStack() as stack:
            with History() as history:
                generator = random.Random(seed)
                faults = Faults(
                    cluster,
                    network,
                    history,
                    scratch_directory,
                    cache_disk,
                    stack,
                    generator,
                    **options,
                )
                faults.wait_for_commits()
                for inject_fault in fault_functions:
                    print(inject_fault.__name__)
                    inject_fault(faults)
                    faults.wait_for_commits()
            violations = history.find_violations(faults.compute)
            faults.compute.check_relations()
        counts = collections.Counter(
            f"{operation.outcome.name} {'writes' if operation.write_id else 'reads'}"
            for operation in history.operations
        )
        max_stale_seconds = max((seconds for _, seconds in history.list_stale_reads()), default=0)
        print(f"history: {dict(counts)} {max_stale_seconds=:.1f}")
        return violations

    return run


# Faults.fill_cache_disk fails a write if the cache file has not reached its full size.
@pytest.mark.expects_events("cache_write_failed")
@pytest.mark.parametrize("initdb_options", [(), ("--data-checksums",)], ids=["plain", "checksums"])
def test_history_has_no_violation(cluster, create_database, run_faults, initdb_options):
    create_database(*initdb_options)
    seed = int(os.environ.get("PAGESTORE_HISTORY_SEED", "0"))
    faults = random.Random(seed).sample(FAULTS * 4, len(FAULTS) * 4) if seed else FAULTS
    assert run_faults(faults, seed)[:10] == []
    cluster.verify_database("db")


def test_commit_that_does_not_wait_for_the_log_is_detected(cluster, create_database, run_faults):
    create_database()
    cluster.activate_hook("defect.compute.acknowledge_before_append")
    violations = run_faults([Faults.commit_without_log], store_timeout_seconds=30)
    assert any(violation.startswith("lost commit") for violation in violations)
