"""Concurrent transactions on computes, the record of their outcomes, and its checker.

Each write increments the versions of some registers, and inserts a row for each new version. The
final rows thus give the order of all committed writes, with which every response must agree.
"""

import bisect
import enum
import hashlib
import itertools
import random
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field
from operator import attrgetter, itemgetter

import psycopg2

from tests.support.compute import Compute, Rows, Session

KEY_COUNT = 1500
HOT_KEY_COUNT = 8
PAYLOAD = "repeat(md5(key || ' ' || {}), 40)"
COLUMNS = "key, version, write_id, md5(payload)"
CREATE_TABLES = f"""
    create table registers(key int primary key, version int, write_id int, payload text);
    create table versions(like registers, primary key (write_id, key));
    insert into registers
        select key, 0, 0, {PAYLOAD.format(0)} from generate_series(0, {KEY_COUNT - 1}) key;
    insert into versions table registers
"""


class Outcome(enum.Enum):
    ACKNOWLEDGED = enum.auto()
    ABORTED = enum.auto()  # No COMMIT was sent.
    UNKNOWN = enum.auto()


@dataclass
class Operation:
    """A write with the versions that it has created, or, with write_id 0, a read."""

    compute: Compute
    write_id: int = 0
    rows: Rows = field(default_factory=list)
    keys: range = range(0)  # Of a read.
    outcome: Outcome = Outcome.ABORTED
    start_time: float = field(default_factory=time.monotonic)
    end_time: float = 0


def choose_key(generator: random.Random) -> int:
    return generator.randrange(generator.choice([HOT_KEY_COUNT, KEY_COUNT]))


class History:
    """Leaving the context stops the clients."""

    def __init__(self) -> None:
        self.operations: list[Operation] = []
        self.errors: list[tuple[Compute, psycopg2.Error]] = []
        # For how long after a successor's commit a compute may miss it.
        self.max_stale_seconds: dict[Compute, float] = defaultdict(float)
        self._write_ids = itertools.count(1)
        self._stop_event = threading.Event()
        self._executor = ThreadPoolExecutor(64)
        self._clients: list[Future[None]] = []

    def __enter__(self) -> "History":
        return self

    def __exit__(self, *_: object) -> None:
        self._stop_event.set()
        self._executor.shutdown(wait=False)
        for client in self._clients:
            client.result(timeout=120)

    def start_clients(self, compute: Compute) -> None:
        """They reconnect until the compute's process has exited."""
        for run_operation in [self._run_write] * 3 + [self._run_scan, self._run_hot_read]:
            generator = random.Random(len(self._clients))
            client = self._executor.submit(self._run_client, compute, run_operation, generator)
            self._clients.append(client)

    def count_commits(self, compute: Compute) -> int:
        return sum(
            operation.compute is compute and operation.outcome is Outcome.ACKNOWLEDGED
            for operation in self.operations
            if operation.write_id
        )

    def _run_client(
        self,
        compute: Compute,
        run_operation: Callable[[Session, Operation, random.Random], None],
        generator: random.Random,
    ) -> None:
        while compute.is_running() and not self._stop_event.wait(0.05):
            try:
                with compute.open_session() as session:
                    while not self._stop_event.wait(0.01):
                        self.operations.append(operation := Operation(compute))
                        run_operation(session, operation, generator)
                        operation.end_time = time.monotonic()
            except psycopg2.Error as error:
                self.errors.append((compute, error))

    def _run_write(self, session: Session, write: Operation, generator: random.Random) -> None:
        write.write_id = next(self._write_ids)
        session.run_sql("begin")
        for key in sorted({choose_key(generator) for _ in range(4)}):
            rows = session.run_sql(
                "savepoint before_key; with changed as (update registers "
                f"set version = version + 1, write_id = {write.write_id}, "
                f"payload = {PAYLOAD.format(write.write_id)} where key = {key} returning *) "
                f"insert into versions table changed returning {COLUMNS}"
            )
            assert len(rows) == 1, f"key={key} has rows={rows}"
            if generator.random() < 0.1:
                session.run_sql("rollback to before_key")
            else:
                write.rows += rows
        if generator.random() < 0.1:
            session.run_sql("rollback")
            return
        write.outcome = Outcome.UNKNOWN
        session.run_sql("commit")
        write.outcome = Outcome.ACKNOWLEDGED

    def _run_scan(self, session: Session, read: Operation, generator: random.Random) -> None:
        first_key = min(choose_key(generator), KEY_COUNT - 100)
        read_registers(session, read, range(first_key, first_key + 100))

    def _run_hot_read(self, session: Session, read: Operation, _: random.Random) -> None:
        """Needs only shared buffers, so it can succeed on a compute without a store."""
        read_registers(session, read, range(HOT_KEY_COUNT))

    def find_violations(self, compute: Compute) -> list[str]:
        """Compares the history with the state of compute. The clients must have stopped."""
        with compute.open_session() as session:
            self.operations.append(last_read := Operation(compute))
            read_registers(session, last_read, range(KEY_COUNT))
            versions = session.run_sql(f"select {COLUMNS} from versions order by key, version")
        rows_by_write: dict[int, Rows] = defaultdict(list)
        for row in versions:
            rows_by_write[row[2]].append(row)
        return [
            *check_versions(versions),
            *self._check_writes(rows_by_write),
            *self._check_reads(rows_by_write),
            *(
                f"stale read by {seconds:.3f} s on {read.compute.directory}"
                for read, seconds in self.list_stale_reads()
                if seconds > self.max_stale_seconds[read.compute]
            ),
            # Others are lost connections, shutdowns, and I/O errors of a mount that has ended.
            *(
                f"wrong error: {error}"
                for _, error in self.errors
                if error.pgcode not in (None, "57P01", "57P02", "58030")
                and "Transport endpoint is not connected" not in str(error)
                and "Software caused connection abort" not in str(error)
            ),
        ]

    def _check_writes(self, rows_by_write: dict[int, Rows]) -> Iterator[str]:
        for write in filter(attrgetter("write_id"), self.operations):
            rows = rows_by_write[write.write_id]
            if rows and write.outcome is Outcome.ABORTED:
                yield f"aborted write is visible: {write}"
            elif rows and rows != write.rows:
                yield f"wrong write: {write} has rows={rows}"
            elif rows != write.rows and write.outcome is Outcome.ACKNOWLEDGED:
                yield f"lost commit: {write}"

    def _list_reads(self) -> list[Operation]:
        return [operation for operation in self.operations if operation.keys]

    def _check_reads(self, rows_by_write: dict[int, Rows]) -> Iterator[str]:
        for read in self._list_reads():
            read_versions = {key: version for key, version, *_ in read.rows}
            if sorted(row[0] for row in read.rows) != list(read.keys):
                yield f"wrong keys: {read}"
            for row in read.rows:
                written_rows = rows_by_write[row[2]]
                if row not in written_rows:
                    yield f"read of an uncommitted or wrong row={row}"
                elif row[2] and any(
                    read_versions.get(key, version) < version for key, version, *_ in written_rows
                ):
                    yield f"read of a part of write_id={row[2]}: {read}"

    def list_stale_reads(self) -> Iterator[tuple[Operation, float]]:
        """Yields reads with the age of a commit that they missed; infinity on its own compute."""
        commits: dict[int, list[tuple[int, Operation]]] = defaultdict(list)
        for write in self.operations:
            if write.write_id and write.outcome is Outcome.ACKNOWLEDGED:
                for key, version, *_ in write.rows:
                    commits[key].append((version, write))
        # For each commit of a key, the earliest end among it and those of later versions.
        first_end_times: dict[int, list[float]] = defaultdict(list)
        for key, key_commits in commits.items():
            key_commits.sort(key=itemgetter(0))
            end_times = first_end_times[key] = [write.end_time for _, write in key_commits]
            for index in reversed(range(len(end_times) - 1)):
                end_times[index] = min(end_times[index : index + 2])
        for read in self._list_reads():
            for key, version, *_ in read.rows:
                index = bisect.bisect(commits[key], version, key=itemgetter(0))
                end = bisect.bisect_left(first_end_times[key], read.start_time)
                for _, write in commits[key][index:end]:
                    if (age := read.start_time - write.end_time) > 0:
                        yield read, float("inf") if write.compute is read.compute else age


def read_registers(session: Session, read: Operation, keys: range) -> None:
    read.rows = session.run_sql(
        f"select {COLUMNS} from registers where key >= {keys.start} and key < {keys.stop}"
    )
    read.keys, read.outcome = keys, Outcome.ACKNOWLEDGED


def check_versions(versions: Rows) -> Iterator[str]:
    for key, rows in itertools.groupby(versions, itemgetter(0)):
        for expected_version, (_, version, write_id, digest) in enumerate(rows):
            payload = hashlib.md5(f"{key} {write_id}".encode()).hexdigest() * 40
            if (version, digest) != (expected_version, hashlib.md5(payload.encode()).hexdigest()):
                yield f"wrong row: key={key} version={version} write_id={write_id}"
