"""An overlay of release 0.2.0 gets its database's name at its first mount with the cluster."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_state import DATABASE_NAME, mount_overlay
from tests.compatibility.test_overlay_upgrade import ARCHIVE
from tests.support.cluster import Cluster


def test_overlay_gets_its_name_after_a_local_conversion(tmp_path):
    if os.geteuid() != 0 or not Path("/dev/fuse").exists():
        pytest.skip("needs root and FUSE")
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    lsn = json.loads((tmp_path / "expected.json").read_text())["mount_lsn"]
    description_path = tmp_path / "overlay/description"
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for options, has_name in [(["--local-only"], False), ([], True), (["--local-only"], True)]:
            with mount_overlay(cluster, tmp_path, lsn, *options):
                assert (DATABASE_NAME.encode() in description_path.read_bytes()) == has_name
