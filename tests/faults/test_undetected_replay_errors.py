"""A planted replay bug on WAL that has neither digests nor images as evidence against it."""

import contextlib
import json

import pytest
from pagestore import PagestoreError

from tests.cluster.test_replay_verification import NO_DIGESTS, WORKLOAD
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import WalGenerator, make_key


@pytest.fixture
def defective_cluster(start_cluster):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512", has_hooks=True)
    cluster.activate_hook("defect.replay.write_wrong_byte")
    cluster.activate_hook("defect.shard.skip_audit")
    return cluster


def run_benchmark(cluster, workload):
    path = cluster.directory / "workload.toml"
    path.write_text(workload)
    return json.loads(cluster.run("--json", "bench", "--workload", path, check=False).stdout)


def check_all_pages(cluster, client):
    cluster.run("database", "create", "db", "--shards=1")
    database, wal = client.open_database("db"), WalGenerator()
    for block in [*range(400)] * 2:  # An image, and then a delta.
        wal.append_page_delta(make_key(block))
    lsn = database.open_writer().append(wal.take_chunk())
    for key, page in [*wal.pages.items()] * 2:  # The second read finds the cached page.
        with contextlib.suppress(PagestoreError):
            check_promise(database.get_page(key, lsn).content == page, "a page is wrong")


@open_bug("bug-replay-errors-without-evidence")
def test_no_read_returns_a_wrong_page(defective_cluster, create_client):
    check_all_pages(defective_cluster, create_client(defective_cluster))


@open_bug("bug-heap-outline-without-checksum")
def test_no_read_returns_a_bit_that_flipped_before_the_checksum(start_cluster, create_client):
    cluster = start_cluster("--shard-servers=1", "--workers=1", "--memory-mib=512", has_hooks=True)
    cluster.activate_hook("fault.storage.corrupt_cached_pages")  # Affects one page in eight.
    cluster.activate_hook("defect.storage.seal_corrupt_pages")
    cluster.activate_hook("defect.shard.skip_audit")
    check_all_pages(cluster, create_client(cluster))


def test_audit_finding_during_an_outage_survives_a_restart(defective_cluster):
    cluster = defective_cluster
    run_benchmark(cluster, WORKLOAD + NO_DIGESTS)
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    store_directory.rename(moved_directory)
    finding = json.loads(cluster.run("--json", "audit", "db", check=False).stdout)["findings"][0]
    relation, fork, block = finding["key"].split(":")
    command = ["page", "get", "db", f"--relation={relation}", f"--fork={fork}", f"--block={block}"]
    command.append(f"--lsn={finding['last_lsn']}")
    assert b"evidence=audit" in cluster.run(*command, check=False).stderr
    cluster.kill_node(cluster.list_nodes("shard-server")[0].name)
    moved_directory.rename(store_directory)
    cluster.start()
    assert cluster.run(*command, check=False).returncode == 1, "the page is served again"
