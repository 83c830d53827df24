"""An upgrade validates the imports of an earlier release without any command."""

import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import Cluster

ARCHIVE = Path(__file__).parent / "fixtures/incomplete-backups/0.2.1.tar.zst"


@pytest.mark.parametrize(
    ("name", "cause"),
    [
        ("tablespace", b'tablespace "embedded"'),
        ("expired", b'database "moved"'),
        ("multixact", b"pg_multixact/offsets/0000 is missing"),
    ],
)
def test_only_the_incomplete_import_is_refused(tmp_path, name, cause):
    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    options = ["--relation=1664/0/1262", "--block=0"]
    with Cluster(tmp_path / "cluster") as cluster:
        cluster.start()
        assert b"moved" in cluster.run("page", "get", "complete", *options).stdout
        result = cluster.run("page", "get", name, *options, check=False)
        assert result.returncode == 1 and cause in result.stderr, result.stderr


@pytest.mark.parametrize("is_lost_before_upgrade", [True, False])
def test_recovery_of_etcd_makes_no_refused_import_readable(tmp_path, is_lost_before_upgrade):
    def assert_only_complete_import_is_readable():
        options = ["--relation=1664/0/1262", "--block=0"]
        assert b"moved" in cluster.run("page", "get", "complete", *options).stdout
        for name in ("tablespace", "expired", "multixact"):
            result = cluster.run("page", "get", name, *options, check=False)
            assert b"must be imported again" in result.stderr and not result.stdout

    subprocess.run(["tar", "--extract", f"--file={ARCHIVE}"], cwd=tmp_path, check=True)
    with Cluster(tmp_path / "cluster") as cluster:
        if is_lost_before_upgrade:
            cluster.erase_disk("etcd-1")
            # The refused start creates the credentials, which the archive omits.
            assert cluster.run("cluster", "up", check=False).returncode == 1
        else:
            cluster.start()
            assert_only_complete_import_is_readable()
        cluster.kill_all_nodes()
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
        assert_only_complete_import_is_readable()
