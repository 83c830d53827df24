"""Without --temporary, a mount copies its pages under a lease that lasts until it has them all."""

import os
import shutil
import time

import pytest

from tests.mount.mounting import Mount
from tests.mount.test_mount import source
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer

__all__ = ["source"]

DAY_SECONDS = 24 * 3600
CENTURY_SECONDS = 36500 * DAY_SECONDS


@pytest.fixture
def mount(disks, source, scratch_directory):
    """Its overlay has its own disk."""
    with Mount(source.database, source.target_option, scratch_directory) as mount:
        mount.overlay_directory = disks.mount_ext4("overlay", 256) / "overlay"
        postgres.grant_to_server_user(mount.overlay_directory.parent)
        yield mount


def fill_disk(mount, free_bytes):
    """Returns the file whose removal frees the space again."""
    path = mount.overlay_directory.with_name("filler")
    with path.open("wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path.parent).free - free_bytes)
    return path


def start_stalled_copy(mount):
    """Returns the file that keeps the copy from finishing."""
    mount.start()
    (mount.mount_point / "note").write_text("kept")
    mount.stop()
    filler_path = fill_disk(mount, 2 << 20)
    mount.start(is_temporary=False)
    wait_until(lambda: "copy_retried" in mount.log_path.read_text(), "the copy fills the disk")
    return filler_path


def list_copy_leases(source):
    leases = source.database.run_json_command("database", "retention")["leases"]
    return [lease for lease in leases if lease["holder"].startswith("mount-copy:")]


def get_remaining_seconds(source):
    [lease] = list_copy_leases(source)
    return lease["expiry_unix_time_ms"] / 1000 - time.time()


def wait_for_lease_of_a_day(source):
    wait_until(lambda: get_remaining_seconds(source) < 1.1 * DAY_SECONDS, "the lease is shortened")
    assert get_remaining_seconds(source) > 0.9 * DAY_SECONDS


def test_default_mount_needs_no_cluster_after_its_copy(source, mount, cluster):
    mount.start(is_temporary=False)
    mount.wait_for_copy()
    wait_for_lease_of_a_day(source)
    mount.stop()
    assert "lease_retained" not in mount.log_path.read_text()
    cluster.kill_all_nodes()
    with PostgresServer(mount.overlay_directory / "data") as clone:
        clone.start()
        assert clone.run_sql("SELECT count(text) FROM untouched") == "20000"


@pytest.mark.parametrize("end_mount", [Mount.stop, Mount.kill], ids=["stop", "kill"])
def test_lease_of_an_unfinished_copy_does_not_expire(source, mount, end_mount):
    filler_path = start_stalled_copy(mount)
    end_mount(mount)
    assert get_remaining_seconds(source) > CENTURY_SECONDS
    assert b"until its release" in source.database.run_command("database", "retention")
    filler_path.unlink()
    mount.start(is_temporary=False)
    assert (mount.mount_point / "note").read_text() == "kept"
    mount.wait_for_copy()
    wait_for_lease_of_a_day(source)


def test_release_ends_the_lease_of_a_discarded_copy(source, mount):
    start_stalled_copy(mount)
    mount.stop()
    [lease] = list_copy_leases(source)
    assert lease["holder"] in mount.log_path.read_text()
    options = [source.target_option, f"--holder={lease['holder']}"]
    source.database.run_command("database", "release-lease", *options)
    assert list_copy_leases(source) == []


def test_mount_of_a_complete_overlay_shortens_the_lease(source, mount):
    """A temporary mount finishes the copy, so that the lease remains as after a kill."""
    filler_path = start_stalled_copy(mount)
    mount.stop()
    filler_path.unlink()
    mount.start("--copy")
    mount.wait_for_copy()
    mount.stop()
    assert get_remaining_seconds(source) > CENTURY_SECONDS
    mount.start(is_temporary=False)
    wait_for_lease_of_a_day(source)


def test_read_token_gets_and_shortens_the_lease(source, mount, scratch_directory):
    database, token_option = source.database, f"--token-file={scratch_directory}/token"
    options = [f"--database={database.name}", f"--output-file={scratch_directory}/token"]
    database.cluster.run("token", "create", "--scope=read", *options)
    mount.start(token_option, is_temporary=False)
    mount.wait_for_copy()
    wait_for_lease_of_a_day(source)


def test_lease_limit_bounds_the_lease_of_a_copy(source, mount):
    source.database.run_command("database", "set-limits", "--lease-duration=2d")
    start_stalled_copy(mount)
    mount.stop()
    assert "lease_is_limited" in mount.log_path.read_text()
    assert 1.9 * DAY_SECONDS < get_remaining_seconds(source) < 2.1 * DAY_SECONDS


def test_copy_that_exceeds_the_disk_is_refused(source, mount):
    fill_disk(mount, 20 << 20)
    with pytest.raises(RuntimeError, match=r"the copy needs \d+ bytes.*--temporary"):
        mount.start(is_temporary=False)
    assert not list_copy_leases(source) or get_remaining_seconds(source) < 3600
    mount.start()


def test_lease_duration_needs_temporary(mount):
    with pytest.raises(RuntimeError, match="exit status 2: --lease-duration needs --temporary"):
        mount.start("--lease-duration=1h", is_temporary=False)
