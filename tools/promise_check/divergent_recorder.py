"""Records competing writers, readers and branches on synthetic WAL, of which no two appends have
the same content.

Usage: python3 -m tools.promise_check.divergent_recorder CONFIG_FILE OUTPUT_DIRECTORY
Each family of the configuration is one process with a root database and its branches. It judges
nothing.
"""

import itertools
import json
import multiprocessing
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import pagestore
from pagestore import Fork, ForkId, PageKey, PagestoreError, Relation
from pagestore.messages import WalChunk

from tools.promise_check.common import (
    SIZE_BLOCK,
    TABLESPACE_OID,
    JsonObject,
    Key,
    format_lsn,
    hash_masked_page,
    parse_lsn,
)
from tools.promise_check.node import get_authority_directory, get_seed_addresses
from tools.promise_check.programs import AdapterProcess, run_cli_command
from tools.promise_check.synthetic_wal import (
    COPY_DATABASE_OIDS,
    MAIN_DATABASE_OID,
    RELATIONS,
    Chunk,
)

config, output_directory = json.loads(Path(sys.argv[1]).read_text()), Path(sys.argv[2])
seed_addresses, authority_directory = (
    get_seed_addresses(config),
    get_authority_directory(config),
)
FORK_KEYS = [
    (oid, relation, 0, SIZE_BLOCK)
    for oid in (MAIN_DATABASE_OID, *COPY_DATABASE_OIDS)
    for relation in RELATIONS
]


def is_load_stopped() -> bool:
    return (output_directory / "stop").exists()


run_command = partial(run_cli_command, config)


class PythonClient:
    def __init__(self, name: str) -> None:
        self.client = pagestore.Client(
            seed_addresses, pagestore.Credentials.load_directory(authority_directory)
        )
        self.database = self.client.open_database(name)

    def close(self) -> None:
        self.client.close()

    def open_writer(self) -> list[int]:
        self.writer = self.database.open_writer()
        return [self.writer.initial_cursor.end_lsn, self.writer.initial_cursor.last_record_crc]

    def append_chunks(self, chunks: list[Chunk]) -> list[int]:
        return [
            self.writer.append(
                WalChunk(chunks[0].start_lsn, b"".join(chunk.content for chunk in chunks))
            )
        ] * len(chunks)

    def read_keys(self, keys: list[Key], lsn: int, _hint: int) -> list[int]:
        page_keys = [
            PageKey(Relation(TABLESPACE_OID, key[0], key[1]), Fork.MAIN, key[3]) for key in keys
        ]
        if keys[0][3] != SIZE_BLOCK:
            return [
                hash_masked_page(page.content, 0)
                for page in self.database.get_pages(page_keys, lsn)
            ]
        return [
            -1 if size is None else size
            for size in self.database.get_block_counts(
                [ForkId(key.relation) for key in page_keys], lsn
            )
        ]


class CppClient(AdapterProcess):
    def __init__(self, name: str, retry_milliseconds: int = 30000) -> None:
        super().__init__(config, name, retry_milliseconds)

    def open_writer(self) -> list[int]:
        return self.exchange_request(b"open_writer\n")

    def append_chunks(self, chunks: list[Chunk]) -> list[int]:
        lsns = [chunks[0].start_lsn] + [chunk.end_lsn for chunk in chunks]
        return self.append_wal(0, lsns, b"".join(chunk.content for chunk in chunks))


Client = PythonClient | CppClient


class Family:
    def __init__(self, settings: JsonObject) -> None:
        self.settings, self.counter, self.lock = settings, itertools.count(1), threading.Lock()
        self.path = output_directory / f"divergent-{settings['name']}.jsonl"
        self.chunks_by_cursor = {(0, 0): Chunk("0", None, settings["first_lsn"])}
        self.databases: list[Database] = []
        self.random = random.Random(f"{config['seed']}-{settings['name']}")

    def write_event(self, event: JsonObject) -> None:
        line = json.dumps(event, separators=(",", ":")) + "\n"
        with self.lock, self.path.open("a") as file:
            file.write(line)

    def record_call(
        self, database: str, operation: str, function: Callable[..., Any], **fields: Any
    ) -> Any:
        event, result = (
            {"operation": operation, "database": database, "start": time.time(), **fields},
            None,
        )
        try:
            event["result"] = result = function()
        except PagestoreError as error:
            event["error"], event["message"] = error.code.name, error.message[:400]
        self.write_event({**event, "end": time.time()})
        return result

    def register_chunk(self, chunk: Chunk) -> None:
        assert chunk.parent
        self.chunks_by_cursor[chunk.end_lsn, chunk.last_record_crc] = chunk
        self.write_event(
            {
                "operation": "chunk",
                "id": chunk.id,
                "parent": chunk.parent.id,
                "crc": chunk.last_record_crc,
                "operations": chunk.operations,
            }
        )

    def create_branch(self, parent: "Database") -> None:
        name, newest_lsn = (
            f"{self.settings['name']}{next(self.counter)}",
            parent.acknowledged.end_lsn,
        )
        lsn = self.random.choice(
            [
                None,
                None,
                parent.choose_old_lsn(),
                parent.choose_old_lsn(),
                newest_lsn - self.random.randrange(20000),
                parent.sent.end_lsn,
            ]
        )
        retention_seconds = self.random.choice(self.settings["retention_seconds"])
        arguments = ["--retention", retention_seconds] + (
            [] if lsn is None else ["--lsn", format_lsn(lsn)]
        )
        branch_lsn = self.record_call(
            name,
            "branch",
            lambda: parse_lsn(
                run_command("database", "branch", name, "--from", parent.name, *arguments)[
                    "branch"
                ]["lsn"]
            ),
            parent=parent.name,
            lsn=lsn,
            retention_seconds=retention_seconds,
        )
        if branch_lsn is None:
            self.record_call(
                name,
                "delete",
                lambda: run_command("database", "delete", name, "--force"),
                is_cleanup=True,
            )
            return
        deadline = time.monotonic() + 60
        while parent.acknowledged.end_lsn < branch_lsn and time.monotonic() < deadline:
            time.sleep(0.01)
        chunk = parent.acknowledged
        while chunk.start_lsn >= branch_lsn:
            assert chunk.parent
            chunk = chunk.parent
        if chunk.end_lsn != branch_lsn:
            chunk = chunk.take_prefix(f"p{next(self.counter)}", branch_lsn)
            self.register_chunk(chunk)
        self.databases.append(Database(self, name, chunk, retention_seconds, parent))

    def run_load(self) -> None:
        name, retention_seconds = f"{self.settings['name']}0", self.settings["retention_seconds"][0]
        self.record_call(
            name,
            "create",
            lambda: run_command(
                "database",
                "create",
                name,
                "--shards",
                self.settings["shard_count"],
                "--stripe-size",
                self.settings["stripe_size"],
                "--retention",
                retention_seconds,
            )["id"],
            retention_seconds=retention_seconds,
        )
        self.databases.append(
            Database(self, name, self.chunks_by_cursor[0, 0], retention_seconds, None)
        )
        closers = []
        while not is_load_stopped():
            deadline = (
                time.monotonic() + self.random.uniform(0.2, 1.8) * self.settings["branch_seconds"]
            )
            while time.monotonic() < deadline and not is_load_stopped():
                time.sleep(0.1)
            if (
                not is_load_stopped()
                and (parent := self.random.choice(self.databases)).acknowledged.parent
            ):
                self.create_branch(parent)
            if len(self.databases) > self.settings["database_count"]:
                closers.append(
                    start_thread(
                        self.databases.pop(self.random.randrange(len(self.databases) - 1)).close,
                        True,
                    )
                )
        for thread in closers + [
            start_thread(database.close, False) for database in self.databases
        ]:
            thread.join()


def start_thread(function: Callable[..., None], *arguments: Any) -> threading.Thread:
    def run_function() -> None:
        try:
            function(*arguments)
        except Exception:
            (output_directory / f"divergent_failure_{os.getpid()}_{time.time()}").write_text(
                traceback.format_exc()
            )

    thread = threading.Thread(target=run_function)
    thread.start()
    return thread


class Database:
    def __init__(
        self,
        family: Family,
        name: str,
        chunk: Chunk,
        retention_seconds: int,
        parent: "Database | None",
    ) -> None:
        self.family, self.name, self.settings, self.retention_seconds = (
            family,
            name,
            family.settings,
            retention_seconds,
        )
        self.acknowledged = self.sent = chunk
        self.random = random.Random(f"{config['seed']}-{name}")
        self.is_stopped, self.progress_time = False, 0.0
        self.history: list[tuple[float, Chunk]] = (
            [
                (time.time(), old_chunk)
                for _, old_chunk in parent.history[-3000:]
                if old_chunk.end_lsn <= chunk.end_lsn
            ]
            if parent
            else []
        )
        self.history.append((time.time(), chunk))
        self.marked_lsns = [chunk.end_lsn]
        self.shared_client: Client | None = None
        self.idle_until = time.time() + (
            self.random.choice(self.settings["branch_idle_seconds"]) if parent else 0
        )
        self.threads = [start_thread(self.run_writer, number) for number in range(3)]
        self.threads += [
            start_thread(self.run_reader, kind)
            for kind in (
                "acknowledged",
                "sent",
                "sent",
                "shared",
                *["wide"] * self.settings["wide_reader_count"],
            )
        ] + [start_thread(self.run_operations)]

    def record_call(self, operation: str, function: Callable[..., Any], **fields: Any) -> Any:
        return self.family.record_call(self.name, operation, function, **fields)

    def open_client(self, factory: Callable[..., Client], *arguments: int) -> Client:
        clients: list[Client] = []

        def add_client() -> bool:
            clients.append(factory(self.name, *arguments))
            return True

        for _ in range(100):
            if self.record_call("open", add_client, has_short_timeout=bool(arguments)):
                return clients[0]
            time.sleep(0.2)
        raise RuntimeError(f"cannot open database={self.name}")

    def run_writer(self, number: int) -> None:
        """Takes over if the present writer stalls, and otherwise at random. Writer 0 uses the
        Python client, and writer 2 a short timeout.
        """
        client = self.open_client(CppClient if number else PythonClient, *[700] * (number == 2))
        if number == 0:
            self.shared_client = client
        while not self.is_stopped:
            time.sleep(0.05)
            if time.time() < self.idle_until or (
                time.time() < self.progress_time + self.random.uniform(0.2, 3)
                and self.random.random() > 0.05 / self.settings["takeover_seconds"]
            ):
                continue
            self.progress_time, writer_id = time.time(), next(self.family.counter)
            cursor = self.record_call(
                "open_writer", client.open_writer, writer=writer_id, has_short_timeout=number == 2
            )
            if cursor is None:
                continue
            chunk = self.family.chunks_by_cursor[cursor[0], cursor[1]]
            self.advance_history(chunk)
            while not self.is_stopped and time.time() >= self.idle_until:
                start_time, chunks = time.monotonic(), []
                for _ in range(self.random.choice(self.settings["pipeline_depths"])):
                    chunk = Chunk(str(next(self.family.counter)), chunk)
                    record_count = self.random.choice(self.settings["record_counts"])
                    for index in range(record_count):
                        chunk.write_random_record(
                            self.random, self.settings, index == record_count - 1
                        )
                    self.family.register_chunk(chunk)
                    chunks.append(chunk)
                self.sent = chunk
                results = self.record_call(
                    "append",
                    partial(client.append_chunks, chunks),
                    writer=writer_id,
                    chunks=[c.id for c in chunks],
                    has_short_timeout=number == 2,
                )
                for other in chunks:
                    other.content = bytearray()
                if results:
                    self.advance_history(chunks[len(results) - 1])
                    if self.random.random() < 0.2:
                        self.read_keys(
                            client,
                            chunks[len(results) - 1],
                            chunks[len(results) - 1].end_lsn,
                            "own",
                            has_short_timeout=number == 2,
                        )
                if len(results or []) != len(chunks):
                    break
                if self.random.random() < self.settings["idle_probability"]:
                    self.idle_until = time.time() + self.random.choice(
                        self.settings["branch_idle_seconds"]
                    )
                time.sleep(
                    max(
                        0,
                        start_time
                        + (chunk.end_lsn - chunks[0].start_lsn)
                        / 1e6
                        / self.settings["log_mb_per_s"]
                        - time.monotonic(),
                    )
                )
        if number:
            client.close()

    def advance_history(self, chunk: Chunk) -> None:
        self.progress_time = time.time()
        if chunk.end_lsn > self.acknowledged.end_lsn:
            self.acknowledged = chunk
            self.history.append((time.time(), chunk))

    def choose_old_chunk(self) -> Chunk:
        for attempt in range(6):
            acknowledgement_time, chunk = self.history[
                -1 - int(self.random.random() * len(self.history) / 2**attempt)
            ]
            if acknowledgement_time > time.time() - self.retention_seconds - self.random.choice(
                [0, 0, 5, 40]
            ):
                break
        return chunk

    def choose_old_lsn(self) -> int:
        chunk = self.choose_old_chunk()
        return (
            chunk.end_lsn
            if self.random.random() < 0.3 or not chunk.operations
            else self.random.randint(chunk.operations[0][0], chunk.end_lsn)
        )

    def convert_size(self, block_count: int) -> float:
        """Returns the size in the blocks of the operations; a fraction is a wrong answer."""
        block_step: int = self.settings["block_step"]
        return (block_count - 1) / block_step + 1 if block_count > 0 else block_count

    def list_scaled_forks(self, client: CppClient, lsn: int) -> list[tuple[float, ...]]:
        return [(*entry[:3], self.convert_size(entry[3])) for entry in client.list_forks(lsn)]

    def run_shard_command(self, operation: str, arguments: list[str]) -> str:
        """Returns the cutover LSN, or "" if the operation has none."""
        return str(run_command("shard", operation, self.name, *arguments).get("cutover_lsn", ""))

    def create_lease(self, lsn: int, duration_seconds: int) -> bool:
        options = ["--lsn", format_lsn(lsn), f"--duration={duration_seconds}"]
        return bool(run_command("database", "lease", self.name, *options))

    def read_scaled_keys(
        self, client: Client, keys: list[Key], lsn: int, hint: int
    ) -> Sequence[float]:
        if keys[0][3] == SIZE_BLOCK:
            return list(map(self.convert_size, client.read_keys(keys, lsn, hint)))
        return client.read_keys(
            [(*key[:3], key[3] * self.settings["block_step"]) for key in keys], lsn, hint
        )

    def read_keys(
        self, client: Client, chunk: Chunk, lsn: int, position: str, **fields: Any
    ) -> None:
        if not chunk.operations:
            return
        if position == "wide":
            keys = [
                (*key, 0, self.random.randrange(chunk.sizes[key] + 2))
                for key in self.random.choices(list(chunk.sizes) or [()], k=48)
                if key
            ]
            keys += [
                (o[2], o[3], 0, o[4]) for o in chunk.operations[:8] if o[1] in ("image", "delta")
            ]
        elif self.random.random() < 0.15:
            keys = self.random.sample(FORK_KEYS, self.random.choice([1, 4, len(FORK_KEYS)]))
        else:
            keys = [
                (o[2], o[3], 0, o[4])
                for o in self.random.choices(chunk.operations, k=self.random.choice([1, 2, 6]))
                if o[1] in ("image", "delta")
            ]
            for key in self.random.choices(
                FORK_KEYS, k=self.random.choice([0, 1, 6]) if keys else 2
            ):
                keys.append((*key[:3], self.random.randrange(chunk.sizes.get(key[:2], 0) + 3)))
        if not keys:
            return
        hint = (
            lsn - int(self.random.expovariate(1 / 50000))
            if isinstance(client, CppClient) and self.random.random() < 0.2
            else 0
        )
        self.record_call(
            "read",
            lambda: self.read_scaled_keys(client, keys, lsn, hint),
            keys=keys,
            lsn=lsn,
            hint=hint,
            position=position,
            **fields,
        )

    def run_reader(self, kind: str) -> None:
        """The kind `sent` reads within the appends that are not acknowledged yet, and `wide` reads
        many random pages.
        """
        while kind == "shared" and self.shared_client is None:
            time.sleep(0.1)
        client = self.shared_client if kind == "shared" else self.open_client(CppClient)
        assert client
        while not self.is_stopped:
            time.sleep(self.random.uniform(0, 2) * self.settings["read_interval_seconds"])
            if time.time() < self.idle_until - 0.5 and self.settings["has_idle_readers"]:
                time.sleep(0.1)
                continue
            draw = self.random.random()
            if kind == "sent" or (kind == "shared" and draw < 0.3):
                chunk, position = self.sent, "sent"
                while (
                    chunk.parent
                    and chunk.start_lsn > self.acknowledged.end_lsn
                    and self.random.random() < 0.7
                ):
                    chunk = chunk.parent
            else:
                chunk, position = (
                    (self.acknowledged, "latest")
                    if draw < 0.5
                    else (self.choose_old_chunk(), "old")
                )
            if kind == "wide":
                chunk, position = (
                    self.acknowledged if draw < 0.8 else self.choose_old_chunk(),
                    "wide",
                )
            if not chunk.operations:
                continue
            lsn = self.random.choice(
                [
                    chunk.end_lsn,
                    self.random.choice(chunk.operations)[0],
                    self.random.randint(chunk.operations[0][0], chunk.end_lsn),
                ]
            )
            if (
                position == "old"
                and draw > 0.85
                and self.marked_lsns[-1] > chunk.operations[0][0] - (1 << 28)
            ):
                lsn, position = (
                    min(
                        self.random.choice(self.marked_lsns[-4:])
                        + self.random.choice([0, 0, 1, -1, 60]),
                        self.acknowledged.end_lsn,
                    ),
                    "marked",
                )
            if kind == "acknowledged" and self.random.random() < 0.03:
                assert isinstance(client, CppClient)
                self.record_call(
                    "list",
                    partial(self.list_scaled_forks, client, lsn),
                    lsn=lsn,
                    position=position,
                )
                self.record_call("commit_lsn", client.get_commit_lsn)
            else:
                self.read_keys(client, chunk, lsn, position)
        if kind != "shared":
            client.close()

    def run_operations(self) -> None:
        while True:
            deadline = (
                time.monotonic() + self.random.uniform(0, 2) * self.settings["operation_seconds"]
            )
            while time.monotonic() < deadline and not self.is_stopped:
                time.sleep(0.05)
            if self.is_stopped:
                return
            shards = self.record_call(
                "show",
                lambda: sorted(
                    [shard["hash_range"], shard["id"], len(shard.get("partitions") or [0])]
                    for shard in run_command("database", "show", self.name)["shards"]
                    if shard["state"] == "active"
                ),
            )
            if not shards:
                continue
            index, draw = self.random.randrange(len(shards)), self.random.random()
            arguments = ["--shard", shards[index][1]]
            if draw < 0.1:
                lsn, duration_seconds = self.choose_old_lsn(), self.random.randint(3, 25)
                if self.record_call(
                    "lease",
                    partial(self.create_lease, lsn, duration_seconds),
                    lsn=lsn,
                    duration_seconds=duration_seconds,
                ):
                    self.marked_lsns.append(lsn)
                continue
            if draw < 0.3:
                operation = "migrate"
            elif self.random.random() < (len(shards) - 1) / (2 * self.settings["shard_count"]):
                operation, arguments = (
                    "merge",
                    [*arguments, "--with", shards[index - 1 if index else 1][1]],
                )
            else:
                operation = "split"
            (output_directory / "operation_started").touch()
            reply = self.record_call(
                operation,
                partial(self.run_shard_command, operation, arguments),
                arguments=arguments,
            )
            if reply:
                self.marked_lsns.append(parse_lsn(reply))

    def close(self, is_deleted: bool) -> None:
        """Ends the load, records the end of the log, and reads every page at two LSNs."""
        self.is_stopped = True
        for thread in self.threads:
            thread.join()
        assert self.shared_client
        self.shared_client.close()
        client = self.open_client(CppClient)
        for _ in range(5):
            if cursor := self.record_call(
                "open_writer", client.open_writer, writer=next(self.family.counter), is_final=True
            ):
                for chunk in (
                    self.family.chunks_by_cursor[cursor[0], cursor[1]],
                    self.choose_old_chunk(),
                ):
                    keys = [
                        (*key[:3], block)
                        for key in FORK_KEYS
                        for block in range(chunk.sizes.get(key[:2], 0) + 2)
                    ]
                    for batch in [FORK_KEYS] + [
                        keys[offset : offset + 256] for offset in range(0, len(keys), 256)
                    ]:
                        if not self.record_call(
                            "read",
                            partial(self.read_scaled_keys, client, batch, chunk.end_lsn, 0),
                            keys=batch,
                            lsn=chunk.end_lsn,
                            hint=0,
                            position="sweep",
                        ):
                            break
                break
        client.close()
        if is_deleted:
            self.record_call(
                "delete", lambda: bool(run_command("database", "delete", self.name, "--force"))
            )


def main() -> None:
    processes = [
        multiprocessing.Process(
            target=lambda settings=settings: start_thread(Family(settings).run_load).join()
        )
        for settings in config["families"]
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()


if __name__ == "__main__":
    main()
