"""`metadata recover --force` keeps an etcd that has the only name of a database without layers."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database


@pytest.mark.parametrize(
    ("removes_markers", "removes_objects"),
    [
        (False, False),
        (True, False),
        (True, True),
    ],
)
def test_missing_backup_leaves_etcd_unchanged(start_cluster, removes_markers, removes_objects):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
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
    assert b"etcd is left unchanged" in result.stderr, result
    if removes_markers:  # The nodes refuse that store with the former etcd.
        cluster.run("metadata", "recover", "--force", "--adopt=1=db")
    else:
        cluster.start()
    assert cluster.run_json("database", "retention", "db")["retention_seconds"] >= 999999
    assert_pages_match(cluster, "db", wal)
