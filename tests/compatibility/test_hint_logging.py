"""A page keeps the pd_lsn that release 0.1.0 gave it after a change of wal_log_hints."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.compatibility.stored_hint_logging import DATABASE_NAMES, read_page
from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/hint-logging/0.1.0.tar.zst"


@pytest.fixture
def expected(tmp_path):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    return json.loads((tmp_path / "expected.json").read_text())


def test_page_is_refused_until_accepted_and_then_has_one_value(expected, tmp_path):
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        for name in DATABASE_NAMES:
            with pytest.raises(RuntimeError, match=f"wal_log_hints.*database accept {name}"):
                read_page(cluster, name, expected["relation"], expected["lsn"])
            cluster.run("database", "accept", name)
            page = read_page(cluster, name, expected["relation"], expected["lsn"])
            assert page[:16] == expected["page"][:16], f"pd_lsn of {name}"
            assert page == expected["page"]
            assert cluster.run_json("audit", name)["findings"] == []
            cluster.verify_database(name)


def test_acceptance_survives_a_recovery_of_etcd(expected, tmp_path):
    accepted_name, other_name = DATABASE_NAMES[:2]
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        cluster.run("database", "accept", accepted_name)
        cluster.kill_all_nodes()
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
        page = read_page(cluster, accepted_name, expected["relation"], expected["lsn"])
        assert page == expected["page"]
        with pytest.raises(RuntimeError, match=f"database accept {other_name}"):
            read_page(cluster, other_name, expected["relation"], expected["lsn"])
