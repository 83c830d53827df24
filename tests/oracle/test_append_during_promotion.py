"""`wal append` of a pg_wal whose server is promoted meanwhile."""

import contextlib
import signal

import pytest

from tests.oracle.sources import DATABASE_NAME, insert_note, promote_server, wait_for_replay

# More than the command reads ahead of its acknowledged appends.
FILLER = (
    "SELECT count(pg_logical_emit_message(true, 'test', repeat('x', 100000))) "
    "FROM generate_series(1, 600)"
)


def count_read_bytes(process):
    assert process.poll() is None, process.communicate()
    with open(f"/proc/{process.pid}/io") as file:
        return int(file.readline().split()[1])


@contextlib.contextmanager
def start_paused_append(sources, *options):
    """The command has listed the directory, and has read its first segments but not its last."""
    command = sources.cluster.start_command("wal", "append", DATABASE_NAME, *options)
    while count_read_bytes(command) < 2 << 20:
        pass
    command.send_signal(signal.SIGSTOP)
    try:
        yield command
    finally:
        command.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("has_until_lsn", [False, True])
def test_append_during_a_promotion_omits_no_commit_silently(sources, has_until_lsn):
    primary = sources.start_primary({"wal_keep_size": "200MB"})
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    standby = sources.start_standby(backup_directory, primary, sources.archive_settings)
    primary.run_sql(FILLER)
    lsn = insert_note(primary, "last")
    wait_for_replay(standby, lsn)
    options = [f"--wal-directory={standby.wal_directory}"]
    options += [f"--until-lsn={lsn}"] if has_until_lsn else []
    with start_paused_append(sources, *options) as command:
        promote_server(standby)
    error_text = command.communicate(timeout=120)[1]
    if has_until_lsn:
        assert command.returncode == 0, error_text
    else:
        assert command.returncode == 1 and "--until-lsn" in error_text
        sources.append_wal(standby.wal_directory)
    assert sources.query_restore() == "last"
