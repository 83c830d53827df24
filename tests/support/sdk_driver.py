"""The C++ library, through the commands of tests/clients/sdk_driver_main.cc."""

import subprocess

from pagestore import ErrorCode, PagestoreError

from tests.support.cluster import BUILD_DIRECTORY, Cluster


class SdkDriver:
    """Entering the context opens the database. A failed call raises PagestoreError."""

    def __init__(
        self, cluster: Cluster, database_name: str, retry_seconds: float = 30, database_id: int = 0
    ) -> None:
        credentials_directory = cluster.directory / "credentials"
        self._command = [
            str(BUILD_DIRECTORY / "sdk_driver"),
            ",".join(cluster.list_seed_addresses()),
            str(credentials_directory / "ca.crt"),
            str(credentials_directory / "token"),
            database_name,
            str(round(retry_seconds * 1000)),
            str(database_id),
        ]

    def __enter__(self) -> "SdkDriver":
        pipe = subprocess.PIPE
        self.process = subprocess.Popen(self._command, stdin=pipe, stdout=pipe)
        try:
            self._read_reply()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_exception: object) -> None:
        with self.process:
            self.process.kill()

    def _read_reply(self) -> list[int]:
        assert self.process.stdout
        line = self.process.stdout.readline().decode(errors="replace")
        if line.startswith("error "):
            _, code, message = line.split(" ", 2)
            raise PagestoreError(ErrorCode(int(code)), message)
        assert line.startswith("ok"), f"unexpected reply={line!r}"
        return [int(field) for field in line.split()[1:]]

    def run_command(self, command: str, content: bytes = b"") -> list[int]:
        """Returns the LSN or the pages' Adler-32 checksums that the call has returned."""
        assert self.process.stdin
        self.process.stdin.write(command.encode() + b"\n" + content)
        self.process.stdin.flush()
        return self._read_reply()

    def append_bytes(self, content: bytes, end_lsn: int | None = None) -> int:
        return self.run_command(f"append {len(content)} {end_lsn or ''}", content)[0]
