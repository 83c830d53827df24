"""A database whose period of wal_level=minimal is in an image that release 0.1.0 has made."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_cluster import DATABASE_NAME, append_wal, compute_page_checksums
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/minimal-wal/0.1.0.tar.zst"


def test_table_that_was_filled_without_wal_is_not_served_as_empty(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    relation = json.loads((tmp_path / "expected.json").read_text())["relation"]
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        result = cluster.run("page", "size", DATABASE_NAME, f"--relation={relation}", check=False)
    assert result.returncode != 0, f"the table has 100,000 rows, but {result.stdout!r}"
    assert b"wal_level=minimal from here on" in result.stderr


def test_database_with_released_log_opens_whole_once_it_is_accepted(tmp_path):
    archive = Path(__file__).parent / "fixtures/released-log/0.1.0.tar.zst"
    subprocess.run(["tar", "--extract", f"--file={archive}"], cwd=tmp_path, check=True)
    expected = json.loads((tmp_path / "expected.json").read_text())
    stored_lsn, last_lsn = expected["lsns"][-2:]
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        with pytest.raises(RuntimeError, match=r"wal_level=minimal.*database accept stored"):
            compute_page_checksums(cluster, stored_lsn)
        [summary] = cluster.run_json("database", "list")["databases"]
        assert summary["validation_state"] == "undecidable"
        append_wal(cluster, tmp_path / "wal", last_lsn)
        cluster.run("database", "accept", DATABASE_NAME)
        assert compute_page_checksums(cluster, stored_lsn) == expected["checksums"][stored_lsn]
        cluster.kill_all_nodes()
        cluster.start()
        assert compute_page_checksums(cluster, last_lsn) == expected["checksums"][last_lsn]
