"""All handles of a file share one descriptor of the mount's process."""

import os
import resource
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from tests.mount.disk_faults import evict_cached_pages
from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until

__all__ = ["mount", "source"]

DESCRIPTOR_LIMIT = 128


def test_handles_can_outnumber_the_descriptor_limit(source, mount):
    mount.start()
    resource.prlimit(mount.get_pid(), resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
    for name in (source.get_table_path("untouched"), "PG_VERSION"):
        path = mount.mount_point / name
        expected_bytes = path.read_bytes()[:8192]
        with ExitStack() as stack:
            for mode in ["rb", "r+b"] * DESCRIPTOR_LIMIT:
                file = stack.enter_context(path.open(mode, buffering=0))
                assert file.read(8192) == expected_bytes
            assert os.pwrite(file.fileno(), expected_bytes, 0) == len(expected_bytes)
    # The last close of a file frees its descriptor.
    paths = list(mount.mount_point.glob("base/*/*"))
    assert len(paths) > 4 * DESCRIPTOR_LIMIT
    for path in paths:
        path.open("rb").close()


def test_removal_frees_the_descriptor(source, mount):
    mount.start()
    (mount.mount_point / source.get_table_path("untouched")).unlink()
    (mount.mount_point / "pg_notify").rmdir()
    (mount.mount_point / "pg_hba.conf").rename(mount.mount_point / "PG_VERSION")

    def has_removed_file():
        links = Path(f"/proc/{mount.get_pid()}/fd").iterdir()
        with suppress(FileNotFoundError):  # A descriptor was closed during the listing.
            return any(os.readlink(link).endswith(" (deleted)") for link in links)
        return True

    wait_until(lambda: not has_removed_file(), "the mount closes the removed files")


def test_new_read_only_file_is_writable_through_its_first_handle(mount):
    mount.start()
    path = mount.mount_point / "new"
    with os.fdopen(os.open(path, os.O_WRONLY | os.O_CREAT, 0o400), "wb", buffering=0) as file:
        file.write(b"content")
        file.truncate(4)
    mount.stop()
    mount.start()
    assert path.read_bytes() == b"cont"


def test_replaced_file_keeps_its_own_content_and_attributes(mount):
    mount.start()
    path, new_path = mount.mount_point / "current", mount.mount_point / "new"
    new_path.write_bytes(b"new")
    with path.open("w+b", buffering=0) as replaced_file:
        new_path.rename(path)
        replaced_file.write(b"replaced")
        os.fchmod(replaced_file.fileno(), 0o604)
        with path.open("ab") as file:
            file.write(b"er")
        attributes = os.fstat(replaced_file.fileno())
        assert (attributes.st_size, attributes.st_mode & 0o777) == (8, 0o604)
    assert (mount.overlay_directory / "data/current").read_bytes() == b"newer"


def test_open_finds_its_file_while_directories_swap_names(mount):
    mount.start()
    directories = [mount.mount_point / name for name in ("a", "b", "c")]
    for directory in directories[:2]:
        directory.mkdir()
        (directory / "file").write_text(directory.name)

    def swap_names():
        for old_index, new_index in [(0, 2), (1, 0), (2, 1)] * 50:
            directories[old_index].rename(directories[new_index])

    with ExitStack() as stack:
        descriptor = os.open(directories[0], os.O_RDONLY)
        stack.callback(os.close, descriptor)
        path = Path(f"/proc/self/fd/{descriptor}/file")
        renames = stack.enter_context(ThreadPoolExecutor(1)).submit(swap_names)
        while not renames.done():
            evict_cached_pages(path)
            assert path.read_text() == "a"
        renames.result()
