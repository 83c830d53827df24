"""A log that has adopted a WAL page's damaged timeline under release 0.2.0."""

import subprocess
from pathlib import Path

from tests.support.cluster import Cluster
from tests.support.open_bugs import check_promise, open_bug

ARCHIVE = Path(__file__).parent / "fixtures/damaged-timeline/0.2.0.tar.zst"


@open_bug("bug-damaged-page-timeline")
def test_intact_segment_is_accepted_after_the_upgrade(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        result = cluster.run(
            "wal",
            "append",
            "db",
            f"--wal-directory={tmp_path}/wal",
            "--complete-segments",
            check=False,
        )
    check_promise(result.returncode == 0, result.stderr.decode())
