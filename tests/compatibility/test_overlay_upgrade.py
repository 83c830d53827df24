"""The bitmap of an overlay of release 0.2.0 gets checksums at its first mount."""

import errno
import json
import os
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_state import compute_file_checksums, mount_overlay
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/state/0.2.0.tar.zst"


def test_damage_to_the_bitmap_of_an_upgraded_overlay_gives_no_wrong_page(tmp_path):
    if os.geteuid() != 0 or not Path("/dev/fuse").exists():
        pytest.skip("needs root and FUSE")
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    expected = json.loads((tmp_path / "expected.json").read_text())
    bitmap_path, description_path = tmp_path / "overlay/bitmap", tmp_path / "overlay/description"
    old_description = description_path.read_bytes()
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for index in range(3):
            with mount_overlay(
                cluster, tmp_path, expected["mount_lsn"], "--temporary"
            ) as mount_point:
                content = (mount_point / "base/5/16385").read_bytes()
                assert b"written in the overlay" in content
                if index == 2:
                    assert compute_file_checksums(mount_point) == expected["mount_checksums"]
            if index == 1:  # Like the description after a crash before the last step.
                description_path.write_bytes(old_description)
        bitmap_path.write_bytes(bytes(bitmap_path.stat().st_size))
        with (
            mount_overlay(cluster, tmp_path, expected["mount_lsn"], "--temporary") as mount_point,
            pytest.raises(OSError, match=os.strerror(errno.EIO)),
        ):
            (mount_point / "base/5/16385").read_bytes()
