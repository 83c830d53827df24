"""A page keeps the pd_lsn that release 0.1.0 gave it after a change of wal_log_hints."""

import json
import subprocess
from pathlib import Path

from tests.compatibility.stored_hint_logging import DATABASE_NAMES, read_page
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/hint-logging/0.1.0.tar.zst"


def test_page_has_one_value_whichever_release_ingests_it(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    expected = json.loads((tmp_path / "expected.json").read_text())
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for name in DATABASE_NAMES:
            page = read_page(cluster, name, expected["relation"], expected["lsn"])
            assert page[:16] == expected["page"][:16], f"pd_lsn of {name}"
            assert page == expected["page"]
            assert cluster.run_json("audit", name)["findings"] == []
            cluster.verify_database(name)
