"""`metadata recover --force` keeps an etcd that has the only name of a database without layers."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.open_bugs import check_promise, open_bug


@pytest.mark.parametrize(
    ("removes_markers", "removes_objects"),
    [
        (False, False),
        (True, False),
        # The bug is hidden if the cluster stops before etcd has recorded a marker.
        pytest.param(
            True,
            True,
            marks=open_bug("bug-forced-recovery-skips-unpublished-database", is_race=True),
        ),
    ],
)
def test_missing_backup_leaves_etcd_unchanged(start_cluster, removes_markers, removes_objects):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    cluster.run("database", "set-retention", "db", "--retention=999999")
    cluster.stop()
    # This object shows that the store is no copy from before the database's creation.
    assert list(cluster.directory.glob("objects/databases/1/record/*"))
    shutil.rmtree(cluster.directory / "objects/metadata/databases")
    if removes_markers:
        shutil.rmtree(cluster.directory / "objects/metadata/markers")
    if removes_objects:
        shutil.rmtree(cluster.directory / "objects/databases/1")

    result = cluster.run("metadata", "recover", "--force", check=False)
    check_promise(b"etcd is left unchanged" in result.stderr, result.stdout.decode())
