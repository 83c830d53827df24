"""PostgreSQL 15.10 renames each new WAL segment with link(2) and unlink(2)."""

import os
import subprocess

import pytest

from tests.mount.test_mount import mount, source

__all__ = ["mount", "source"]


def test_wal_file_can_be_renamed_with_link_and_unlink(source, mount):
    mount.start()
    directory = mount.mount_point / "pg_wal"
    if directory.is_mount():  # A mount by another user than root lacks this bind mount.
        subprocess.run(["umount", directory], check=True)
    (directory / "xlogtemp.1").write_bytes(b"content")
    os.link(directory / "xlogtemp.1", directory / "segment")
    (directory / "xlogtemp.1").unlink()
    assert (directory / "segment").read_bytes() == b"content"
    with pytest.raises(PermissionError):
        os.link(mount.mount_point / source.get_table_path("untouched"), directory / "table")
