"""This version keeps the merges, copies, leases, quarantines and overlays of earlier versions."""

import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest

from tests.compatibility.stored_cluster import DATABASE_NAME, compute_page_checksums
from tests.compatibility.stored_state import (
    ADDED_OVERRIDES,
    compute_file_checksums,
    is_quarantined,
    mount_overlay,
)
from tests.support.cluster import Cluster

ARCHIVES = sorted(Path(__file__).parent.glob("fixtures/state/*.tar.zst"))


@pytest.fixture(params=ARCHIVES, ids=lambda path: path.name.removesuffix(".tar.zst"))
def expected(request, tmp_path):
    subprocess.run(["tar", "--extract", f"--file={request.param}"], cwd=tmp_path, check=True)
    yield json.loads((tmp_path / "expected.json").read_text())
    shutil.rmtree(tmp_path)


def list_leases(retention):
    return {(lease["lsn"], lease["expiry_unix_time_ms"]) for lease in retention["leases"]}


@pytest.mark.parametrize("keeps_caches", [True, False], ids=["caches", "empty_shard_disks"])
def test_stored_state_survives_the_upgrade_and_a_restart(expected, tmp_path, keeps_caches):
    for path in [] if keeps_caches else tmp_path.glob("cluster/data/shard-*"):
        shutil.rmtree(path)
    # A lease lasts at most 30 days, so the fixture's leases count only until they expire.
    expected_leases = {
        lease for lease in list_leases(expected["retention"]) if lease[1] / 1000 > time.time() + 900
    }
    with Cluster(tmp_path / "cluster") as cluster:
        for _ in range(2):
            cluster.start()
            retention = cluster.run_json("database", "retention", DATABASE_NAME)
            assert retention["retention_seconds"] == expected["retention"]["retention_seconds"]
            for lsn, expiry_time_ms in expected_leases:
                expiry_times_ms = [lease[1] for lease in list_leases(retention) if lease[0] == lsn]
                assert max(expiry_times_ms) >= expiry_time_ms
            assert is_quarantined(cluster, **expected["quarantine"])
            for lsn, checksums in expected["checksums"].items():
                assert compute_page_checksums(cluster, lsn) == checksums
            cluster.kill_all_nodes()


def test_stored_overlay_mounts_with_its_writes(expected, tmp_path):
    if os.geteuid() != 0 or not Path("/dev/fuse").exists():
        pytest.skip("needs root and FUSE")
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        with mount_overlay(cluster, tmp_path, expected["mount_lsn"]) as mount_point:
            assert compute_file_checksums(mount_point) == expected["mount_checksums"]
            assert b"written in the overlay" in (mount_point / "base/5/16385").read_bytes()
            # ALTER SYSTEM RESET ALL removes those of postgresql.auto.conf.
            assert (mount_point / "postgresql.conf").read_bytes().endswith(ADDED_OVERRIDES)
