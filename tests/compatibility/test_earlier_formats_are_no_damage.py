"""Earlier formats must decode. A repair from the log could hide a failure."""

import json
import subprocess
from pathlib import Path

from tests.compatibility.stored_cluster import compute_page_checksums
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/ae51d2c.tar.zst"


def test_stored_cluster_opens_without_a_repair(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for lsn in expected["lsns"][:-1]:
            assert compute_page_checksums(cluster, lsn) == expected["checksums"][lsn]
        log_text = "".join(path.read_text() for path in cluster.directory.glob("logs/*.log"))
        assert "node_started" in log_text
        for event in ("corruption_found", "journal_frame_unreadable", "journal_recovery_failed"):
            assert event not in log_text
