"""A page keeps the pd_lsn that release 0.1.0 gave it after a change of wal_log_hints."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_hint_logging import DATABASE_NAMES, read_page
from tests.support.cluster import Cluster
from tests.support.open_bugs import check_promise, open_bug

ARCHIVE = Path(__file__).parent / "fixtures/hint-logging/0.1.0.tar.zst"


@pytest.fixture
def expected(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    return json.loads((tmp_path / "expected.json").read_text())


def test_page_has_one_value_whichever_release_ingests_it(expected, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for name in DATABASE_NAMES:
            page = read_page(cluster, name, expected["relation"], expected["lsn"])
            assert page[:16] == expected["page"][:16], f"pd_lsn of {name}"
            assert page == expected["page"]
            assert cluster.run_json("audit", name)["findings"] == []
            cluster.verify_database(name)


@open_bug("bug-upgrade-changes-page-lsn")
def test_page_has_the_value_of_stock_recovery(expected, tmp_path):
    """That is not the value of 0.1.0, so a fix also changes what the test above expects."""
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        page = read_page(cluster, DATABASE_NAMES[0], expected["relation"], expected["lsn"])
        check_promise(page[:16] != expected["page"][:16], "pd_lsn is that of the VISIBLE record")
