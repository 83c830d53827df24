"""No operation on a mount gives an incomplete overlay a pg_control."""

import errno
import shutil

import pytest

from tests.mount.test_mount import mount, source
from tests.support.postgres import PostgresServer

__all__ = ["mount", "source"]


def test_global_cannot_be_replaced_before_the_copy_is_complete(mount):
    mount.start()
    directory, copy = mount.mount_point / "global", mount.mount_point / "global.new"
    shutil.copytree(directory, copy)
    for old_path, new_path in ((directory, mount.mount_point / "global.old"), (copy, directory)):
        with pytest.raises(OSError) as error:
            old_path.rename(new_path)
        assert error.value.errno == errno.EBUSY
    mount.stop()

    control_path = mount.overlay_directory / "data/global/pg_control"
    shutil.copy(mount.overlay_directory / "pg_control", control_path)
    with pytest.raises(RuntimeError, match="has not been copied"):
        mount.start()
    control_path.unlink()
    mount.start("--copy")
    mount.wait_for_copy()
    directory.rename(mount.mount_point / "global.old")
    (mount.mount_point / "global.old").rename(directory)
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        assert clone.run_sql("SELECT count(*) FROM untouched") == "20000"
