"""File operations of concurrent threads, with a local directory as the oracle."""

import copy
import ctypes
import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from tests.mount.test_mount import mount, source
from tests.support.cluster import wait_until

__all__ = ["mount", "source"]

AT_FDCWD, RENAME_NOREPLACE, RENAME_EXCHANGE = -100, 1, 2
THREAD_COUNT = 4
LIBC = ctypes.CDLL(None, use_errno=True)


def rename_entry(old_directory, old_name, new_directory, new_name, flags):
    old_name, new_name = os.fsencode(old_name), os.fsencode(new_name)
    if LIBC.renameat2(old_directory, old_name, new_directory, new_name, flags) != 0:
        raise OSError(ctypes.get_errno(), f"renameat2 failed with flags={flags}")


def run_random_operations(seed, directories, names):
    """Returns the result or errno of each operation. directories are descriptors."""
    generator, descriptors, results = random.Random(seed), [], []

    def run_operation(operation):
        directory, new_directory = generator.choices(directories, k=2)
        name, new_name = generator.choices(names, k=2)
        offset, byte_count = generator.randrange(100_000), generator.randrange(1, 20_000)
        if operation == "open" or not descriptors:
            flags = generator.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR, os.O_RDWR])
            flags |= generator.choice([0, os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_APPEND])
            return descriptors.append(os.open(name, flags, 0o600, dir_fd=directory))
        descriptor = generator.choice(descriptors)
        os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
        flags = generator.choice([0, RENAME_NOREPLACE, RENAME_EXCHANGE])
        return {
            "close": lambda: os.close(descriptors.pop(0)),
            "read": lambda: hash(os.pread(descriptor, byte_count, offset)),
            "write": lambda: os.pwrite(descriptor, generator.randbytes(byte_count), offset),
            "truncate": lambda: os.ftruncate(descriptor, offset),
            "fstat": lambda: (os.fstat(descriptor).st_size, os.fstat(descriptor).st_nlink),
            "stat": lambda: os.stat(name, dir_fd=directory).st_size,
            "unlink": lambda: os.unlink(name, dir_fd=directory),
            "rename": lambda: rename_entry(directory, name, new_directory, new_name, flags),
        }[operation]()

    operations = ["open", "read", "write"] * 3
    operations += ["close", "close", "truncate", "fstat", "stat", "unlink", "rename", "rename"]
    for operation in generator.choices(operations, k=600):
        try:
            results.append((operation, run_operation(operation)))
        except OSError as error:
            results.append((operation, f"errno={error.errno}"))
    for descriptor in descriptors:
        os.close(descriptor)
    return results


def test_random_operations_match_local_directory(source, mount, scratch_directory):
    """Each thread has its own names, while the shared directories exchange their paths."""
    tables = ("updated", "shortened", "moved", "untouched")
    paths = [Path(source.get_table_path(table)) for table in tables]
    local_root = scratch_directory / "local"
    mount.start()
    shutil.copytree(mount.mount_point / "base", local_root / "base")
    mount.stop()
    shutil.rmtree(mount.overlay_directory)  # The operations must find pages that are not local.
    mount.start()

    def run_workload(root):
        directory_paths = [root / paths[0].parent, root / "base/a/b", root / "base/c/d"]
        with ExitStack() as stack:
            directories = []
            for path in directory_paths:
                path.mkdir(parents=True, exist_ok=True)
                directories.append(os.open(path, os.O_RDONLY))
                stack.callback(os.close, directories[-1])
            executor = stack.enter_context(ThreadPoolExecutor(len(paths)))
            futures = [
                executor.submit(run_random_operations, seed, directories, [path.name, f"f{seed}"])
                for seed, path in enumerate(paths)
            ]
            while not all(future.done() for future in futures):
                for path in directory_paths[1:] * 3:  # Restores the initial paths.
                    rename_entry(AT_FDCWD, directory_paths[0], AT_FDCWD, path, RENAME_EXCHANGE)
            return [future.result() for future in futures]

    assert run_workload(mount.mount_point) == run_workload(local_root)
    command = ["diff", "-rq", local_root / "base", mount.mount_point / "base"]
    subprocess.run(command, check=True)
    mount.kill()
    mount.start()
    subprocess.run(command, check=True)


def test_path_stays_readable_while_renames_replace_it(mount):
    mount.start()
    path = mount.mount_point / "current"
    path.write_text("content")

    def replace_file(thread_index):
        new_paths = [path.with_name(f"new_{thread_index}_{index}") for index in range(100)]
        for new_path in new_paths:
            new_path.write_text("content")
        for new_path in new_paths:
            new_path.rename(path)

    def read_file():
        while not all(writer.done() for writer in writers):
            assert path.stat().st_size == len("content")
            assert path.read_text() == "content"

    with ThreadPoolExecutor(3 * THREAD_COUNT) as executor:
        writers = [executor.submit(replace_file, index) for index in range(THREAD_COUNT)]
        for future in [executor.submit(read_file) for _ in range(2 * THREAD_COUNT)] + writers:
            future.result()


@pytest.mark.parametrize("removal", ["unlink", "rename"])
def test_removed_file_opens_after_its_lookup(source, mount, removal):
    """O_PATH stops an open(2) between the lookup and the request that opens the node."""
    mount.start()
    for name in (source.get_table_path("untouched"), "PG_VERSION"):
        path = mount.mount_point / name
        expected_bytes = path.read_bytes()
        with ExitStack() as stack:
            descriptor = os.open(path, os.O_PATH)
            stack.callback(os.close, descriptor)
            if removal == "unlink":
                path.unlink()
            path.with_name("new").write_text("new")
            path.with_name("new").rename(path)
            assert os.fstat(descriptor).st_nlink == 0
            assert Path(f"/proc/self/fd/{descriptor}").read_bytes() == expected_bytes
        assert path.read_text() == "new"


def test_removed_directory_has_attributes(mount):
    mount.start()
    path = mount.mount_point / "directory"
    path.mkdir()
    with ExitStack() as stack:
        descriptor = os.open(path, os.O_RDONLY)
        stack.callback(os.close, descriptor)
        path.rmdir()
        path.mkdir()
        (path / "file").touch()
        os.fsync(descriptor)
        assert os.fstat(descriptor).st_nlink == 0
        assert os.listdir(descriptor) == []


def test_unmount_by_another_process_ends_the_command(source, mount):
    mount.start()
    path = mount.mount_point / source.get_table_path("untouched")
    with path.open("r+b", buffering=0) as file:
        subprocess.run(["fusermount3", "-u", "-z", mount.mount_point], check=True)
        file.write(b"written")
    options = os.WEXITED | os.WNOHANG | os.WNOWAIT
    wait_until(lambda: os.waitid(os.P_PID, mount.get_pid(), options), "the command exits")
    mount.stop()  # Checks the exit status.
    mount.start()
    assert path.read_bytes().startswith(b"written")


def test_stop_after_a_lazy_unmount_spares_the_next_mount_at_that_path(source, mount):
    mount.start()
    with (mount.mount_point / source.get_table_path("untouched")).open("rb"):
        subprocess.run(["fusermount3", "-u", "-z", mount.mount_point], check=True)
        successor = copy.copy(mount)
        successor.overlay_directory = mount.overlay_directory.with_name("second_overlay")
        with successor:
            successor.start()
            os.kill(mount.get_pid(), signal.SIGTERM)
            os.waitid(os.P_PID, mount.get_pid(), os.WEXITED | os.WNOWAIT)
            assert (successor.mount_point / "PG_VERSION").exists()
