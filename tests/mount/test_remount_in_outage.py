"""While no lease can be granted, an overlay mounts only with --local-only."""

import pytest

from tests.mount.test_lease_release import release_mount_lease
from tests.mount.test_leases import list_mount_holders
from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

__all__ = ["mount", "source"]

pytestmark = pytest.mark.expects_events("lease_failed")


def kill_controllers(cluster):
    cluster.kill_node(*(node.name for node in cluster.list_nodes("controller")))


def test_remount_without_controller_needs_local_only(source, mount, cluster):
    query = "SELECT count(text) FROM untouched"
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        clone.run_sql(query)
        clone.stop()
        mount.stop()
        kill_controllers(cluster)
        with pytest.raises(RuntimeError, match="cannot mount without a lease.*--local-only"):
            mount.start()
        mount.start("--local-only")
        clone.start()
        assert clone.run_sql(query) == "20000"
        clone.stop()
        mount.stop()
        cluster.start()
        mount.start()
        clone.start()
        assert clone.run_sql("SELECT count(*) > 0 FROM pg_description", "template1") == "t"


def test_remount_with_expired_lease_is_refused_without_controller(source, mount, cluster):
    mount.start("--lease-duration=4")
    mount.stop()
    wait_until(lambda: not list_mount_holders(source.database), "the lease expires")
    kill_controllers(cluster)
    with pytest.raises(RuntimeError, match="cannot mount without a lease"):
        mount.start()


@pytest.mark.parametrize("is_local", [True, False], ids=["same_host", "other_host"])
def test_remount_with_released_lease_is_refused_without_controller(
    source, mount, cluster, is_local
):
    mount.start()
    mount.stop()
    directory = mount.overlay_directory
    moved_directory = directory.rename(directory if is_local else directory.with_name("moved"))
    release_mount_lease(source)
    moved_directory.rename(directory)
    kill_controllers(cluster)
    with pytest.raises(RuntimeError, match="cannot mount without a lease"):
        mount.start()
