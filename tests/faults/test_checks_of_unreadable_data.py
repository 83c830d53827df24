"""`scrub` and `audit` fail if they could not read what they are to check."""

import json

import pytest

from tests.faults.recovering import create_loaded_database
from tests.support.cluster import wait_until
from tests.support.wal_generator import RELATION, WalGenerator


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--controllers=1", "--shard-servers=1", "--memory-mib=256")


def test_scrub_fails_while_a_lost_server_has_a_shard(cluster):
    create_loaded_database(cluster, "db")
    cluster.kill_node("shard-1")
    wait_until(
        lambda: cluster.run("node", "mark-lost", "shard-1", check=False).returncode == 0,
        "the server is marked as lost",
    )
    for options in ([], ["db"], ["--report-only"]):
        result = cluster.run("scrub", *options, check=False)
        assert result.returncode == 1 and b"have not verified" in result.stderr, options
    cluster.run("database", "delete", "db", "--force")
    cluster.run("scrub")


def test_audit_counts_a_page_that_its_own_replay_lacks_too(cluster, create_client):
    cluster.run("database", "create", "db", "--shards=1")
    wal = WalGenerator()
    wal.append_heap_insert(RELATION, 0, 5, bytes(1500))  # No record has created the page.
    create_client(cluster).open_database("db").open_writer().append(wal.take_chunk())
    result = cluster.run("--json", "audit", "db", check=False)
    assert result.returncode == 1
    assert json.loads(result.stdout)["unreadable_key_count"] >= 1
