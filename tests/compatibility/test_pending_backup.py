"""A log that release 0.2.0 has left below the end of its base backup."""

import subprocess
from pathlib import Path

from tests.oracle.sources import DATABASE_NAME
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/pending-backup/0.2.0.tar.zst"
WAL_END_LSN = "0/8003C8"


def test_backup_that_spans_a_promotion_takes_its_wal(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        options = [f"--wal-directory={tmp_path}/wal", f"--until-lsn={WAL_END_LSN}"]
        cluster.run("wal", "append", DATABASE_NAME, *options)
        options = ["--relation=1663/5/16384", "--block=0"]
        assert b"third" in cluster.run("page", "get", DATABASE_NAME, *options).stdout
