"""This version opens the cluster directories that earlier versions have written."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_cluster import (
    DATABASE_NAME,
    append_wal,
    compute_page_checksums,
    wait_for_split,
)
from tests.support.cluster import Cluster

ARCHIVES = sorted(Path(__file__).parent.glob("fixtures/*.tar.zst"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.zst"))
def stored_directory(request, tmp_path):
    subprocess.run(["tar", "--extract", f"--file={request.param}"], cwd=tmp_path, check=True)
    yield tmp_path
    shutil.rmtree(tmp_path)


def list_ranges(shards):
    return [(s["id"], s["state"], s["hash_range"], s["start_lsn"], s["end_lsn"]) for s in shards]


def scrub_database(cluster):
    """Reads the archive objects, which the journal's copy otherwise hides."""
    result = cluster.run("--json", "scrub", DATABASE_NAME, "--rate-mib=1000", check=False)
    return json.loads(result.stdout)


@pytest.mark.parametrize("keeps_caches", [True, False], ids=["caches", "empty_shard_disks"])
def test_stored_cluster_serves_appends_and_splits(stored_directory, keeps_caches):
    expected = json.loads((stored_directory / "expected.json").read_text())
    *stored_lsns, last_lsn = expected["lsns"]
    for path in [] if keeps_caches else stored_directory.glob("cluster/data/shard-*"):
        shutil.rmtree(path)
    with Cluster(stored_directory / "cluster") as cluster:
        cluster.start()
        if expected.get("is_splitting"):
            wait_for_split(cluster)
        database = cluster.show_database(DATABASE_NAME)
        assert database["commit_lsn"] == stored_lsns[-1]
        assert list_ranges(database["shards"]) == list_ranges(expected["shards"])
        for lsn in stored_lsns:
            assert compute_page_checksums(cluster, lsn) == expected["checksums"][lsn]
        report = scrub_database(cluster)
        assert report["findings"] == [] and not any(w["error"] for w in report["workers"])

        cluster.run("shard", "split", DATABASE_NAME, "--shard=4")
        append_wal(cluster, stored_directory / "wal", last_lsn)
        cluster.run("shard", "split", DATABASE_NAME, "--shard=2")
        cluster.kill_all_nodes()
        cluster.start()
        for lsn, checksums in expected["checksums"].items():
            assert compute_page_checksums(cluster, lsn) == checksums
        cluster.verify_database(DATABASE_NAME)


def test_scrub_reads_the_stored_archive(stored_directory):
    """Shows that the scrub above would notice an archive object that this version cannot read."""
    path = min(stored_directory.glob("cluster/objects/databases/*/log/*/*"))
    content = bytearray(path.read_bytes())
    content[content.index(b"PSLA") + 4] = 99
    path.write_bytes(content)
    with Cluster(stored_directory / "cluster") as cluster:
        cluster.start()
        assert any(path.name in finding["name"] for finding in scrub_database(cluster)["findings"])
