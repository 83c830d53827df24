"""The abandoned attempt of a command has no effect when it arrives after a later command."""

import contextlib
import select
import socket
import socketserver
import struct
import threading

import pytest

from tests.support.cluster import wait_until

# CreateDatabase, LeaseLsn, ChangeServer, MigrateShard, SetRetention and ReleaseLease.
CHANGE_TYPES = (50, 54, 74, 75, 81, 82)
ORDERED_TYPE_OFFSET = 1000


def can_change_state(frame):
    """An ordered request that ends with number=0 only asks for a sequence."""
    (frame_type,) = struct.unpack_from("<H", frame, 2)
    return frame_type in CHANGE_TYPES or (
        frame_type - ORDERED_TYPE_OFFSET in CHANGE_TYPES and frame[-1] != 0
    )


def receive_frame(connection):
    """Returns no bytes after the last frame."""
    header = connection.recv(32, socket.MSG_WAITALL)
    byte_count = int.from_bytes(header[4:8], "little")
    return header + (connection.recv(byte_count, socket.MSG_WAITALL) if byte_count else b"")


class DelayingHandler(socketserver.BaseRequestHandler):
    def handle(self):
        client, proxy = self.request, self.server
        with socket.create_connection(proxy.target) as server, contextlib.suppress(OSError):
            while True:
                for sender in select.select([client, server], [], [])[0]:
                    if not (content := receive_frame(sender)):
                        return
                    if sender is client and can_change_state(content) and proxy.hold_frame(content):
                        return
                    (server if sender is client else client).sendall(content)


class DelayingProxy(socketserver.ThreadingTCPServer):
    """Holds the first attempt of a change, or all of them, and closes its connection."""

    daemon_threads = True

    def __init__(self, address, forwards_retries):
        super().__init__(("127.0.0.1", 0), DelayingHandler)
        host, _, port = address.rpartition(":")
        self.target = (host, int(port))
        self.held_frame = None
        self._forwards_retries = forwards_retries

    def hold_frame(self, frame):
        if self.held_frame:
            return not self._forwards_retries
        self.held_frame = frame
        return True

    def deliver_frame(self):
        with socket.create_connection(self.target, 60) as server:
            server.sendall(self.held_frame)
            assert server.recv(65536)


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster("--controllers=1", "--shard-servers=2", "--workers=1", "--plaintext")
    cluster.run("database", "create", "db", "--shards=1")
    return cluster


def run_with_held_attempt(cluster, *arguments, is_completed=True):
    """Returns a function that delivers the attempt. Without is_completed the command is killed."""
    with DelayingProxy(cluster.get_node("controller-1").address, is_completed) as proxy:
        threading.Thread(target=proxy.serve_forever).start()
        directory = cluster.environment.pop("PAGESTORE_CLUSTER")
        try:
            option = f"--controller=127.0.0.1:{proxy.server_address[1]}"
            process = cluster.start_command(*arguments, option)
            wait_until(lambda: proxy.held_frame, "the command has sent its change")
            if is_completed:
                assert process.wait(60) == 0, process.stderr.read()
            process.kill()
        finally:
            cluster.environment["PAGESTORE_CLUSTER"] = directory
            proxy.shutdown()
    return proxy.deliver_frame


@pytest.mark.parametrize("restarts_controller", [False, True])
def test_late_set_retention_keeps_later_window(cluster, restarts_controller):
    command = ["database", "set-retention", "db"]
    deliver_attempt = run_with_held_attempt(cluster, *command, "--retention=0")
    cluster.run(*command, "--retention=86400")
    if restarts_controller:
        cluster.restart_node("controller-1")
        for name in ("a", "b", "c"):  # The new term issues the attempt's number again.
            cluster.run("database", "create", name, "--shards=1")
    deliver_attempt()
    assert cluster.run_json("database", "retention", "db")["retention_seconds"] == 86400


@pytest.mark.parametrize("is_completed", [True, False])
def test_late_release_keeps_later_lease(cluster, load_database, is_completed):
    cluster.run("database", "delete", "db")
    lsn_option = f"--lsn={load_database(cluster)}"
    cluster.run("database", "lease", "db", lsn_option, "--duration=86400")
    deliver_attempt = run_with_held_attempt(
        cluster, "database", "release-lease", "db", lsn_option, is_completed=is_completed
    )
    cluster.run("database", "lease", "db", lsn_option, "--duration=86400")
    deliver_attempt()
    assert cluster.run_json("database", "retention", "db")["leases"]


def has_draining_node(cluster):
    return any(node["is_draining"] for node in cluster.run_json("node", "list")["nodes"])


def test_late_drain_keeps_later_undrain(cluster):
    deliver_attempt = run_with_held_attempt(cluster, "node", "drain", "shard-1")
    assert has_draining_node(cluster)
    cluster.run("node", "undrain", "shard-1")
    deliver_attempt()
    assert not has_draining_node(cluster)


def test_late_creation_keeps_database_deleted(cluster):
    deliver_attempt = run_with_held_attempt(cluster, "database", "create", "other", "--shards=1")
    cluster.run("database", "delete", "other")
    deliver_attempt()
    assert b"not found" in cluster.run("database", "show", "other", check=False).stderr


def test_late_lease_stays_released(cluster, load_database):
    cluster.run("database", "delete", "db")
    lsn_option = f"--lsn={load_database(cluster)}"
    command = ["database", "lease", "db", lsn_option, "--duration=86400"]
    deliver_attempt = run_with_held_attempt(cluster, *command)
    cluster.run("database", "release-lease", "db", lsn_option)
    deliver_attempt()
    assert not cluster.run_json("database", "retention", "db")["leases"]


def test_late_migration_keeps_later_placement(cluster):
    def get_server_name():
        return cluster.show_database("db")["shards"][0]["server"]

    first_name = get_server_name()
    (other_name,) = {"shard-1", "shard-2"} - {first_name}
    command = ["shard", "migrate", "db", "--shard=1"]
    deliver_attempt = run_with_held_attempt(cluster, *command, f"--to={other_name}")
    cluster.run(*command, f"--to={first_name}")
    deliver_attempt()
    assert get_server_name() == first_name
