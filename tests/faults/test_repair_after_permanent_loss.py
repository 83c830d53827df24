"""A block that is lost for good does not end the log's retention for another layer's repair."""

import time

import pytest

from tests.faults import actions, test_recovery_scrub
from tests.faults.test_recovery_scrub import (
    list_findings,
    recover_with_damaged_layer,
    release_recovery_lease,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.stored_objects import flip_bit, list_objects

database = test_recovery_scrub.database


def damage_released_block(database, layer_paths):
    """Damages a page whose log is released, and starts its repair with a read."""
    key = list(database.wal.pages)[1400]
    for path in layer_paths & list_objects(database.cluster, "layer"):
        if (offset := path.read_bytes().find(database.wal.pages[key][100:116])) >= 0:
            flip_bit(path, offset)
    database.can_read_pages([key])


@pytest.mark.parametrize("has_lost_block", [False, True])
def test_log_is_retained_for_a_second_damaged_layer(database, has_lost_block):
    cluster = database.cluster
    layer_paths = list_objects(cluster, "layer")
    recover_with_damaged_layer(database)
    outage_time = time.monotonic() + 14  # Between the repair's attempts at 12.7 s and 25.5 s.
    if has_lost_block:
        damage_released_block(database, layer_paths)
    release_recovery_lease(cluster)
    first_index = database.get_first_index()
    cluster.run("database", "set-retention", "db", "--retention=0")
    time.sleep(max(0, outage_time - time.monotonic()))
    with actions.inject_fault(cluster, "kill", *actions.list_node_names(cluster, "log-server")):
        wait_until(
            lambda: any(
                database.young_layer.name in finding["name"] for finding in list_findings(cluster)
            ),
            "the pass finds the damage of young_layer",
        )
        time.sleep(12)  # The next attempt fails.
    wait_until(lambda: database.get_first_index() > first_index + 1, "the log is released")
    time.sleep(11)  # The repair is retried within 10 s.
    check_promise(database.can_read_pages(database.young_keys), "a repaired page is lost")
