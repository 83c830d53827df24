"""A rename whose directory sync fails."""

import errno
import os
from types import SimpleNamespace

import pytest

from tests.mount.mounting import Mount

SYNC_HOOK = "fault.mount.directory_sync"


def test_old_name_does_not_lead_to_the_renamed_file(start_cluster, scratch_directory):
    cluster = start_cluster("--shard-servers=1", "--workers=1", has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    # The mount reads its hooks as the owner of its files, who cannot enter the cluster's directory.
    cluster.hook_directory = scratch_directory / "hooks"
    cluster.environment["PAGESTORE_HOOK_DIRECTORY"] = str(cluster.hook_directory)
    lsn_option = f"--lsn={cluster.show_database('db')['commit_lsn']}"
    with Mount(SimpleNamespace(cluster=cluster, name="db"), lsn_option, scratch_directory) as mount:
        mount.start()
        temporary_path, path = mount.mount_point / "state.tmp", mount.mount_point / "state"
        path.write_text("first")
        temporary_path.write_text("second")
        cluster.activate_hook(SYNC_HOOK)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            temporary_path.rename(path)
        cluster.deactivate_hook(SYNC_HOOK)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            temporary_path.write_text("incomplete")
        mount.stop()
        mount.start()
        assert (path.read_text(), temporary_path.exists()) == ("second", False)
