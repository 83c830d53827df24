"""A commit with a replication origin, as releases before version 8 have stored it."""

from tests.mount.conftest import require_fuse
from tests.oracle.conftest import scratch_directory
from tests.support.cluster import Cluster
from tests.support.compute import Compute

__all__ = ["require_fuse", "scratch_directory"]


def test_page_is_that_of_the_earlier_release_and_passes_verify(scratch_directory):
    settings = {"track_commit_timestamp": "on"}
    with Cluster(scratch_directory / "cluster", has_hooks=True) as cluster:
        cluster.activate_hook("defect.state.zero_commit_timestamp")
        cluster.start()
        cluster.run("database", "create", "origin", "--shards=1", "--initdb", "--", "--auth=trust")
        with Compute(cluster, "origin", scratch_directory / "compute") as compute:
            compute.start(settings=settings)
            compute.run_sql("SELECT pg_replication_origin_create('loader')")
            compute.run_sql(  # Only a session's first commit lacks the origin's timestamp.
                "SELECT pg_replication_origin_session_setup('loader')",
                "CREATE TABLE item AS SELECT 1 AS id",
            )
            compute.stop()
            compute.start(settings=settings)
            assert compute.run_sql("SELECT pg_xact_commit_timestamp(xmin) FROM item") == [(None,)]
        cluster.run("verify", "origin")
