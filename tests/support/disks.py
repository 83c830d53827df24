"""File systems for disk faults: a small ext4 disk, and a FUSE file system that stalls or fails."""

import contextlib
import os
import subprocess
from dataclasses import dataclass
from pathlib import Path

import pytest

from tests.support.cluster import wait_until


@dataclass(frozen=True)
class FaultyFileSystem:
    """A mount of faulty_file_system.c, which describes the names of the faults."""

    mount_point: Path
    backing_directory: Path
    control_directory: Path

    def add_fault(self, fault_name: str) -> None:
        (self.control_directory / fault_name).touch()

    def remove_faults(self) -> None:
        for path in self.control_directory.iterdir():
            path.unlink()

    def add_bad_sector(self, path: Path) -> None:
        """Fails reads of the first 4 KiB of a file below mount_point, until it is replaced."""
        backing_path = self.backing_directory / path.relative_to(self.mount_point)
        # The link keeps the inode number from being reused by another file.
        inode_number = backing_path.stat().st_ino
        os.link(backing_path, self.control_directory / f"bad-{inode_number}")


class Disks:
    """Mounts file systems, which exit_stack removes. Get it from the fixture `disks`."""

    def __init__(self, directory: Path, exit_stack: contextlib.ExitStack) -> None:
        if os.geteuid() != 0:
            pytest.skip("needs root to mount file systems")
        self.directory = directory
        self._exit_stack = exit_stack

    def _unmount_at_exit(self, mount_point: Path) -> None:
        self._exit_stack.callback(subprocess.call, ["umount", "--lazy", "--quiet", mount_point])

    def mount_ext4(self, name: str, size_mib: int, *mkfs_options: str) -> Path:
        """Returns the empty mount point of a new file system in the file NAME.img beside it."""
        image_path = self.directory / f"{name}.img"
        with image_path.open("wb") as image:
            image.truncate(size_mib << 20)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", *mkfs_options, image_path], check=True)
        mount_point = self.mount_image(name)
        (mount_point / "lost+found").rmdir()
        return mount_point

    def mount_image(self, name: str) -> Path:
        """Returns the mount point of the existing file NAME.img."""
        image_path, mount_point = self.directory / f"{name}.img", self.directory / name
        mount_point.mkdir()
        command = ["mount", "-o", "loop", str(image_path), str(mount_point)]
        result = subprocess.run(command, stderr=subprocess.PIPE, text=True)
        if result.returncode != 0:
            pytest.skip(f"needs a loop device: {result.stderr}")
        self._unmount_at_exit(mount_point)
        return mount_point

    def mount_faulty_file_system(self, name: str) -> FaultyFileSystem:
        if not Path("/dev/fuse").exists():
            pytest.skip("needs FUSE: /dev/fuse does not exist")
        program = self.directory / "faulty_file_system"
        if not program.exists():
            source_path = Path(__file__).with_name("faulty_file_system.c")
            subprocess.run(["gcc", "-O1", source_path, "-o", program, "-lfuse3"], check=True)
        paths = [self.directory / f"{name}{suffix}" for suffix in ("", "-backing", "-control")]
        for path in paths:
            path.mkdir()
        mount_point, backing_directory, control_directory = paths
        self._unmount_at_exit(mount_point)
        process = subprocess.Popen([program, backing_directory, control_directory, mount_point])
        self._exit_stack.enter_context(process)
        self._exit_stack.callback(process.kill)
        wait_until(mount_point.is_mount, f"{mount_point} is mounted")
        return FaultyFileSystem(*paths)
