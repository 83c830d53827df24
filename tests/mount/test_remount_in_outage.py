"""An overlay whose lease is unexpired mounts again while no lease can be granted."""

import pytest

from tests.mount.test_lease_release import release_mount_lease
from tests.mount.test_leases import list_mount_holders
from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer

__all__ = ["mount", "source"]


def kill_controllers(cluster):
    cluster.kill_node(*(node.name for node in cluster.list_nodes("controller")))


def test_remount_with_unexpired_lease_needs_no_controller(source, mount, cluster):
    mount.start()
    mount.kill()
    kill_controllers(cluster)
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"


def test_remount_with_expired_lease_is_refused_without_controller(source, mount, cluster):
    mount.start("--lease-duration=4")
    mount.stop()
    wait_until(lambda: not list_mount_holders(source.database), "the lease expires")
    kill_controllers(cluster)
    with pytest.raises(RuntimeError, match="cannot mount without a lease"):
        mount.start()


@pytest.mark.parametrize(
    "is_local",
    [True, pytest.param(False, marks=open_bug("bug-released-lease-stays-recorded"))],
    ids=["same_host", "other_host"],
)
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
    message = ""
    try:
        mount.start()
    except RuntimeError as error:
        message = str(error)
    check_promise(bool(message), "the overlay is mounted without a lease")
    assert "cannot mount without a lease" in message
