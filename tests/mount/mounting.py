"""The process of `pagestore mount`, and a disk whose power can fail."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.oracle.database import OracleDatabase
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.events import record_events


class Mount:
    """Has its files in directory. Leaving the context ends the process and removes the mount."""

    def __init__(self, database: OracleDatabase, target_option: str, directory: Path) -> None:
        self._cluster = database.cluster
        self._arguments = ["mount", database.name, target_option]
        self._process: subprocess.Popen[bytes] | None = None
        self.log_path = directory / "mount_errors"
        self.mount_point = directory / "clone"
        self.overlay_directory = directory / "overlay"

    def __enter__(self) -> "Mount":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        subprocess.run(["fusermount3", "-u", "-z", "-q", self.mount_point], check=False)
        if self.log_path.exists():
            record_events(self.log_path.read_text(errors="replace"))

    def start(self, *options: str, is_temporary: bool = True) -> Any:
        """Returns the command's JSON result, or raises RuntimeError with its standard error.

        Only a temporary mount leaves the pages that a test has not read in the cluster.
        """
        command = [str(self._cluster.program), "--json", *self._arguments, *options]
        command += ["--temporary"] * is_temporary
        command += [f"--overlay-directory={self.overlay_directory}"]
        command += [f"--mount-point={self.mount_point}"]
        command += [f"--owner={postgres.SERVER_USER}"] if postgres.SERVER_USER else []
        with self.log_path.open("w") as log_file:
            process = self._process = subprocess.Popen(
                command, env=self._cluster.environment, stdout=subprocess.PIPE, stderr=log_file
            )
        assert process.stdout
        with process.stdout:
            output = os.read(process.stdout.fileno(), 65536)
        if not output or "error" in json.loads(output):
            raise RuntimeError(f"exit status {process.wait()}: {self.log_path.read_text()}")
        return json.loads(output)

    def get_pid(self) -> int:
        assert self._process
        return self._process.pid

    def wait_for_copy(self) -> None:
        wait_until(lambda: "copy_finished" in self.log_path.read_text(), "the copy finishes", 600)

    def stop(self) -> None:
        assert self._process
        self._process.terminate()
        assert self._process.wait(postgres.TIMEOUT_SECONDS) == 0, self.log_path.read_text()
        assert list(self.mount_point.iterdir()) == []

    def kill(self) -> None:
        if self._process:
            self._process.send_signal(signal.SIGKILL)
            self._process.wait(postgres.TIMEOUT_SECONDS)


def create_disk_image(path: Path) -> None:
    options = ["-q", "-E", "lazy_itable_init=0,lazy_journal_init=0"]
    subprocess.run(["/sbin/mkfs.ext4", *options, path, "1G"], check=True)


@contextmanager
def mount_disk_image(path: Path, directory: Path) -> Iterator[None]:
    """The long commit interval keeps unsynced metadata out of the image."""
    directory.mkdir(exist_ok=True)
    subprocess.run(["mount", "-o", "loop,commit=600", path, directory], check=True)
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def copy_disk_image(path: Path, copy_path: Path) -> None:
    """Copies one state of the block device, which lacks the dirty pages of its file system."""

    def copy_without_concurrent_write() -> bool:
        subprocess.run(["cp", "--sparse=always", path, copy_path], check=True)
        return subprocess.run(["cmp", "--silent", path, copy_path], check=False).returncode == 0

    wait_until(copy_without_concurrent_write, f"{path} is unchanged during a copy")
