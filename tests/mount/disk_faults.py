"""Temporary read and write errors of a loop device."""

import fcntl
import os
import struct
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

BLOCK_SIZE = 4096
FIBMAP, LOOP_SET_STATUS64, LOOP_GET_STATUS64 = 1, 0x4C04, 0x4C05


def evict_cached_pages(*paths: Path) -> None:
    """Removes the clean pages of the files from the kernel's cache, as memory pressure does."""
    for path in paths:
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def sync_file_system(path: Path) -> bool:
    """Returns whether syncfs(2) has succeeded."""
    return subprocess.call(["sync", "--file-system", path]) == 0


@contextmanager
def fail_reads_from(path: Path, block_index: int) -> Iterator[None]:
    """Fails the sectors of the loop device of path from that block of the file onwards."""
    with path.open("rb") as file:
        reply = fcntl.ioctl(file, FIBMAP, struct.pack("i", block_index))
    device_path = subprocess.check_output(["findmnt", "-no", "SOURCE", "--target", path], text=True)

    def set_size_limit(size_limit: int) -> None:
        with Path(device_path.strip()).open("rb") as device:
            status = bytearray(232)
            fcntl.ioctl(device, LOOP_GET_STATUS64, status)
            struct.pack_into("<Q", status, 32, size_limit)
            fcntl.ioctl(device, LOOP_SET_STATUS64, bytes(status))

    set_size_limit(struct.unpack("i", reply)[0] * BLOCK_SIZE)
    try:
        yield
    finally:
        set_size_limit(0)


@contextmanager
def fill_file_system(directory: Path) -> Iterator[None]:
    paths = [directory / f"filler_{index}" for index in range(3)]
    for path in paths:  # A sync returns the blocks that delayed allocation has reserved.
        subprocess.call(["dd", "if=/dev/zero", f"of={path}", "bs=4k", "status=none"])
        sync_file_system(directory)
    try:
        yield
    finally:
        for path in paths:
            path.unlink(missing_ok=True)
        sync_file_system(directory)


@contextmanager
def mount_thin_disk(pool_directory: Path, mount_point: Path) -> Iterator[None]:
    """Mounts an ext4 file system whose writeback of data fails while pool_directory is full."""
    with ExitStack() as stack:

        def mount_file_system(directory: Path, *arguments: str) -> None:
            directory.mkdir()
            subprocess.run(["mount", *arguments, directory], check=True)
            stack.callback(subprocess.call, ["umount", "--lazy", directory])

        mount_file_system(pool_directory, "-t", "tmpfs", "-o", "size=160m", "tmpfs")
        image_path = pool_directory / "disk.img"
        # A journal could abort, and make the file system read-only.
        options = ["-q", f"-b{BLOCK_SIZE}", "-O^has_journal"]
        options += ["-Epacked_meta_blocks=1,lazy_itable_init=0"]
        subprocess.run(["/sbin/mkfs.ext4", *options, image_path, "512M"], check=True)
        subprocess.run(["fallocate", "--length=10M", image_path], check=True)  # The metadata.
        # With delayed allocation, ext4 of some kernels fails every later access by itself.
        mount_file_system(mount_point, "-o", "loop,nodelalloc", str(image_path))
        yield
