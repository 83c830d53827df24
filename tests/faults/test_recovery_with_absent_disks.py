"""`metadata recover` while the disks of a log that has moved since its backup are not mounted."""

import shutil

import pytest

from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.support.cluster import wait_until


@pytest.mark.parametrize("has_outdated_copy", [False, True])
def test_log_resumes_when_its_disks_return(start_cluster, has_outdated_copy):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    former_directory = cluster.directory / "data/log-2"
    outdated_directory = shutil.copytree(former_directory, cluster.directory / "outdated")
    cluster.start("--log-servers=5")
    for name in ("log-2", "log-3"):
        cluster.run("node", "drain", name)
    member_names = cluster.show_database("db")["log"]["members"]

    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    for name in member_names:
        (cluster.directory / "data" / name).rename(cluster.directory / f"{name}.unmounted")
    if has_outdated_copy:
        shutil.rmtree(former_directory)
        outdated_directory.rename(former_directory)

    def is_refused():
        result = cluster.run("metadata", "recover", "--timeout=3", check=False)
        assert result.returncode != 0
        return b"the members of its log are unknown" in result.stderr

    wait_until(is_refused, "all log servers have reported")

    for name in member_names:
        cluster.erase_disk(name)
        (cluster.directory / f"{name}.unmounted").rename(cluster.directory / "data" / name)
    # It can finish, with a warning, as soon as one returned disk has named the members.
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)
