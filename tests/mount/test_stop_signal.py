"""SIGTERM does not remove the data directory of a running server."""

import os
import signal
import subprocess

import pytest

from tests.mount.test_mount import DIGEST_TABLES, mount, source
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, start_program

__all__ = ["mount", "source"]


def has_exited(mount):
    return os.waitid(os.P_PID, mount.get_pid(), os.WEXITED | os.WNOHANG | os.WNOWAIT)


def request_unmount(mount):
    os.kill(mount.get_pid(), signal.SIGTERM)
    wait_until(
        lambda: has_exited(mount) or "unmount_deferred" in mount.log_path.read_text(),
        "the command has noticed the signal",
    )


@pytest.mark.parametrize("is_local", [False, True])
def test_unmount_waits_for_the_shutdown_of_the_server(source, mount, is_local):
    if is_local:
        mount.start("--copy")
        mount.wait_for_copy()
        mount.stop()
    mount.start()
    with PostgresServer(mount.mount_point) as clone:
        clone.start()
        request_unmount(mount)
        assert not has_exited(mount)
        assert clone.run_sql(DIGEST_TABLES) == source.server.run_sql(DIGEST_TABLES)
        clone.stop()
        assert "database system is shut down" in clone.read_log()
    wait_until(lambda: has_exited(mount), "the command exits")
    mount.stop()  # Checks the exit status.


def test_unmount_waits_for_a_server_in_single_user_mode(mount):
    mount.start()
    arguments = ["--single", "-D", mount.mount_point, "postgres"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with start_program("postgres", *arguments, **pipes) as server:
        assert any("stand-alone backend" in line for line in server.stdout)
        request_unmount(mount)
        assert not has_exited(mount)
        server.communicate("CREATE TABLE item ()\n")
    assert server.returncode == 0
    wait_until(lambda: has_exited(mount), "the command exits")
    mount.stop()


def test_pid_file_of_another_process_does_not_defer_the_unmount(mount):
    mount.start()
    (mount.mount_point / "postmaster.pid").write_text(f"{os.getpid()}\n")
    mount.stop()
