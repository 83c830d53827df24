"""`scrub` does not fail for damage that a shard's new primary has repaired during the command."""

import time

import pytest

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.faults.test_recovery_with_damage import flush_shard
from tests.support.stored_objects import flip_bit, list_objects, parse_object_id, run_scrub


@pytest.mark.parametrize("moves_shard", [True, False])
def test_scrub_reports_a_repaired_layer_as_repaired(start_cluster, moves_shard):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    for delay_ms in (0, 5, 10, 20):
        append_pages(cluster, "db", wal, chunk_count=12)
        assert_pages_match(cluster, "db", wal)
        flush_shard(cluster, wal.end_lsn)
        flip_bit(max(list_objects(cluster, "layer"), key=parse_object_id), 9000)
        arguments = ["migrate", "db", "--shard=1"] if moves_shard else ["status", "db"]
        command = cluster.start_command("shard", *arguments)
        time.sleep(delay_ms / 1000)
        findings = run_scrub(cluster)["findings"]
        assert command.wait(30) == 0
        unrepaired = {finding["name"] for finding in findings if not finding["repaired_from"]}
        assert unrepaired <= {finding["name"] for finding in findings if finding["repaired_from"]}
        assert not unrepaired, f"listed as both repaired and unrepaired: {unrepaired}"
