"""Restores a database, and compares the result with stock recovery."""

import re
from itertools import zip_longest
from pathlib import Path
from typing import Any

from tests.oracle.database import OracleDatabase
from tests.support import postgres
from tests.support.postgres import PostgresServer

SLRU_DIRECTORIES = ("pg_xact", "pg_multixact/offsets", "pg_multixact/members", "pg_commit_ts")
MULTIXACT_OFFSETS_PER_SEGMENT = 32 * 2048
# The lines of pg_controldata that a restore and stock recovery share.
SHARED_CONTROL_FIELDS = re.compile(
    r"identifier|cluster state|NextOID|NextMulti|oldestXID|oldestMulti|oldestCommitTsXid|setting"
    r"|checksum|signedness|nonce|full_page_writes|checkpoint's TimeLineID|Backup|Minimum recovery"
)


def restore(database: OracleDatabase, target_option: str, output_directory: Path) -> Any:
    """Returns the command's JSON result, and gives the directory to the server's user."""
    result = database.run_json_command(
        "restore", target_option, f"--output-directory={output_directory}"
    )
    postgres.grant_to_server_user(output_directory)
    return result


def restore_to_lsn(database: OracleDatabase, lsn: int, output_directory: Path) -> PostgresServer:
    """Returns a server that is not started."""
    restore(database, f"--lsn={postgres.format_lsn(lsn)}", output_directory)
    return PostgresServer(output_directory)


def read_control_fields(data_directory: Path) -> dict[str, str]:
    lines = postgres.run_program("pg_controldata", data_directory)[0].splitlines()
    return {name: value.strip() for name, _, value in (line.partition(":") for line in lines)}


def mask_next_multixact_offset(data_directory: Path, files: dict[Path, bytes]) -> None:
    """Zeroes the offset of the next multixact, which recovery stores only since 15.16."""
    next_id = int(read_control_fields(data_directory)["Latest checkpoint's NextMultiXactId"])
    segment_number, index = divmod(max(next_id, 1), MULTIXACT_OFFSETS_PER_SEGMENT)
    path = data_directory / f"pg_multixact/offsets/{segment_number:04X}"
    content = files.get(path, b"")
    files[path] = content[: 4 * index] + bytes(4) + content[4 * index + 4 :]


def read_state_files(data_directory: Path) -> dict[str, bytes]:
    """Omits the zeros at the end of an SLRU segment, and segments that have nothing else."""
    files = {
        path: path.read_bytes()
        for name in SLRU_DIRECTORIES
        for path in (data_directory / name).iterdir()
    }
    if postgres.precedes_release("15.16", "16.12", "17.8", "18.2"):
        mask_next_multixact_offset(data_directory, files)
    files = {path: content.rstrip(b"\0") for path, content in files.items()}
    for pattern in ("**/pg_filenode.map", "**/PG_VERSION", "pg_twophase/*"):
        files |= {path: path.read_bytes() for path in data_directory.glob(pattern)}
    return {str(path.relative_to(data_directory)): data for path, data in files.items() if data}


def list_state_differences(expected_directory: Path, actual_directory: Path) -> list[str]:
    """Returns the state files and control fields that differ between two stopped servers."""
    directories = (expected_directory, actual_directory)
    expected_files, files = map(read_state_files, directories)
    expected_fields, fields = map(read_control_fields, directories)
    paths = sorted(expected_files | files)
    return [path for path in paths if files.get(path) != expected_files.get(path)] + [
        f"{name}: {fields[name]}, expected {value}"
        for name, value in expected_fields.items()
        if SHARED_CONTROL_FIELDS.search(name) and fields[name] != value
    ]


def dump_server(server: PostgresServer) -> list[str]:
    """Returns the output of pg_dumpall, the prepared transactions and the origins' progress."""
    dump = postgres.run_program("pg_dumpall", "--dbname", server.conninfo)[0]
    dump += server.run_sql(
        """SELECT * FROM pg_prepared_xacts ORDER BY gid;
        SELECT external_id, remote_lsn FROM pg_replication_origin_status ORDER BY 1"""
    )
    # These lines have a random key.
    return [line for line in dump.splitlines() if not re.match(r"\\(un)?restrict ", line)]


def check_integrity(server: PostgresServer) -> None:
    options = ["--all", "--install-missing", "--heapallindexed", "--username=postgres"]
    postgres.run_program("pg_amcheck", *options, f"--host={server.socket_directory}")
    assert not re.search("WARNING|ERROR|FATAL|PANIC", server.read_log()), server.read_log()


def compare_with_recovery(database: OracleDatabase, lsn: int, server: PostgresServer) -> None:
    """Asserts that server, which is restored to lsn, equals stock recovery; leaves it running."""
    recording = database.recording
    expected_directory = server.data_directory.with_name(server.data_directory.name + "_expected")
    postgres.recover_to_lsn(
        recording.backup_directory, recording.wal_directory, lsn, expected_directory
    )
    differences = list_state_differences(expected_directory, server.data_directory)
    assert not differences, differences
    if read_control_fields(server.data_directory)["Data page checksum version"] != "0":
        postgres.run_program("pg_checksums", "--check", server.data_directory)
    server.start()
    assert "redo starts" not in server.read_log()
    with PostgresServer(expected_directory) as expected_server:
        expected_server.start()
        expected_dump = dump_server(expected_server)
    pairs = zip_longest(dump_server(server), expected_dump)
    differences = [f"{line}, expected {expected}" for line, expected in pairs if line != expected]
    assert not differences, differences[:10]
    check_integrity(server)
