"""Unchecked evidence passes to whichever store serves its page next."""

import pytest

from tests.faults import actions
from tests.faults.test_quarantine import (
    create_database,
    get_shard,
    kill_shard_servers,
    publish_unchecked_evidence,
    source,
)
from tests.faults.test_recovery_with_damage import recover_metadata
from tests.support.cluster import wait_until
from tests.support.stored_objects import list_objects

__all__ = ["create_database", "source"]


def fail_over(cluster):
    name = get_shard(cluster, 1)["server"]
    cluster.kill_node(name)
    wait_until(lambda: get_shard(cluster, 1)["server"] != name, "shard 1 has failed over")
    cluster.erase_disk(name)
    cluster.start()


def merge_children(cluster):
    command = ["shard", "merge", "db", "--shard=2", "--with=3"]
    wait_until(lambda: cluster.run(*command, check=False).returncode == 0, "the children merge")


def recover_etcd(cluster):
    cluster.kill_all_nodes()
    recover_metadata(cluster)


def lose_objects(cluster, extension):
    kill_shard_servers(cluster)
    for path in list_objects(cluster, extension):
        path.unlink()
    for node in cluster.list_nodes("shard-server"):
        cluster.erase_disk(node.name)
    cluster.start()


def lose_layers(cluster):
    lose_objects(cluster, "layer")


def lose_manifests(cluster):
    lose_objects(cluster, "manifest")


def assert_scrub_reports_evidence(cluster):
    def has_reported():
        result = cluster.run("scrub", "db", "--rate-mib=1000", check=False)
        assert result.returncode == 1, "scrub has succeeded despite the evidence"
        return b"evidence=hint_image" in result.stdout

    wait_until(has_reported, "a complete scrub lists the page")


@pytest.mark.parametrize(
    "replace_store", [fail_over, merge_children, recover_etcd, lose_layers, lose_manifests]
)
def test_next_store_checks_the_evidence(create_database, replace_store):
    database = create_database(server_count=2, holds_verifier=True)
    lsn = publish_unchecked_evidence(database)
    replace_store(database.cluster)
    assert_scrub_reports_evidence(database.cluster)
    database.wait_for_quarantine(lsn)


def test_scrub_waits_for_a_primary_that_has_fallen_behind(create_database):
    database = create_database(holds_verifier=True)
    cluster = database.cluster
    database.append_altered_record()
    cluster.run("scrub", "db", "--rate-mib=1000")
    with actions.inject_fault(cluster, "pause", "shard-1"):
        database.log_hint_images(8000)
        database.append_evidence()
    assert cluster.run("scrub", "db", "--rate-mib=1000", check=False).returncode == 1
