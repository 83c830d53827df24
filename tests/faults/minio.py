"""A MinIO server on a loopback port, with one bucket."""

import signal
import socket
import subprocess
from pathlib import Path

from tests.support.cluster import REPOSITORY_DIRECTORY, fetch_url, wait_until

CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}


class MinioServer:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        # A bound socket that does not listen keeps the port from other programs during an outage.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self._address = f"127.0.0.1:{self._reservation.getsockname()[1]}"
        self.bucket_url = f"http://{self._address}/pages"
        self.bucket_directory = directory / "data/pages"
        self.bucket_directory.mkdir(parents=True)
        self._process = self._spawn_process()

    def _spawn_process(self) -> subprocess.Popen[bytes]:
        environment = {
            "MINIO_ROOT_USER": CREDENTIALS["AWS_ACCESS_KEY_ID"],
            "MINIO_ROOT_PASSWORD": CREDENTIALS["AWS_SECRET_ACCESS_KEY"],
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_CALLHOME_ENABLE": "off",
            "HOME": str(self._directory),
        }
        program = REPOSITORY_DIRECTORY / ".tools/bin/minio"
        options = [f"--address={self._address}", f"--certs-dir={self._directory}/certificates"]
        command = [str(program), "server", "--quiet", *options, str(self._directory / "data")]
        return subprocess.Popen(command, env=environment)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            try:
                fetch_url(f"http://{self._address}/minio/health/cluster")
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
