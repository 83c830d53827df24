"""A database whose period of wal_level=minimal is in an image that release 0.1.0 has made."""

import json
import subprocess
from pathlib import Path

from tests.compatibility.stored_cluster import DATABASE_NAME
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/minimal-wal/0.1.0.tar.zst"


def test_table_that_was_filled_without_wal_is_not_served_as_empty(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    relation = json.loads((tmp_path / "expected.json").read_text())["relation"]
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        result = cluster.run("page", "size", DATABASE_NAME, f"--relation={relation}", check=False)
    assert result.returncode != 0, f"the table has 100,000 rows, but {result.stdout!r}"
    assert b"wal_level=minimal" in result.stderr
