"""etcd, the log disks and the object store return to a copy of the stopped cluster."""

import copy
import shutil

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.support.cluster import wait_until


def test_refusal_by_a_later_disk_names_the_remedy(start_cluster):
    kept_name = "controller-1"
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    wal = create_loaded_database(cluster, "db")
    cluster.stop()
    paths = ["objects", *(f"data/{n.name}" for n in cluster.list_nodes() if n.name != kept_name)]
    for path in paths:
        shutil.copytree(cluster.directory / path, cluster.directory / "saved" / path)
    cluster.start()
    append_pages(cluster, "db", copy.deepcopy(wal))
    cluster.run("database", "set-retention", "db", "--retention=7200")
    cluster.stop()
    for path in paths:
        shutil.rmtree(cluster.directory / path)
        (cluster.directory / "saved" / path).rename(cluster.directory / path)
    cluster.run("cluster", "up", check=False)
    log_path = cluster.directory / "logs" / f"{kept_name}.log"
    remedy = "continue from this copy with `metadata recover --force`"
    wait_until(lambda: remedy in log_path.read_text(), "the controller refuses the store")
    cluster.run("metadata", "recover", "--force")
    assert_pages_match(cluster, "db", wal)
