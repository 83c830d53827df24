"""The process of `pagestore compute`, and connections to its PostgreSQL server."""

import contextlib
import ctypes
import json
import os
import pwd
import signal
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psycopg2

from tests.support import postgres
from tests.support.cluster import Cluster, fetch_url, wait_until
from tests.support.events import record_events

Rows = list[tuple[Any, ...]]


@contextlib.contextmanager
def act_as_server_user() -> Iterator[None]:
    """Changes the effective user for peer authentication. os.seteuid would change every thread."""

    def set_thread_user(user_id: int) -> None:
        setresuid_number = 117
        assert ctypes.CDLL(None).syscall(setresuid_number, -1, user_id, -1) == 0

    user_id = os.geteuid()
    set_thread_user(pwd.getpwnam(postgres.SERVER_USER).pw_uid if postgres.SERVER_USER else user_id)
    try:
        yield
    finally:
        set_thread_user(user_id)


class Session:
    """One connection in autocommit mode."""

    def __init__(self, conninfo: str) -> None:
        self.connection = psycopg2.connect(conninfo)
        self.connection.autocommit = True

    def run_sql(self, *statements: str) -> Rows:
        """Returns the rows of the last statement."""
        with self.connection.cursor() as cursor:
            for statement in statements:
                cursor.execute(statement)
            return cursor.fetchall() if cursor.description is not None else []


class Compute:
    """Has its files and its socket in directory. Leaving the context ends it and its mount."""

    def __init__(self, cluster: Cluster, database_name: str, directory: Path) -> None:
        directory.mkdir()
        postgres.grant_to_server_user(directory)
        self.cluster = cluster
        self.database_name = database_name
        self.directory = directory
        self.cache_directory = directory / "cache"
        self.mount_point = directory / "data"
        self.log_path = directory / "compute.log"
        self.conninfo = f"host={directory} port=5432 user=postgres"
        self.process: subprocess.Popen[bytes] | None = None
        self.http_url = ""
        self.result: dict[str, Any] = {}

    def __enter__(self) -> "Compute":
        return self

    def __exit__(self, *_: object) -> None:
        self.kill()
        subprocess.run(["fusermount3", "-u", "-z", "-q", self.mount_point], check=False)
        record_events(self.read_log())
        # pytest shows this output if the test has failed.
        print(f"--- {self.log_path}", *self.read_log().splitlines()[-40:], sep="\n")

    def start(
        self,
        *options: str,
        cache_mib: int = 64,
        settings: postgres.Settings | None = None,
        group_id: int | None = None,
        listener: socket.socket | None = None,
    ) -> None:
        """Returns when the server is ready or stands by, or raises RuntimeError with the log."""
        command = [str(self.cluster.program), "--json", "compute", self.database_name, *options]
        command += [f"--cache-directory={self.cache_directory}", f"--cache-mib={cache_mib}"]
        command += [f"--mount-point={self.mount_point}", "--http-port=0"]
        descriptors = [listener.fileno()] if listener else []
        command += [f"--listen-descriptor={descriptor}" for descriptor in descriptors]
        command += ["--", "-k", str(self.directory), "-p", "5432", "-c", "listen_addresses="]
        command += [f"--{name}={value}" for name, value in (settings or {}).items()]
        search_path = f"{postgres.BIN_DIRECTORY}:{os.environ['PATH']}"
        with self.log_path.open("a") as log_file:
            process = self.process = subprocess.Popen(
                command,
                env=self.cluster.environment | {"PATH": search_path},
                stdout=subprocess.PIPE,
                stderr=log_file,
                group=group_id,
                pass_fds=descriptors,
            )
        assert process.stdout
        output = os.read(process.stdout.fileno(), 65536)
        if not output or "error" in json.loads(output):
            raise RuntimeError(f"exit status {self.wait_for_exit()}: {self.read_log()}")
        self.result = json.loads(output)
        self.http_url = f"http://127.0.0.1:{self.result['http_port']}"

    def is_running(self) -> bool:
        process = self.process
        return process is not None and process.poll() is None

    def send_signal(self, signal_number: int) -> None:
        assert self.process
        self.process.send_signal(signal_number)

    def wait_for_exit(self) -> int:
        """Returns the exit status."""
        assert self.process
        self.process.communicate(timeout=120)
        exit_status, self.process = self.process.returncode, None
        return exit_status

    def stop(self) -> None:
        self.send_signal(signal.SIGTERM)
        assert self.wait_for_exit() == 0, self.read_log()
        assert list(self.mount_point.iterdir()) == []

    def kill(self) -> None:
        """Sends SIGKILL to the command alone. Its watchdog then ends PostgreSQL."""
        if self.process:
            self.process.kill()
            self.wait_for_exit()

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace") if self.log_path.exists() else ""

    def get_postmaster_pid(self) -> int:
        return int((self.mount_point / "postmaster.pid").read_text().split()[0])

    def wait_for_server(self, start_count: int) -> None:
        """Waits until that many servers have accepted connections."""
        wait_until(
            lambda: self.read_log().count("server_ready") >= start_count,
            f"server {start_count} is ready",
            120,
        )

    def read_metric(self, name: str) -> float:
        """name omits the prefix pagestore_compute_, and includes the labels."""
        lines = fetch_url(f"{self.http_url}/metrics").splitlines()
        return float(dict(line.rsplit(" ", 1) for line in lines)[f"pagestore_compute_{name}"])

    @contextlib.contextmanager
    def open_session(self, database: str = "postgres") -> Iterator[Session]:
        with act_as_server_user():
            session = Session(f"{self.conninfo} dbname={database}")
        with contextlib.closing(session.connection):
            yield session

    def run_sql(self, *statements: str, database: str = "postgres") -> Rows:
        """Runs the statements in one new session, and returns the rows of the last."""
        with self.open_session(database) as session:
            return session.run_sql(*statements)

    def run_client(self, program: str, *arguments: object) -> str:
        options = [f"--host={self.directory}", "--port=5432", "--username=postgres"]
        return postgres.run_program(program, *options, *arguments)[0]

    def check_relations(self, *options: str) -> None:
        self.run_client(
            "pg_amcheck", "--install-missing", "--heapallindexed", "--parent-check", *options
        )

    def drop_kernel_cache(self, paths: list[Path] | None = None, offset: int = 0) -> None:
        """Writes back and drops files from offset on, by default those of all user relations."""
        for path in paths or self.mount_point.glob("base/*/1[6-9][0-9][0-9][0-9]*"):
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                os.fsync(file.fileno())
                os.posix_fadvise(file.fileno(), offset, 0, os.POSIX_FADV_DONTNEED)
