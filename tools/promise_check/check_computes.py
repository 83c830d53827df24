"""Records the clients of computes, replicas and branches under faults, and checks that record.

The ledger has several streams. A transaction appends one entry with a unique token to a stream,
so the final tokens of a database determine every state that a query may have returned.
"""

import argparse
import bisect
import contextlib
import copy
import io
import itertools
import json
import math
import os
import pickle
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path

import psycopg2

from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.compute import Compute, Session

ROOT_DATABASE = "ledger"
STREAM_COUNT = 4
PROGRESS_TIMEOUT_SECONDS = 90
SETTINGS = {"shared_buffers": "1MB", "autovacuum_naptime": "2s"}
# Violated constraints, missing objects and corrupt data. A fault can cause any other error.
FORBIDDEN_SQLSTATES = ("23", "42", "XX001", "XX002")
CREATE_TABLES = f"""
    CREATE TABLE streams AS
        SELECT generate_series(0, {STREAM_COUNT - 1}) stream, 0 length, 0::bigint token_sum;
    CREATE TABLE entries (stream int, length int, token bigint, padding char(100) DEFAULT '',
        PRIMARY KEY (stream, length))"""
APPEND_ENTRY = """
    WITH head AS (UPDATE streams SET length = length + 1, token_sum = token_sum + {token}
        WHERE stream = {stream} RETURNING stream, length)
    INSERT INTO entries SELECT stream, length, {token} FROM head
    RETURNING length, pg_current_wal_insert_lsn()"""
READ_STREAMS = """
    SELECT length, token_sum, entry_count, entry_sum FROM streams s, LATERAL (
        SELECT count(*) entry_count, coalesce(sum(token), 0)::bigint entry_sum
        FROM entries e WHERE e.stream = s.stream) totals ORDER BY stream"""
READ_TOKENS = "SELECT array_agg(token ORDER BY length) FROM entries GROUP BY stream ORDER BY stream"


@dataclass(frozen=True)
class Server:
    """One PostgreSQL server of `pagestore compute`, or all servers of one run of that command."""

    database: str
    is_replica: bool
    start_time: float
    ready_time: float


@dataclass(frozen=True)
class Write:
    server: Server
    token: int
    stream: int
    length: int  # Of the stream, with this entry.
    insert_lsn: int  # The commit record starts at or after it.
    outcome: str  # "committed", "aborted" or "unknown".
    send_time: float  # Of COMMIT or ROLLBACK.
    reply_time: float


@dataclass(frozen=True)
class Read:
    server: Server
    rows: list[tuple[int, ...]]  # Of READ_STREAMS.
    send_time: float
    reply_time: float


@dataclass(frozen=True)
class BranchPoint:
    lsn: int
    send_time: float  # Of the query that returned lsn as the parent's flushed LSN.


@dataclass
class Record:
    servers: list[Server] = field(default_factory=list)
    writes: list[Write] = field(default_factory=list)
    reads: list[Read] = field(default_factory=list)
    branch_points: dict[str, BranchPoint] = field(default_factory=dict)
    final_tokens: dict[str, list[list[int]]] = field(default_factory=dict)  # By database, stream.
    faults: list[tuple[float, str]] = field(default_factory=list)
    failures: list[str] = field(default_factory=list)


class Clients:
    """The threads that use one compute until stop, also after it has been replaced."""

    def __init__(self, record: Record, server: Server, compute: Compute) -> None:
        self.record, self.server, self.compute = record, server, compute
        self.success_count = 0  # Of commits, or of a replica's reads.
        self.stop_event = threading.Event()
        requests = [self.read_streams] * 2 + [self.append_entry] * (0 if server.is_replica else 3)
        self.threads = [
            threading.Thread(target=self.repeat_request, args=[request], daemon=True)
            for request in requests
        ]
        for thread in self.threads:
            thread.start()

    def identify_server(self, session: Session) -> Server:
        return self.server

    def repeat_request(self, send_request: Callable[[Session, Server], None]) -> None:
        while not self.stop_event.wait(0.05):
            try:
                with self.compute.open_session() as session:
                    server = self.identify_server(session)
                    while not self.stop_event.wait(random.uniform(0, 0.03)):
                        send_request(session, server)
            except psycopg2.Error as error:
                if (error.pgcode or "").startswith(FORBIDDEN_SQLSTATES):
                    self.record.failures.append(f"{self.compute.directory}: {error}")

    def append_entry(self, session: Session, server: Server) -> None:
        token, stream = random.getrandbits(46) << 1, random.randrange(STREAM_COUNT)
        [(length, lsn)] = session.run_sql("BEGIN", APPEND_ENTRY.format(token=token, stream=stream))
        aborts = random.random() < 0.2
        outcome, send_time = "aborted" if aborts else "unknown", time.monotonic()
        try:
            session.run_sql("ROLLBACK" if aborts else "COMMIT")
            if not aborts:
                outcome = "committed"
                self.success_count += 1
        finally:
            entry = (token, stream, length, postgres.parse_lsn(lsn))
            write = Write(server, *entry, outcome, send_time, time.monotonic())
            self.record.writes.append(write)

    def read_streams(self, session: Session, server: Server) -> None:
        session.run_sql(f"SET enable_seqscan = {random.choice(['on', 'off'])}")
        send_time = time.monotonic()
        rows = session.run_sql(READ_STREAMS)
        self.record.reads.append(Read(server, rows, send_time, time.monotonic()))
        self.success_count += server.is_replica

    def wait_for_progress(self) -> None:
        expected_count = self.success_count + 5
        wait_until(
            lambda: self.success_count >= expected_count,
            f"the clients of {self.compute.directory} succeed",
            PROGRESS_TIMEOUT_SECONDS,
        )

    def stop(self) -> None:
        self.stop_event.set()
        for thread in self.threads:
            thread.join(PROGRESS_TIMEOUT_SECONDS)
            if thread.is_alive():
                raise TimeoutError(f"a client of {self.compute.directory} gets no reply")


class Recorder:
    """Runs a compute, its replica and a branch's compute, and injects one fault at a time."""

    def __init__(self, directory: Path, seed: int, stack: contextlib.ExitStack) -> None:
        self.directory, self.stack, self.generator = directory, stack, random.Random(seed)
        self.record = Record()
        self.cluster = Cluster(directory / "cluster")
        self.clients: dict[str, Clients] = {}  # By role: "primary", "replica" or "branch".

    def start_compute(self, role: str, database: str = ROOT_DATABASE) -> None:
        path = self.directory / f"{len(self.record.servers)}-{role}"
        compute = self.stack.enter_context(Compute(self.cluster, database, path))
        options = ["--store-timeout=8", *(["--read-only"] if role == "replica" else [])]
        start_time = time.monotonic()
        compute.start(*options, cache_mib=2, settings=SETTINGS)
        server = Server(database, role == "replica", start_time, time.monotonic())
        if not self.record.servers:
            compute.run_sql(CREATE_TABLES)
        self.record.servers.append(server)
        self.clients[role] = Clients(self.record, server, compute)

    def replace_compute(self, role: str, signal_number: int) -> None:
        """Signal 0 leaves the predecessor running. Its clients continue until it has exited."""
        old = self.clients[role]
        if self.generator.random() < 0.5:
            with contextlib.suppress(psycopg2.Error):
                old.compute.run_sql("CHECKPOINT")
        old.compute.send_signal(signal_number)
        if signal_number == signal.SIGTERM and (exit_status := old.compute.wait_for_exit()) != 0:
            self.record.failures.append(f"{old.compute.directory}: {exit_status=} after SIGTERM")
        self.start_compute(role, old.server.database)
        self.clients[role].wait_for_progress()
        if old.compute.process:
            old.compute.send_signal(signal.SIGKILL if role == "replica" else signal.SIGCONT)
            if (exit_status := old.compute.wait_for_exit()) not in (1, -signal.SIGKILL):
                self.record.failures.append(f"{old.compute.directory}: {exit_status=} if fenced")
        old.stop()

    def pause_compute(self, role: str) -> None:
        self.clients[role].compute.send_signal(signal.SIGSTOP)
        time.sleep(self.generator.uniform(0, 12))
        self.clients[role].compute.send_signal(signal.SIGCONT)

    def kill_postmaster(self, role: str) -> None:
        compute = self.clients[role].compute
        start_count = compute.read_log().count("server_ready")
        os.kill(compute.get_postmaster_pid(), signal.SIGKILL)
        compute.wait_for_server(start_count + 1)

    def inject_node_fault(self, name: str, kind: str) -> None:
        if kind == "erase":
            self.cluster.erase_disk(name)
        else:
            self.cluster.signal_nodes(signal.SIGSTOP if kind == "pause" else signal.SIGKILL, name)
        self.wait_for_progress()
        if self.generator.random() < 0.3:
            self.replace_compute(self.generator.choice(list(self.clients)), signal.SIGKILL)
        if kind == "pause":
            self.cluster.resume_node(name)
        else:
            self.cluster.start_node(name)
        self.cluster.run("node", "wait", name)

    def finish_database(self, role: str) -> None:
        """Records the tokens that a new compute has after a kill of the last one."""
        self.replace_compute(role, signal.SIGKILL)
        clients = self.clients.pop(role)
        clients.stop()
        rows = clients.compute.run_sql(READ_TOKENS)
        self.record.final_tokens[clients.server.database] = [tokens for (tokens,) in rows]
        clients.compute.check_relations("postgres")
        clients.compute.stop()

    def replace_branch(self) -> None:
        send_time = time.monotonic()
        [(lsn,)] = self.clients["primary"].compute.run_sql("SELECT pg_current_wal_flush_lsn()")
        self.clients["primary"].wait_for_progress()
        name = f"branch-{len(self.record.branch_points)}"
        self.cluster.run("database", "branch", name, f"--from={ROOT_DATABASE}", f"--lsn={lsn}")
        self.record.branch_points[name] = BranchPoint(postgres.parse_lsn(lsn), send_time)
        if "branch" in self.clients:
            self.finish_database("branch")
        self.start_compute("branch", name)

    def wait_for_progress(self) -> None:
        for clients in self.clients.values():
            with contextlib.suppress(OSError):
                clients.compute.drop_kernel_cache()
            clients.wait_for_progress()

    def list_faults(self) -> dict[str, Callable[[], object]]:
        choose = self.generator.choice
        faults: dict[str, Callable[[], object]] = {"replace branch": self.replace_branch}
        role = choose(["primary", "primary", "replica", "branch"])
        for number in (0, signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
            faults[f"replace {role} after signal {number}"] = partial(
                self.replace_compute, role, number
            )
        faults[f"pause {role}"] = partial(self.pause_compute, role)
        faults[f"kill postmaster of {role}"] = partial(self.kill_postmaster, role)
        for kind in ("kill", "pause", "erase"):
            name = choose(self.cluster.list_nodes(choose(["log-server", "shard-server"]))).name
            faults[f"{kind} {name}"] = partial(self.inject_node_fault, name, kind)
        return faults

    def create_cluster(self) -> None:
        self.stack.callback(self.cluster.stop)
        self.cluster.start()
        options = ["--shards=3", "--stripe-size=8", f"--bin-directory={postgres.BIN_DIRECTORY}"]
        self.cluster.run("database", "create", ROOT_DATABASE, *options, "--initdb", "--", "-k")

    def inject_faults(self, duration_seconds: float) -> None:
        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            self.wait_for_progress()
            description, inject_fault = self.generator.choice(list(self.list_faults().items()))
            self.record.faults.append((time.monotonic(), description))
            inject_fault()
            time.sleep(self.generator.uniform(0, 2))
        self.wait_for_progress()

    def run_faults(self, duration_seconds: float) -> None:
        self.create_cluster()
        self.start_compute("primary")
        self.start_compute("replica")
        self.replace_branch()
        self.inject_faults(duration_seconds)
        self.finish_database("branch")
        self.clients.pop("replica").stop()
        self.finish_database("primary")


def record_run(
    recorder_class: type[Recorder], directory: Path, seed: int, duration_seconds: float
) -> Record:
    directory.mkdir()
    # A Compute prints the end of its log, which stays in the directory anyway.
    with contextlib.redirect_stdout(io.StringIO()), contextlib.ExitStack() as stack:
        recorder = recorder_class(directory, seed, stack)
        try:
            recorder.run_faults(duration_seconds)
        except (OSError, RuntimeError, psycopg2.Error, subprocess.TimeoutExpired) as error:
            recorder.record.failures.append(f"after {recorder.record.faults[-1:]}: {error!r}")
        for clients in recorder.clients.values():
            clients.stop_event.set()
    return recorder.record


def check_final_tokens(record: Record, database: str) -> Iterator[tuple[str, object]]:
    streams = record.final_tokens[database]
    point = record.branch_points.get(database)
    unexplained_tokens = set(itertools.chain(*streams))
    for write in record.writes:
        is_present = streams[write.stream][write.length - 1 : write.length] == [write.token]
        if write.server.database == database:
            if write.outcome == "committed" and not is_present:
                yield "lost_commit", write
        elif point and write.server.database == ROOT_DATABASE:
            if is_present and write.insert_lsn >= point.lsn:
                yield "branch_has_later_commit", write
            is_earlier = write.outcome == "committed" and write.reply_time < point.send_time
            if is_earlier and not is_present:
                yield "branch_lacks_commit", write
            parent_streams = record.final_tokens.get(ROOT_DATABASE, streams)
            if is_present and parent_streams[write.stream][write.length - 1 :][:1] != [write.token]:
                yield "branch_differs_from_parent", write
        else:
            continue
        if is_present:
            unexplained_tokens.discard(write.token)
            if write.outcome == "aborted":
                yield "aborted_write_appears", write
    for token in unexplained_tokens:
        yield "foreign_entry", (database, token)


def check_fencing(record: Record, database: str) -> Iterator[tuple[str, object]]:
    primaries = [s for s in record.servers if s.database == database and not s.is_replica]
    fencing_times = {old: new.ready_time for old, new in itertools.pairwise(primaries)}
    final_tokens = set(itertools.chain(*record.final_tokens[database]))
    for write in record.writes:
        has_effect = write.outcome == "committed" or write.token in final_tokens
        if has_effect and write.send_time > fencing_times.get(write.server, math.inf):
            yield "fenced_commit", write


def check_reads(record: Record, database: str) -> Iterator[tuple[str, object]]:
    writes = {write.token: write for write in record.writes}
    # For each stream and length: the sum of those tokens, the time before which that state cannot
    # exist, and the time from which a later one has been acknowledged.
    token_sums, earliest_times, latest_times = [], [], []
    for tokens in record.final_tokens[database]:
        entries = [writes.get(token) for token in tokens]
        reply_times = [
            write.reply_time if write and write.outcome == "committed" else math.inf
            for write in entries
        ]
        token_sums.append([0, *itertools.accumulate(tokens)])
        earliest_times.append([0, *(write.send_time if write else 0 for write in entries)])
        latest_times.append([*itertools.accumulate(reply_times[::-1], min, initial=math.inf)][::-1])
    # For each server: the reply times of its reads, and the greatest lengths up to each.
    seen_states: dict[Server, tuple[list[float], list[list[int]]]] = {}
    for read in sorted(record.reads, key=lambda read: read.reply_time):
        if read.server.database != database:
            continue
        lengths = [row[0] for row in read.rows]
        if len(lengths) != STREAM_COUNT or any(
            row[:2] != row[2:] or sums[row[0] : row[0] + 1] != [row[1]]
            for row, sums in zip(read.rows, token_sums, strict=True)
        ):
            yield "uncommitted_state", read
            continue
        earliest_time = max(earliest_times[stream][n] for stream, n in enumerate(lengths))
        latest_time = min(latest_times[stream][n] for stream, n in enumerate(lengths))
        if earliest_time > read.reply_time:
            yield "read_precedes_commit", read
        if earliest_time > latest_time:
            yield "commits_out_of_order", read
        if read.server.is_replica and latest_time < read.server.start_time:
            yield "replica_starts_stale", read
        if not read.server.is_replica and latest_time < read.send_time:
            yield "stale_read", read
        reply_times, maxima = seen_states.setdefault(read.server, ([0], [[0] * STREAM_COUNT]))
        seen_lengths = maxima[bisect.bisect(reply_times, read.send_time) - 1]
        if any(length < seen_lengths[stream] for stream, length in enumerate(lengths)):
            yield "state_goes_back", read
        reply_times.append(read.reply_time)
        maxima.append([max(pair) for pair in zip(lengths, maxima[-1], strict=True)])


def check_record(record: Record) -> list[tuple[str, object]]:
    """Returns the rule and the event of each violation."""
    violations: list[tuple[str, object]] = [("failure", text) for text in record.failures]
    for database in record.final_tokens:
        for check in (check_final_tokens, check_fencing, check_reads):
            violations += check(record, database)
    return violations


def plant_violations(record: Record) -> Iterator[tuple[str, Record]]:
    """Yields a rule, and a copy of the record with one event that violates it."""
    branch = next(iter(record.branch_points))
    point, root_streams = record.branch_points[branch], record.final_tokens[ROOT_DATABASE]
    root_writes = [write for write in record.writes if write.server.database == ROOT_DATABASE]
    commits = [write for write in root_writes if write.outcome == "committed"]
    first, last = commits[0], commits[-1]
    reads = [read for read in record.reads if read.server.database == ROOT_DATABASE]
    primary_read = [read for read in reads if not read.server.is_replica][-1]
    replica_read = [read for read in reads if read.server.is_replica][-1]
    empty_rows: list[tuple[int, ...]] = [(0, 0, 0, 0)] * STREAM_COUNT

    def add_write(write: Write) -> Record:
        return replace(record, writes=[*record.writes, write])

    def add_read(read: Read, rows: list[tuple[int, ...]]) -> Record:
        return replace(record, reads=[*record.reads, replace(read, rows=rows)])

    def set_token(base: Record, database: str, write: Write) -> Record:
        final_tokens = copy.deepcopy(base.final_tokens)
        final_tokens[database][write.stream][write.length - 1 : write.length] = [write.token]
        return replace(base, final_tokens=final_tokens)

    # Real tokens are even.
    appended = replace(last, token=1, length=len(root_streams[last.stream]) + 1)
    aborted = replace(appended, outcome="aborted")
    unknown = replace(first, token=1, outcome="unknown")
    later = replace(unknown, insert_lsn=point.lsn)
    yield "lost_commit", add_write(appended)
    yield "aborted_write_appears", set_token(add_write(aborted), ROOT_DATABASE, aborted)
    yield "foreign_entry", set_token(record, ROOT_DATABASE, appended)
    yield "fenced_commit", add_write(replace(last, server=record.servers[0]))
    yield "branch_has_later_commit", set_token(add_write(later), branch, later)
    yield "branch_differs_from_parent", set_token(add_write(unknown), branch, unknown)
    yield "branch_lacks_commit", add_write(replace(appended, reply_time=0))
    length, token_sum = replica_read.rows[0][:2]
    for row in [(length, token_sum + 1) * 2, (length, token_sum, length - 1, token_sum)]:
        yield "uncommitted_state", add_read(replica_read, [row, *replica_read.rows[1:]])
    early_read = replace(primary_read, send_time=1, reply_time=2)
    yield "read_precedes_commit", add_read(early_read, primary_read.rows)
    yield "commits_out_of_order", add_read(replica_read, [empty_rows[0], *replica_read.rows[1:]])
    yield "stale_read", add_read(primary_read, empty_rows)
    late_read = replace(replica_read, send_time=math.inf, reply_time=math.inf)
    yield "state_goes_back", add_read(late_read, empty_rows)
    late_replica = replace(replica_read.server, start_time=last.reply_time)
    yield "replica_starts_stale", add_read(replace(replica_read, server=late_replica), empty_rows)


def main(recorder_class: type[Recorder], description: str) -> int:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("directory", type=Path, help="a new directory, or that of an earlier run")
    parser.add_argument("--seed", type=int, default=1, help="selects the faults")
    parser.add_argument("--seconds", type=float, default=300, help="the duration of the faults")
    parser.add_argument("--plant", action="store_true", help="test the checker on an earlier run")
    arguments = parser.parse_args()
    record_path = arguments.directory.absolute() / "record.pickle"
    if arguments.plant:
        record = pickle.loads(record_path.read_bytes())
        counts = Counter(rule for rule, _ in check_record(record))
        results = [
            (rule, Counter(rule for rule, _ in check_record(planted))[rule] > counts[rule])
            for rule, planted in plant_violations(record)
        ]
        missed_rules = [rule for rule, is_reported in results if not is_reported]
        print(f"reported {len(results) - len(missed_rules)} of {len(results)}; {missed_rules=}")
        return 1 if missed_rules else 0
    record = record_run(recorder_class, record_path.parent, arguments.seed, arguments.seconds)
    record_path.write_bytes(pickle.dumps(record))
    violations = check_record(record)
    for rule, event in violations[:50]:
        print(f"{rule}: {event}")
    summary = {
        "faults": len(record.faults),
        "computes": len(record.servers),
        "branches": len(record.branch_points),
        "writes": Counter(write.outcome for write in record.writes),
        "reads": Counter("replica" if r.server.is_replica else "primary" for r in record.reads),
        "violations": Counter(rule for rule, _ in violations),
    }
    print(json.dumps(summary))
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main(Recorder, __doc__))
