"""A MinIO server on a loopback port, with one bucket."""

import glob
import signal
import socket
import subprocess
import urllib.parse
from pathlib import Path
from xml.etree.ElementTree import Element, fromstring

import pytest

from tests.support.cluster import REPOSITORY_DIRECTORY, fetch_url, wait_until

PROGRAM = REPOSITORY_DIRECTORY / ".tools/bin/minio"
CREDENTIALS = {"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret"}


class MinioServer:
    """With ca_file it serves https, with node.crt and node.key of directory/certificates."""

    def __init__(
        self,
        directory: Path,
        ca_file: Path | None = None,
        environment: dict[str, str] | None = None,
    ) -> None:
        if not PROGRAM.exists():
            pytest.skip(f"{PROGRAM} is not installed; see `make test-dependencies`")
        self._directory = directory
        self._ca_file = ca_file
        self._environment = environment or {}
        if ca_file:
            (directory / "certificates/node.crt").rename(directory / "certificates/public.crt")
            (directory / "certificates/node.key").rename(directory / "certificates/private.key")
        # A bound socket that does not listen keeps the port from other programs during an outage.
        self._reservation = socket.socket()
        self._reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._reservation.bind(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self._reservation.getsockname()[1]}"
        self._url = f"{'https' if ca_file else 'http'}://{self.address}"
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
        options = [f"--address={self.address}", f"--certs-dir={self._directory}/certificates"]
        command = [str(PROGRAM), "server", "--quiet", *options, str(self._directory / "data")]
        return subprocess.Popen(command, env=environment | self._environment)

    def wait_until_ready(self) -> None:
        def is_ready() -> bool:
            try:
                fetch_url(f"{self._url}/minio/health/cluster", self._ca_file)
            except OSError:
                return False
            return True

        wait_until(is_ready, "MinIO is ready")

    def send_request(self, path: str, *curl_options: str, service: str = "s3") -> Element:
        """Sends a signed request of the root user, and returns the XML of the response."""
        command = ["curl", "--silent", "--fail-with-body", "--noproxy", "*"]
        command += ["--aws-sigv4", f"aws:amz:us-east-1:{service}"]
        command += ["--user", ":".join(CREDENTIALS.values()), *curl_options, self._url + path]
        result = subprocess.run(command, capture_output=True, timeout=60)
        assert result.returncode == 0, result.stdout
        return fromstring(result.stdout or "<Empty/>")

    def assume_role(self, policy: str = "") -> dict[str, str]:
        """Returns AccessKeyId, SecretAccessKey, SessionToken and Expiration."""
        form = {"Action": "AssumeRole", "Version": "2011-06-15"}
        body = urllib.parse.urlencode(form | ({"Policy": policy} if policy else {}))
        fields = self.send_request("/", "--data", body, service="sts").iterfind(
            ".//{*}Credentials/*"
        )
        return {field.tag.partition("}")[2]: field.text or "" for field in fields}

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
