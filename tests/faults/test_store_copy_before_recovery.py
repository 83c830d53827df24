"""`metadata recover --force` continues from a copy of the store that predates a recovery."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER


@pytest.mark.parametrize(
    "has_earlier_recovery",
    [False, True],
)
def test_recovery_continues_from_an_older_copy(start_cluster, load_database, has_earlier_recovery):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    load_database(cluster)
    cluster.stop()
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    if has_earlier_recovery:
        cluster.erase_disk("etcd-1")
        cluster.run("metadata", "recover")
    else:
        cluster.start()
    cluster.verify_database("db")

    cluster.stop()
    shutil.rmtree(cluster.directory / "objects")
    copy_directory.rename(cluster.directory / "objects")
    cluster.run("metadata", "recover", "--force", "--timeout=30")
    cluster.verify_database("db")
