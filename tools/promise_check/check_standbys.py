"""Records the ledger of check_computes.py on standby computes, a replica with hot_standby_feedback
and a compute that stops while idle, and checks that record by the same rules. Needs root.
"""

import contextlib
import copy
import os
import random
import signal
import sys
import threading
import time
from collections.abc import Callable
from datetime import datetime
from functools import partial
from pathlib import Path

import psycopg2

from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.compute import Compute, Session
from tests.support.network import FIRST_GROUP_ID, enter_network_namespace
from tools.promise_check import check_computes
from tools.promise_check.check_computes import (
    CREATE_TABLES,
    PROGRESS_TIMEOUT_SECONDS,
    READ_STREAMS,
    READ_TOKENS,
    ROOT_DATABASE,
    SETTINGS,
    BranchPoint,
    Clients,
    Record,
    Recorder,
    Server,
)

IDLE_DATABASE = "idle"
RELAY_PORT = 6001
SNAPSHOT_SECONDS = 25
# The lock of a truncation cancels a replica's queries, also with hot_standby_feedback.
DISABLE_TRUNCATION = """
    ALTER TABLE streams SET (vacuum_truncate = off);
    ALTER TABLE entries SET (vacuum_truncate = off)"""
# Each compute has a boot ID of its own, so a successor cannot observe its predecessor's exit.
REMOTE_PROGRAM = """#!/bin/sh
boot_id=$(mktemp -p "$(dirname "$0")")
cat /proc/sys/kernel/random/uuid > "$boot_id"
exec unshare --mount sh -c 'mount --bind "$0" /proc/sys/kernel/random/boot_id && exec "$@"' \\
    "$boot_id" "$PAGESTORE_PROGRAM" "$@"
"""


class WriterClients(Clients):
    """Attributes each session to one of the compute's successive PostgreSQL servers."""

    def __init__(
        self, record: Record, servers: dict[datetime, Server], database: str, compute: Compute
    ) -> None:
        self.servers = servers  # By pg_postmaster_start_time().
        super().__init__(record, Server(database, False, 0, 0), compute)

    def identify_server(self, session: Session) -> Server:
        [(start_time,)] = session.run_sql("SELECT pg_postmaster_start_time()")
        now = time.monotonic()
        return self.servers.setdefault(start_time, Server(self.server.database, False, now, now))


class IdleClients(WriterClients):
    """Connects in bursts, whose gaps are near --idle-timeout. No session may fail."""

    def repeat_request(self, send_request: Callable[[Session, Server], None]) -> None:
        while not self.stop_event.wait(3.1 - time.monotonic() % 3.1 + random.uniform(0, 1.6)):
            try:
                with self.compute.open_session() as session:
                    server = self.identify_server(session)
                    for _ in range(4):
                        send_request(session, server)
            except psycopg2.Error as error:
                self.record.failures.append(f"idle compute, time={time.monotonic():.1f}: {error}")


class StandbyRecorder(Recorder):
    """Runs three computes with --standby, of which one is the writer."""

    def __init__(self, directory: Path, seed: int, stack: contextlib.ExitStack) -> None:
        self.network = stack.enter_context(enter_network_namespace())
        super().__init__(directory, seed, stack)
        self.servers: dict[datetime, Server] = {}
        self.members: dict[int, Clients] = {}  # By the group ID of the compute.
        self.snapshot_count = 0

    def create_compute(self, name: str, database: str = ROOT_DATABASE) -> Compute:
        return self.stack.enter_context(Compute(self.cluster, database, self.directory / name))

    def create_remote_compute(self, name: str) -> Compute:
        cluster = copy.copy(self.cluster)
        cluster.program = self.directory / "remote/pagestore"
        cluster.environment = cluster.environment | {"PAGESTORE_PROGRAM": str(self.cluster.program)}
        return self.stack.enter_context(Compute(cluster, ROOT_DATABASE, self.directory / name))

    def start_member(self, group_id: int, compute: Compute) -> None:
        addresses = ",".join(node.address for node in self.cluster.list_nodes("controller"))
        options = ["--standby", f"--controller={addresses}"]
        compute.start(*options, cache_mib=16, settings=SETTINGS, group_id=group_id)

    def count_takeovers(self) -> int:
        logs = [clients.compute.read_log() for clients in self.members.values()]
        return sum(log.count("standby_took_over") for log in logs)

    def wait_for_writer(self) -> int:
        """Returns the group ID of a compute that has committed five times since the call."""
        counts = {group_id: clients.success_count for group_id, clients in self.members.items()}
        return wait_until(
            lambda: next(
                (i for i, n in counts.items() if self.members[i].success_count >= n + 5), 0
            ),
            "a member commits",
            PROGRESS_TIMEOUT_SECONDS,
        )

    def wait_for_progress(self) -> None:
        self.wait_for_writer()
        self.clients["replica"].wait_for_progress()

    def restart_members(self, signal_number: int, *group_ids: int) -> None:
        for group_id in group_ids:
            self.members[group_id].compute.send_signal(signal_number)
        for group_id in group_ids:
            compute = self.members[group_id].compute
            if (exit_status := compute.wait_for_exit()) not in (0, -signal.SIGKILL):
                self.record.failures.append(f"{compute.directory}: {exit_status=}")
        if len(group_ids) < len(self.members) and self.generator.random() < 0.5:
            self.wait_for_writer()
        for group_id in group_ids:
            self.start_member(group_id, self.members[group_id].compute)

    def pause_member(self, group_id: int) -> None:
        self.members[group_id].compute.send_signal(signal.SIGSTOP)
        time.sleep(self.generator.uniform(1.5, 5))
        self.members[group_id].compute.send_signal(signal.SIGCONT)

    def isolate_member(self, group_id: int) -> None:
        self.network.drop_packets(f"meta skgid {group_id}")
        time.sleep(self.generator.uniform(1.5, 6))
        self.network.remove_rules()

    def kill_member_postmaster(self, group_id: int) -> None:
        compute = self.members[group_id].compute
        with compute.open_session() as session:
            [(text,)] = session.run_sql("SELECT pg_read_file('postmaster.pid')")
        os.kill(int(text.split()[0]), signal.SIGKILL)

    def interrupt_nodes(self, names: list[str], action: Callable[[], object], kills: bool) -> None:
        self.cluster.signal_nodes(signal.SIGKILL if kills else signal.SIGSTOP, *names)
        action()
        for name in names:
            if kills:
                self.cluster.start_node(name)
            else:
                self.cluster.resume_node(name)
        for name in names:
            self.cluster.run("node", "wait", name)

    def forbid_takeover(self, inject_fault: Callable[[], object]) -> None:
        takeover_count = self.count_takeovers()
        inject_fault()
        self.wait_for_writer()
        if self.count_takeovers() != takeover_count:
            self.record.failures.append(f"needless takeover after {self.record.faults[-1]}")

    def list_faults(self) -> dict[str, Callable[[], object]]:
        writer_id = self.wait_for_writer()
        standby_id = self.generator.choice([i for i in self.members if i != writer_id])
        leader = self.cluster.show_database(ROOT_DATABASE)["log"]["leader"]
        log_servers = [node.name for node in self.cluster.list_nodes("log-server")]
        shard_server = self.generator.choice(self.cluster.list_nodes("shard-server")).name
        kills = self.generator.random() < 0.5
        sleep = partial(time.sleep, self.generator.uniform(1, 5))
        isolate_writer = partial(self.isolate_member, writer_id)
        kill = partial(self.restart_members, signal.SIGKILL)
        tolerated_faults: dict[str, Callable[[], object]] = {
            "kill a standby": partial(kill, standby_id),
            "isolate a standby": partial(self.isolate_member, standby_id),
            **{
                f"interrupt {names}, {kills=}": partial(self.interrupt_nodes, names, sleep, kills)
                for names in ([leader], log_servers, [shard_server])
            },
        }
        return {
            "stop the writer": partial(self.restart_members, signal.SIGTERM, writer_id),
            "kill the writer": partial(kill, writer_id),
            "kill the writer and a standby": partial(kill, writer_id, standby_id),
            "pause the writer": partial(self.pause_member, writer_id),
            "isolate the writer": isolate_writer,
            "kill the writer's postmaster": partial(self.kill_member_postmaster, writer_id),
            f"isolate the writer and interrupt the leader, {kills=}": partial(
                self.interrupt_nodes, [leader], isolate_writer, kills
            ),
            **{name: partial(self.forbid_takeover, f) for name, f in tolerated_faults.items()},
        }

    def hold_snapshots(self, clients: Clients) -> None:
        """Each snapshot on the replica must keep its rows, and must not be cancelled for them."""
        clients.stop_event.wait(4)  # The compute applies a first report within 2 s.
        while not clients.stop_event.wait(1):
            try:
                with clients.compute.open_session() as session:
                    rows = session.run_sql("BEGIN ISOLATION LEVEL REPEATABLE READ", READ_STREAMS)
                    deadline = time.monotonic() + SNAPSHOT_SECONDS
                    while time.monotonic() < deadline and not clients.stop_event.wait(0.5):
                        if (later_rows := session.run_sql(READ_STREAMS)) != rows:
                            self.record.failures.append(f"snapshot: {rows=} {later_rows=}")
                self.snapshot_count += 1
            except psycopg2.Error as error:
                self.record.failures.append(f"snapshot, time={time.monotonic():.1f}: {error}")

    def start_replica(self) -> None:
        compute, start_time = self.create_compute("replica"), time.monotonic()
        settings = {"hot_standby_feedback": "on", "max_standby_streaming_delay": "5s"}
        compute.start("--read-only", cache_mib=2, settings=SETTINGS | settings)
        server = Server(ROOT_DATABASE, True, start_time, time.monotonic())
        clients = self.clients["replica"] = Clients(self.record, server, compute)
        clients.threads.append(
            threading.Thread(target=self.hold_snapshots, args=[clients], daemon=True)
        )
        clients.threads[-1].start()

    def start_idle_compute(self, parent: Compute) -> None:
        send_time = time.monotonic()
        [(lsn,)] = parent.run_sql("SELECT pg_current_wal_flush_lsn()")
        self.cluster.run(
            "database", "branch", IDLE_DATABASE, f"--from={ROOT_DATABASE}", f"--lsn={lsn}"
        )
        self.record.branch_points[IDLE_DATABASE] = BranchPoint(postgres.parse_lsn(lsn), send_time)
        compute, hba_path = self.create_compute("idle", IDLE_DATABASE), self.directory / "hba.conf"
        hba_path.write_text("local all all trust\nhost all all 127.0.0.2/32 trust\n")
        options = ["--idle-timeout=1", f"--listen=127.0.0.1:{RELAY_PORT}"]
        compute.start(*options, cache_mib=2, settings={**SETTINGS, "hba_file": hba_path})
        compute.conninfo = f"host=127.0.0.1 port={RELAY_PORT} user=postgres"
        self.clients["idle"] = IdleClients(self.record, self.servers, IDLE_DATABASE, compute)

    def record_final_tokens(self, database: str) -> None:
        compute = self.create_compute(f"final-{database}", database)
        compute.start()
        self.record.final_tokens[database] = [tokens for (tokens,) in compute.run_sql(READ_TOKENS)]
        compute.check_relations("postgres")
        compute.stop()

    def run_faults(self, duration_seconds: float) -> None:
        (self.directory / "remote").mkdir()
        (self.directory / "remote/pagestore").write_text(REMOTE_PROGRAM)
        (self.directory / "remote/pagestore").chmod(0o755)
        self.create_cluster()
        for group_id in range(FIRST_GROUP_ID, FIRST_GROUP_ID + 3):
            compute = self.create_remote_compute(f"member-{group_id}")
            self.start_member(group_id, compute)
            if not self.members:
                compute.wait_for_server(1)
                compute.run_sql(CREATE_TABLES, DISABLE_TRUNCATION)
            clients: Clients = WriterClients(self.record, self.servers, ROOT_DATABASE, compute)
            self.members[group_id] = self.clients[compute.directory.name] = clients
        self.start_replica()
        self.start_idle_compute(self.members[self.wait_for_writer()].compute)
        self.inject_faults(duration_seconds)
        self.clients["idle"].wait_for_progress()
        writer = self.members[self.wait_for_writer()]
        for clients in self.clients.values():
            clients.stop()
        for clients in sorted(self.clients.values(), key=lambda clients: clients is writer):
            clients.compute.stop()
        self.record.servers += [self.servers[start_time] for start_time in sorted(self.servers)]
        for database in (ROOT_DATABASE, IDLE_DATABASE):
            self.record_final_tokens(database)
        wake_count = sum(server.database == IDLE_DATABASE for server in self.record.servers) - 1
        counts = {"takeover": self.count_takeovers() - 1, "wake": wake_count}
        for name, count in (counts | {"snapshot": self.snapshot_count}).items():
            print(f"{name}_count={count}", file=sys.stderr)
            if count == 0:
                self.record.failures.append(f"the run has no {name}")


if __name__ == "__main__":
    sys.exit(check_computes.main(StandbyRecorder, __doc__))
