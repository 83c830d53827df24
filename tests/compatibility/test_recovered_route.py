"""A compute beside nodes of release 0.3.0, whose routes do not show a recovery from the archive."""

import pytest

from tests.compatibility.test_archive_recovery import extract_fixture
from tests.compute.test_recovery_from_archive import (
    erase_all_disks,
    recover_database,
    write_until_all_nodes_are_killed,
)
from tests.mount.conftest import require_fuse
from tests.oracle.conftest import scratch_directory
from tests.support.cluster import Cluster
from tests.support.compute import Compute

__all__ = ["require_fuse", "scratch_directory"]

CREATION_OPTIONS = ["--shards=1", "--initdb", "--", "--auth=trust"]


def test_compute_refuses_the_route_of_an_earlier_release(tmp_path, scratch_directory):
    extract_fixture("0.2.1", tmp_path)
    with (
        Cluster(tmp_path / "cluster", has_hooks=True) as cluster,
        Compute(cluster, "db", scratch_directory / "recovered") as compute,
        Compute(cluster, "new", scratch_directory / "new") as new_compute,
    ):
        cluster.activate_hook("defect.route.omit_recovery")
        cluster.start()
        for database in cluster.run_json("database", "list")["databases"]:
            cluster.run("database", "delete", database["name"], "--force")
        cluster.run("database", "create", "db", *CREATION_OPTIONS)
        compute.start()
        write_until_all_nodes_are_killed(cluster, compute, 1)
        erase_all_disks(cluster)
        recover_database(cluster)
        assert cluster.run_json("node", "list")["active_version"] == 7
        with pytest.raises(RuntimeError, match="upgrade the nodes first"):
            compute.start()
        cluster.run("database", "create", "new", *CREATION_OPTIONS)
        new_compute.start()
