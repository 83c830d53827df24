"""Primaries, standbys and recovered servers, as sources of the database "shop"."""

import contextlib
import itertools
import select
import socket
import subprocess
import threading
from collections.abc import Sequence
from pathlib import Path

from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer, Settings, get_import_options, parse_lsn

DATABASE_NAME = "shop"
NOTES_QUERY = "SELECT string_agg(note, ',' ORDER BY note) FROM event"


def get_flush_lsn(server: PostgresServer) -> str:
    return server.run_sql("SELECT pg_current_wal_flush_lsn()")


def insert_note(server: PostgresServer, note: str) -> str:
    """Returns the LSN after the commit."""
    server.run_sql(f"INSERT INTO event VALUES ('{note}')")
    return get_flush_lsn(server)


def wait_for_result(server: PostgresServer, query: str, expected_result: str) -> None:
    wait_until(lambda: server.run_sql(query) == expected_result, f"{query} is {expected_result}")


def wait_for_replay(standby: PostgresServer, lsn: str) -> None:
    wait_for_result(standby, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'", "t")


def promote_server(standby: PostgresServer) -> None:
    assert standby.run_sql(f"SELECT pg_promote(true, {postgres.TIMEOUT_SECONDS})") == "t"


def archive_current_segment(server: PostgresServer) -> None:
    name = server.run_sql("SELECT pg_walfile_name(pg_switch_wal())")
    wait_until((server.wal_directory / f"archive_status/{name}.done").exists, f"{name} is archived")


def make_recovery_target(lsn: str) -> Settings:
    return {"recovery_target_lsn": lsn, "recovery_target_inclusive": "off"}


def read_failure(command: subprocess.Popen[str]) -> str:
    errors = command.communicate(timeout=120)[1]
    assert command.returncode == 1, errors
    return errors


class PausingProxy:
    """Forwards connections. One that has received pause_byte_count bytes waits for may_resume."""

    def __init__(self, server: PostgresServer, directory: Path, pause_byte_count: int) -> None:
        self.conninfo = f"host={directory} user=postgres"
        self.has_paused = threading.Event()
        self.may_resume = threading.Event()
        self._is_closed = threading.Event()
        self._server_path = str(server.socket_directory / ".s.PGSQL.5432")
        self._pause_byte_count = pause_byte_count
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(str(directory / ".s.PGSQL.5432"))
        self._listener.listen()
        postgres.grant_to_server_user(directory)
        self._threads = [threading.Thread(target=self._accept_connections)]
        self._threads[0].start()

    def close(self) -> None:
        self._is_closed.set()
        self.may_resume.set()
        for thread in self._threads:
            thread.join()
        self._listener.close()

    def _accept_connections(self) -> None:
        while not self._is_closed.is_set():
            if select.select([self._listener], [], [], 0.1)[0]:
                client = self._listener.accept()[0]
                self._threads.append(threading.Thread(target=self._forward_bytes, args=[client]))
                self._threads[-1].start()

    def _forward_bytes(self, client: socket.socket) -> None:
        byte_count = 0
        with client, socket.socket(socket.AF_UNIX) as server, contextlib.suppress(OSError):
            client.settimeout(120)
            server.connect(self._server_path)
            while not self._is_closed.is_set():
                for sender in select.select([client, server], [], [], 0.1)[0]:
                    if not (data := sender.recv(65536)):
                        return
                    (server if sender is client else client).sendall(data)
                    byte_count += len(data)
                if byte_count >= self._pause_byte_count:
                    self.has_paused.set()
                    self.may_resume.wait()


class Sources:
    """Everything that it starts ends with stack. Each primary has the table event (note text)."""

    def __init__(self, cluster: Cluster, directory: Path, stack: contextlib.ExitStack) -> None:
        self.cluster = cluster
        self._directory = directory
        self._stack = stack
        self._indexes = itertools.count()
        archive = self.archive_directory = self.create_directory()
        self.archive_settings: Settings = {
            "archive_mode": "on",
            "archive_command": f"cp %p {archive}/tmp.%f && mv {archive}/tmp.%f {archive}/%f",
        }
        self.restore_settings: Settings = {"restore_command": f"cp {archive}/%f %p"}

    def make_path(self) -> Path:
        return self._directory / f"source_{next(self._indexes)}"

    def create_directory(self) -> Path:
        path = self.make_path()
        path.mkdir()
        postgres.grant_to_server_user(path)
        return path

    def start_primary(self, settings: Settings | None = None) -> PostgresServer:
        settings = {"wal_retrieve_retry_interval": "100ms", **(settings or {})}
        server = PostgresServer.initialize(self.make_path(), settings, ["--wal-segsize=1"])
        self._stack.enter_context(server).start()
        server.run_sql("CREATE TABLE event (note text)")
        return server

    def take_backup(self, server: PostgresServer, *options: str) -> Path:
        return server.take_base_backup(self.make_path(), "--wal-method=fetch", *options)

    def start_copy(
        self, directory: Path, signal_name: str = "", settings: Settings | None = None
    ) -> PostgresServer:
        server = PostgresServer.copy_from(directory, self.make_path())
        if signal_name:
            (server.data_directory / signal_name).touch()
        server.add_settings(settings or {})
        self._stack.enter_context(server).start(ready_message="ready to accept")
        return server

    def start_standby(
        self, backup_directory: Path, primary: PostgresServer, settings: Settings | None = None
    ) -> PostgresServer:
        settings = {"primary_conninfo": primary.conninfo, **(settings or {})}
        return self.start_copy(backup_directory, "standby.signal", settings)

    def recover_from_archive(self, backup_directory: Path, lsn: str) -> PostgresServer:
        settings = {**self.restore_settings, **make_recovery_target(lsn)}
        settings["recovery_target_action"] = "promote"
        server = self.start_copy(backup_directory, "recovery.signal", settings)
        wait_for_result(server, "SELECT pg_is_in_recovery()", "f")
        return server

    def start_program(self, name: str, *arguments: object) -> subprocess.Popen[str]:
        process = self._stack.enter_context(postgres.start_program(name, *arguments))
        self._stack.callback(process.kill)
        return process

    def start_sql(self, server: PostgresServer, sql: str) -> subprocess.Popen[str]:
        return self.start_program("psql", *server.get_psql_arguments(), "-c", sql)

    def start_synchronous_commit(self, server: PostgresServer) -> subprocess.Popen[str]:
        """Returns once the insertion of the note "synchronous" waits for a standby."""
        commit = self.start_sql(server, "INSERT INTO event VALUES ('synchronous')")
        query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
        wait_for_result(server, query, "1")
        return commit

    def start_proxy(self, server: PostgresServer, pause_byte_count: int = 16384) -> PausingProxy:
        proxy = PausingProxy(server, self.create_directory(), pause_byte_count)
        self._stack.callback(proxy.close)
        return proxy

    def run_command(
        self, command: str, *options: object, check: bool = True
    ) -> subprocess.CompletedProcess[bytes]:
        return self.cluster.run(*command.split(), DATABASE_NAME, *options, check=check)

    def read_refusal(self, command: str, *options: object) -> str:
        result = self.run_command(command, *options, check=False)
        assert result.returncode == 1, result.stderr
        return result.stderr.decode()

    def import_backup(self, backup_directory: Path) -> None:
        self.run_command("database create", "--shards=2", *get_import_options(backup_directory))

    def import_server(self, server: PostgresServer) -> None:
        self.run_command("database create", "--shards=2", f"--source={server.conninfo}")

    def start_import(self, conninfo: str) -> subprocess.Popen[str]:
        options = ["--shards=2", f"--source={conninfo}"]
        return self.cluster.start_command("database", "create", DATABASE_NAME, *options)

    def append_wal(self, wal_directory: Path, *options: str) -> None:
        self.run_command("wal append", *postgres.get_wal_options(wal_directory, *options))

    def start_follower(self, server: PostgresServer, *options: str) -> subprocess.Popen[str]:
        arguments: Sequence[str] = [DATABASE_NAME, f"--source={server.conninfo}", *options]
        return self.cluster.start_command("wal", "follow", *arguments)

    def get_commit_lsn(self) -> str:
        return str(self.cluster.show_database(DATABASE_NAME)["commit_lsn"])

    def wait_for_log(self, follower: subprocess.Popen[str], lsn: str) -> None:
        def has_reached_lsn() -> bool:
            assert follower.poll() is None, follower.communicate()
            return parse_lsn(self.get_commit_lsn()) >= parse_lsn(lsn)

        wait_until(has_reached_lsn, f"the log reaches lsn={lsn}")

    def restore_database(self, lsn: str = "") -> Path:
        directory = self.make_path()
        lsn = lsn or self.get_commit_lsn()
        self.run_command("restore", f"--lsn={lsn}", f"--output-directory={directory}")
        postgres.grant_to_server_user(directory)
        return directory

    def query_restore(
        self, query: str = NOTES_QUERY, lsn: str = "", confirms_rules: bool = False
    ) -> str:
        directory = self.restore_database(lsn)
        if confirms_rules:
            (directory / "pg_hba.unconfirmed.conf").rename(directory / "pg_hba.conf")
        with PostgresServer(directory) as server:
            server.start()
            return server.run_sql(query)
