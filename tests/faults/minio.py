"""A MinIO server on a loopback port, with one bucket."""

import glob
import signal
import socket
import subprocess
from pathlib import Path

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY, fetch_url, wait_until

PROGRAM = REPOSITORY_DIRECTORY / ".tools/bin/minio"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}


class MinioServer:
    """With ca_file it serves https, with node.crt and node.key of directory/certificates."""

    def __init__(self, directory: Path, ca_file: Path | None = None) -> None:
        if not PROGRAM.exists():
            pytest.skip(f"{PROGRAM} is not installed; see `make test-dependencies`")
        self._directory = directory
        self._ca_file = ca_file
        if ca_file:
            (directory / "certificates/node.crt").rename(directory / "certificates/public.crt")
            (directory / "certificates/node.key").rename(directory / "certificates/private.key")
        # A bound socket that does not listen keeps the port from other programs during an outage.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self._address = f"127.0.0.1:{self._reservation.getsockname()[1]}"
        self._url = f"{'https' if ca_file else 'http'}://{self._address}"
        self.bucket_url = f"{self._url}/pages"
        self.bucket_directory = directory / "data/pages"
        self.bucket_directory.mkdir(parents=True)
        self._process = self._spawn_process()

    def find_paths(self, pattern: str) -> list[Path]:
        """Unlike Path.glob, skips a directory that the server deletes during the search."""
        names = glob.glob(pattern, root_dir=self.bucket_directory, recursive=True)
        return [self.bucket_directory / name for name in names]

    def _spawn_process(self) -> subprocess.Popen[bytes]:
        environment = {
            "MINIO_ROOT_USER": CREDENTIALS["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "HOME": str(self._directory),
        }
        options = [f"--address={self._address}", f"--certs-dir={self._directory}/certificates"]
        command = [str(PROGRAM), "server", "--quiet", *options, str(self._directory / "data")]
        return subprocess.Popen(command, env=environment)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            try:
                fetch_url(f"{self._url}/minio/health/cluster", self._ca_file)
            except OSError:
                return False
            return True

        wait_until(is_ready, "MinIO is ready")

    def begin_outage(self, fault: str) -> None:
        self._process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGSTOP)

    def end_outage(self, fault: str) -> None:
        if fault == "kill":
            self._process.wait()
            self._process = self._spawn_process()
        else:
            self._process.send_signal(signal.SIGCONT)
        self.wait_until_ready()

    def close(self) -> None:
        with self._process, self._reservation:
            self._process.kill()
