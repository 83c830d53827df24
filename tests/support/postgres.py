"""Stock PostgreSQL servers on Unix sockets, base backups, and recovery to an LSN."""

import functools
import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import warnings
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from tests.support.cluster import REPOSITORY_DIRECTORY, wait_until

# By major version, as scripts/install-dependencies.sh installs them.
BIN_DIRECTORIES = {
    15: Path("/usr/lib/postgresql/15/bin"),
    **{major: REPOSITORY_DIRECTORY / f".tools/postgresql-{major}/bin" for major in (16, 17, 18)},
}
# The tests in tests/versions replace it.
BIN_DIRECTORY = Path(os.environ.get("PAGESTORE_POSTGRES_BIN", BIN_DIRECTORIES[15])).absolute()
TIMEOUT_SECONDS = 900
# PostgreSQL refuses to run as root.
SERVER_USER = "postgres" if os.geteuid() == 0 else None

Settings = Mapping[str, object]

DEFAULT_SETTINGS: Settings = {
    "allow_in_place_tablespaces": "on",
    "autovacuum": "off",
    # A buffer that the background writer has pinned would make VACUUM skip its page.
    "bgwriter_lru_maxpages": 0,
    "dynamic_shared_memory_type": "mmap",
    "fsync": "off",
    "listen_addresses": "",
    "max_locks_per_transaction": 1024,
    "max_prepared_transactions": 16,
    "max_wal_size": "100GB",
    "shared_buffers": "64MB",
    "wal_init_zero": "off",
    # pg_wal keeps every segment, so that it serves as the archive.
    "wal_keep_size": "100GB",
}

# No process may read a relation after the promotion, because reads set hint bits. The promotion is
# what writes the dirty buffers.
RECOVERY_SETTINGS: Settings = {
    "autovacuum": "off",
    "hot_standby": "off",
    "max_logical_replication_workers": 0,
    "recovery_target_action": "promote",
    "recovery_target_inclusive": "off",
    "shared_buffers": "256MB",
}


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def grant_to_server_user(path: Path) -> None:
    if SERVER_USER:
        subprocess.run(["chown", "-R", f"{SERVER_USER}:", path], check=True)


@contextmanager
def create_scratch_directory() -> Iterator[Path]:
    """Unlike pytest's tmp_path, the server's user can write it, and a socket path in it fits."""
    with tempfile.TemporaryDirectory(prefix="pagestore-") as name:
        grant_to_server_user(Path(name))
        yield Path(name)


def start_program(name: str, *arguments: object, **options: Any) -> "subprocess.Popen[str]":
    """Starts a PostgreSQL program as the server's user, without the caller's PG* variables."""
    return subprocess.Popen(
        [BIN_DIRECTORY / name, *map(str, arguments)],
        user=SERVER_USER,
        group=SERVER_USER,
        cwd="/",
        env={"PATH": os.defpath, "LC_ALL": "C"},
        text=True,
        **options,
    )


def run_program(name: str, *arguments: object, input_text: str = "") -> tuple[str, str]:
    """Returns the standard output and the standard error of a successful run."""
    pipe = subprocess.PIPE
    with start_program(name, *arguments, stdin=pipe, stdout=pipe, stderr=pipe) as process:
        try:
            output, errors = process.communicate(input_text, TIMEOUT_SECONDS)
        finally:
            process.kill()
    if process.returncode != 0:
        raise RuntimeError(f"{name} exited with status {process.returncode}: {errors[-2000:]}")
    return output, errors


@functools.cache
def read_version(bin_directory: Path) -> tuple[int, int]:
    """Returns the major and the minor version."""
    output = subprocess.check_output([bin_directory / "postgres", "--version"], text=True)
    major, minor = re.findall(r" (\d+)\.(\d+)", output)[0]
    return int(major), int(minor)


def get_major_version() -> int:
    return read_version(BIN_DIRECTORY)[0]


def precedes_release(*releases: str) -> bool:
    """Returns whether the server is an older minor version of one of releases, such as "15.2"."""
    major, minor = read_version(BIN_DIRECTORY)
    versions = [release.split(".") for release in releases]
    return any(major == int(version[0]) and minor < int(version[1]) for version in versions)


def choose_wal_compression(method: str) -> str:
    """Returns method, or pglz with a warning if the server was built without that library."""
    if method not in ("lz4", "zstd"):
        return method
    if f"lib{method}.so".encode() in (BIN_DIRECTORY / "postgres").read_bytes():
        return method
    warnings.warn(f"{BIN_DIRECTORY} lacks wal_compression={method}; using pglz", stacklevel=1)
    return "pglz"


class PostgresServer:
    """A server process on an existing data directory. Leaving the context ends the process."""

    def __init__(self, data_directory: Path) -> None:
        self.data_directory = data_directory
        self.wal_directory = data_directory / "pg_wal"
        self.log_path = data_directory.with_suffix(".log")
        self.socket_directory = data_directory.with_suffix(".socket")
        self.socket_directory.mkdir(exist_ok=True)
        grant_to_server_user(self.socket_directory)
        self.conninfo = f"host={self.socket_directory} user=postgres"
        self._process: subprocess.Popen[str] | None = None

    @classmethod
    def initialize(
        cls, data_directory: Path, settings: Settings, initdb_options: Sequence[str] = ()
    ) -> "PostgresServer":
        common_options = ["--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8"]
        if get_major_version() >= 18:  # A later --data-checksums overrides it.
            common_options.append("--no-data-checksums")
        run_program("initdb", *common_options, *initdb_options, data_directory)
        server = cls(data_directory)
        compression = choose_wal_compression(str(settings.get("wal_compression", "off")))
        server.add_settings({**DEFAULT_SETTINGS, **settings, "wal_compression": compression})
        return server

    @classmethod
    def copy_from(cls, source_directory: Path, data_directory: Path) -> "PostgresServer":
        """Linked tablespaces become in-place tablespaces, so the copy shares no file."""
        subprocess.run(["cp", "-RL", source_directory, data_directory], check=True)
        data_directory.chmod(0o700)
        grant_to_server_user(data_directory)
        return cls(data_directory)

    def prepare_promotion(self, wal_directory: Path) -> None:
        """Makes this copy of a base backup replay all of wal_directory and start a new timeline."""
        shutil.copytree(wal_directory, self.wal_directory, dirs_exist_ok=True)
        self.add_settings({"hot_standby": "off", "restore_command": "false"})
        (self.data_directory / "recovery.signal").touch()
        grant_to_server_user(self.data_directory)

    def __enter__(self) -> "PostgresServer":
        return self

    def __exit__(self, *_: object) -> None:
        self.crash()

    def add_settings(self, settings: Settings) -> None:
        with (self.data_directory / "postgresql.conf").open("a") as file:
            file.writelines(f"{name} = '{value}'\n" for name, value in settings.items())

    def start(self, *options: str, ready_message: str = "ready to accept connections") -> None:
        assert self._process is None
        with self.log_path.open("w") as log_file:
            arguments = ["-D", self.data_directory, "-k", self.socket_directory, *options]
            process = self._process = start_program("postgres", *arguments, stderr=log_file)

        def is_ready() -> bool:
            if process.poll() is not None:
                raise RuntimeError(f"postgres exited:\n{self.read_log()[-3000:]}")
            return ready_message in self.read_log()

        wait_until(is_ready, f"the server in {self.data_directory} is ready", TIMEOUT_SECONDS)

    def read_log(self) -> str:
        return self.log_path.read_text(errors="replace")

    def stop(self, signal_number: int = signal.SIGINT) -> None:
        if self._process is not None:
            self._process.send_signal(signal_number)
            self._process.wait(TIMEOUT_SECONDS)
            self._process = None

    def crash(self) -> None:
        """Ends every server process without writing buffers or a checkpoint."""
        self.stop(signal.SIGQUIT)

    def get_psql_arguments(self, database: str = "postgres") -> list[str]:
        return ["-XAtq", f"--dbname={self.conninfo} dbname={database}"]

    def run_sql(self, script: str, database: str = "postgres") -> str:
        """Runs a psql script in one session, stops at the first error, and returns the output."""
        arguments = [*self.get_psql_arguments(database), "--set=ON_ERROR_STOP=1"]
        return run_program("psql", *arguments, input_text=script)[0].strip()

    def run_pgbench(self, *arguments: object) -> None:
        run_program("pgbench", *arguments, f"{self.conninfo} dbname=postgres")

    def mark_lsn(self) -> int:
        """Returns the current record boundary, after flushing a record beyond it.

        Recovery needs that record in order to stop.
        """
        script = "SELECT pg_current_wal_insert_lsn();\nSELECT pg_logical_emit_message(true, '', '')"
        return parse_lsn(self.run_sql(f"SET synchronous_commit = local;\n{script}").split()[0])

    def get_wal_end_lsn(self) -> str:
        return self.run_sql(
            "SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() "
            "ELSE pg_current_wal_flush_lsn() END"
        )

    def get_move_in_option(self) -> str:
        """Returns the option of the first compute that replaces this server."""
        return f"--source-directory={self.data_directory}"

    def get_wal_options(self) -> list[str]:
        return get_wal_options(self.wal_directory)

    def take_base_backup(self, backup_directory: Path, *options: str) -> Path:
        common_options = ["--checkpoint=fast", "--no-sync", "--wal-method=none"]
        run_program(
            "pg_basebackup", "-d", self.conninfo, "-D", backup_directory, *common_options, *options
        )
        return backup_directory


def get_import_options(backup_directory: Path) -> list[str]:
    """Returns the options of `database create`, which state the completeness if necessary."""
    has_manifest = (backup_directory / "backup_manifest").exists()
    return [
        f"--from-base-backup={backup_directory}",
        *([] if has_manifest else ["--assume-complete"]),
    ]


def get_wal_options(wal_directory: Path, *options: str) -> list[str]:
    """Returns the options of `wal append`, with the end unless the input proves it."""
    data_directory = wal_directory.parent
    arguments = [f"--wal-directory={wal_directory}", *options]
    if any(option.startswith(("--until-lsn", "--complete-segments")) for option in options):
        return arguments
    if (data_directory / "backup_label").exists():
        has_manifest = (data_directory / "backup_manifest").exists()
        return arguments if has_manifest else [*arguments, "--complete-segments"]
    if not (data_directory / "postmaster.opts").exists():
        return arguments
    if (data_directory / "postmaster.pid").exists():
        return [*arguments, f"--until-lsn={PostgresServer(data_directory).get_wal_end_lsn()}"]
    if "in production" in run_program("pg_controldata", data_directory)[0]:
        return [*arguments, f"--until-lsn={format_lsn(find_crashed_wal_end(data_directory))}"]
    return arguments


def find_crashed_wal_end(data_directory: Path) -> int:
    """Returns the end of the last record that pg_waldump finds in the WAL of a crashed primary."""
    fields = dict(re.findall(r"(.+?): +(.*)", run_program("pg_controldata", data_directory)[0]))
    timeline = max(
        int(fields["Latest checkpoint's TimeLineID"]),
        int(fields["Min recovery ending loc's timeline"]),
    )
    start_lsn = max(
        parse_lsn(fields["Latest checkpoint location"]),
        parse_lsn(fields["Minimum recovery ending location"]),
    )
    segment_size, page_size = int(fields["Bytes per WAL segment"]), 8192
    first_name = f"{timeline:08X}{start_lsn >> 32:08X}{start_lsn % 2**32 // segment_size:08X}"
    last_path = max(data_directory.glob(f"pg_wal/{timeline:08X}" + "[0-9A-F]" * 16))
    options = [f"--path={last_path.parent}", f"--start={format_lsn(start_lsn)}"]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with start_program("pg_waldump", *options, first_name, last_path.name, **pipes) as process:
        records = re.findall(r"(\d+), tx: +\d+, lsn: (\S+),", process.communicate()[0])
    missing_size, lsn = int(records[-1][0]), parse_lsn(records[-1][1])
    alignment = segment_size if missing_size == 24 else 8  # Only a segment switch has that size.
    while missing_size > (page_remainder := page_size - lsn % page_size):
        missing_size -= page_remainder
        lsn += page_remainder
        lsn += 24 if lsn % segment_size else 40
    return lsn + missing_size + -(lsn + missing_size) % alignment


def read_backup_end_lsn(backup_directory: Path) -> int:
    manifest = (backup_directory / "backup_manifest").read_text()
    return max(map(parse_lsn, re.findall(r'"End-LSN": "(\S+)"', manifest)))


def find_record(wal_directory: Path, lsn: int, *filter_options: str) -> tuple[int, str]:
    """Returns the start LSN and pg_waldump's line for the first record at or after lsn.

    Raises RuntimeError if lsn is in the padding after a segment switch.
    """
    # Unless it is given file names, pg_waldump may take its settings from a preallocated segment.
    names_by_lsn = {}
    for path in sorted(wal_directory.glob("[0-9A-F]" * 24)):  # The newest timeline is last.
        with path.open("rb") as file:
            names_by_lsn[int.from_bytes(file.read(16)[8:], "little")] = path.name
    first_name = names_by_lsn[max(start for start in names_by_lsn if start <= lsn)]
    last_name = max(name for name in names_by_lsn.values() if name[:8] == first_name[:8])
    options = [f"--path={wal_directory}", f"--start={format_lsn(lsn)}", "--limit=1"]
    line = run_program("pg_waldump", *options, *filter_options, first_name, last_name)[0]
    return parse_lsn(re.findall(r" lsn: (\S+),", line)[0]), line


def compute_crc32c(data: bytes | bytearray) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def set_control_field(data_directory: Path, offset: int, value: int) -> None:
    """Replaces a 32-bit field of pg_control, and updates the file's CRC."""
    crc_offset = 292 if get_major_version() >= 18 else 288
    path = data_directory / "global/pg_control"
    content = bytearray(path.read_bytes())
    struct.pack_into("<I", content, offset, value)
    struct.pack_into("<I", content, crc_offset, compute_crc32c(content[:crc_offset]))
    path.write_bytes(content)


def reset_unlogged_sequences(data_directory: Path) -> None:
    """Copies each sequence's init fork to its main fork, as recovery does since 15.19 and 18.5.

    Older releases copy the init fork's file before redo has written its buffer, which leaves zeros
    or an old state in the main fork.
    """
    sequence_special_space = struct.pack("<Q", 0x1717)
    for pattern in ("base/*/*_init", "pg_tblspc/*/*/*/*_init"):
        for path in data_directory.glob(pattern):
            if path.read_bytes().endswith(sequence_special_space):
                shutil.copyfile(path, path.with_name(path.name.removesuffix("_init")))


def recover_to_lsn(
    backup_directory: Path,
    wal_directory: Path,
    lsn: int,
    output_directory: Path,
    disables_hint_logging: bool = False,
) -> None:
    """Leaves in output_directory what stock recovery makes of the records that start below lsn.

    A complete record must start at or after lsn. Recovery always runs in one step, because a
    resumed recovery computes free space map values from newer heap pages.
    """
    with PostgresServer.copy_from(backup_directory, output_directory) as server:
        server.add_settings(
            {
                **RECOVERY_SETTINGS,
                "recovery_target_lsn": format_lsn(lsn),
                "restore_command": f"cp {wal_directory}/%f %p 2>/dev/null",
            }
        )
        if disables_hint_logging:
            server.add_settings({"wal_log_hints": "off"})
            checksum_version_offset = 252
            set_control_field(output_directory, checksum_version_offset, 0)
        (output_directory / "standby.signal").unlink(missing_ok=True)
        (output_directory / "recovery.signal").touch()
        server.start()
        server.stop()
        log = server.read_log()
    if "recovery stopping before WAL location" not in log or "system is shut down" not in log:
        raise RuntimeError(f"recovery to lsn={format_lsn(lsn)} failed:\n{log[-3000:]}")
    if precedes_release("15.19", "16.15", "17.11", "18.5"):
        reset_unlogged_sequences(output_directory)
