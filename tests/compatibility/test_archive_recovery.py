"""`metadata recover --from-archive` keeps the entries of earlier releases as they were accepted."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_hint_logging import DATABASE_NAMES, read_page
from tests.compatibility.test_pending_backup import WAL_END_LSN
from tests.faults.recovering import recover_from_archive
from tests.faults.test_recovery_outcomes import archive_logs
from tests.oracle.sources import DATABASE_NAME
from tests.support.cluster import Cluster, wait_until


def extract_fixture(name, directory):
    archive_path = Path(__file__).parent / f"fixtures/{name}.tar.zst"
    subprocess.run(["tar", "--extract", f"--file={archive_path}"], cwd=directory, check=True)


def wait_for_validation(cluster, name):
    wait_until(
        lambda: cluster.show_database(name)["validation"]["state"] != "pending",
        f"{name} is validated",
    )


def test_pages_keep_the_hint_logging_of_the_first_release(tmp_path):
    extract_fixture("hint-logging/0.1.0", tmp_path)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for name in DATABASE_NAMES:
            wait_for_validation(cluster, name)
            cluster.run("database", "accept", name)
        archive_logs(cluster, *DATABASE_NAMES)
        recover_from_archive(cluster)
        for name in DATABASE_NAMES:
            page = read_page(cluster, name, expected["relation"], expected["lsn"])
            assert page == expected["page"], name


def test_backup_that_spans_a_promotion_is_recovered(tmp_path):
    extract_fixture("pending-backup/0.2.0", tmp_path)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        options = [f"--wal-directory={tmp_path}/wal", f"--until-lsn={WAL_END_LSN}"]
        cluster.run("wal", "append", DATABASE_NAME, *options)
        wait_for_validation(cluster, DATABASE_NAME)
        archive_logs(cluster, DATABASE_NAME)
        recover_from_archive(cluster)
        options = ["--relation=1663/5/16384", "--block=0"]
        assert b"third" in cluster.run("page", "get", DATABASE_NAME, *options).stdout


@pytest.mark.parametrize(
    ("fixture_name", "name"), [("minimal-wal/0.1.0", "stored"), ("damaged-timeline/0.2.0", "db")]
)
def test_log_that_this_release_would_refuse_is_copied(tmp_path, fixture_name, name):
    extract_fixture(fixture_name, tmp_path)
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        wait_for_validation(cluster, name)
        cluster.run("database", "set-retention", name, "--retention=3000000000")  # For its backup.
        commit_lsn = cluster.show_database(name)["commit_lsn"]
        archive_logs(cluster, name)
        assert recover_from_archive(cluster)[name]["archive_lsn"] == commit_lsn
