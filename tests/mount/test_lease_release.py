"""A release that names a running mount by mistake does not end its lease."""

import pytest

from tests.mount.test_mount import mount, source

__all__ = ["mount", "source"]


def list_mount_holders(source):
    leases = source.database.run_json_command("database", "retention")["leases"]
    return [lease["holder"] for lease in leases if lease["holder"].startswith("mount:")]


def release_mount_lease(source):
    options = [source.target_option, f"--holder={list_mount_holders(source)[0]}"]
    source.database.run_command("database", "release-lease", *options)


def test_only_a_release_after_the_unmount_ends_the_lease(source, mount):
    mount.start()
    with pytest.raises(RuntimeError, match="conflict.*is not released yet"):
        release_mount_lease(source)
    mount.stop()
    assert list_mount_holders(source)
    release_mount_lease(source)
    assert list_mount_holders(source) == []
