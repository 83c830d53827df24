"""Creates databases, appends recorded WAL, reads, runs admin commands, and records every call. It
judges nothing.

Usage: python3 -m tools.promise_check.recorder CONFIG_FILE WORKLOAD_DIRECTORY OUTPUT_DIRECTORY
Creates OUTPUT_DIRECTORY/ready when the load runs. A database that has received all WAL is read
completely, deleted and replaced. OUTPUT_DIRECTORY/stop ends the load, after which each database is
read completely.
"""

import ctypes
import json
import mmap
import multiprocessing
import random
import sys
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Any

import pagestore
from pagestore import ErrorCode, Fork, ForkId, PageKey, PagestoreError, Relation
from pagestore.messages import WalChunk

from tests.support.wire.connection import ConnectionPool
from tests.support.wire.messages import Error, GetPages, GetRoute, ReadTarget, Refusal
from tools.promise_check.common import (
    SIZE_BLOCK,
    TABLESPACE_OID,
    JsonObject,
    Key,
    Oracle,
    format_lsn,
    hash_fork_list,
    hash_masked_page,
    parse_lsn,
    read_wal,
)
from tools.promise_check.node import (
    PORTS,
    get_authority_directory,
    get_seed_addresses,
    get_state_file,
)
from tools.promise_check.programs import AdapterProcess, run_cli_command

READ_INTERVAL_SECONDS = {
    "page": 0.01,
    "hint": 0.02,
    "fsm": 0.03,
    "size": 0.05,
    "list": 0.5,
    "future": 0.3,
}
WRITER_LIFETIME_APPENDS = 300
RING_SIZE = 8
CONCURRENT_READ_COUNT = 64

config = json.loads(Path(sys.argv[1]).read_text())
workload_directory, output_directory = Path(sys.argv[2]), Path(sys.argv[3])
oracle = Oracle(workload_directory)
end_lsns, last_index = oracle.end_lsns, len(oracle.end_lsns) - 1
seed_addresses = get_seed_addresses(config)
authority_directory = get_authority_directory(config)


def classify_key(key: Key) -> str:
    return "size" if key[3] == SIZE_BLOCK else "fsm" if key[2] == 1 else "page"


keys_by_class = {
    name: [key for key in oracle.versions if classify_key(key) == name]
    for name in ("size", "fsm", "page")
}


def make_key(key: Key) -> PageKey:
    return PageKey(Relation(TABLESPACE_OID + (key[0] == 0), key[0], key[1]), Fork(key[2]), key[3])


run_command = partial(run_cli_command, config)


class PythonClient:
    def __init__(self, database_name: str) -> None:
        credentials = pagestore.Credentials.load_directory(authority_directory)
        self.database = pagestore.Client(seed_addresses, credentials).open_database(database_name)
        self.writers: list[pagestore.Writer] = []  # The current one, and its predecessor.

    def open_writer(self) -> int:
        self.writers = [self.database.open_writer(), *self.writers[:1]]
        return self.writers[0].initial_cursor.end_lsn

    def get_commit_lsn(self) -> int:
        return self.database.get_commit_lsn()

    def append_wal(self, writer_index: int, lsns: list[int], content: bytes) -> list[int]:
        return [self.writers[writer_index].append(WalChunk(lsns[0], content))] * (len(lsns) - 1)

    def read_keys(self, keys: list[Key], lsn: int, _hint: int = 0) -> list[int]:
        page_keys = [make_key(key) for key in keys]
        if keys[0][3] != SIZE_BLOCK:
            return [
                hash_masked_page(page.content, key[2])
                for key, page in zip(keys, self.database.get_pages(page_keys, lsn), strict=False)
            ]
        sizes = self.database.get_block_counts(
            [ForkId(key.relation, key.fork) for key in page_keys], lsn
        )
        return [-1 if size is None else size for size in sizes]


class CppClient(AdapterProcess):
    def __init__(self, database_name: str) -> None:
        super().__init__(config, database_name)

    def open_writer(self) -> int:
        return self.exchange_request(b"open_writer\n")[0]


class SharedState:
    """What the workers of one database share. All values are chunk indexes."""

    def __init__(self, database_name: str) -> None:
        with open(get_state_file(config, database_name), "w+b") as file:
            file.truncate(24)
            mapping = mmap.mmap(file.fileno(), 24)
        self.acknowledged_index, self.retention_index, self.is_stopped = (
            ctypes.c_int64.from_buffer(mapping, offset) for offset in (0, 8, 16)
        )
        self.cutover_indexes = multiprocessing.Array("q", RING_SIZE, lock=False)
        self.leased_indexes = multiprocessing.Array("q", RING_SIZE, lock=False)


class Worker:
    """One process with one client and one history file."""

    def __init__(self, settings: JsonObject, name: str, library: str, shared: SharedState) -> None:
        self.settings, self.database_name, self.shared = settings, settings["name"], shared
        self.path = output_directory / f"history-{self.database_name}-{name}-{library}.jsonl"
        self.random = random.Random(f"{config['seed']}-{self.database_name}-{name}-{library}")
        self.explanation_count = 0
        client_class = CppClient if library == "cpp" else PythonClient
        while library != "cli" and not self.record_call(
            "open", partial(self.open_client, client_class)
        ):
            if (output_directory / "stop").exists():
                sys.exit(1)

    def open_client(self, client_class: Callable[[str], PythonClient | CppClient]) -> bool:
        self.client = client_class(self.database_name)
        return True

    def record_call(self, operation: str, function: Callable[..., Any], **fields: Any) -> Any:
        """Returns the result of function(), or None after a PagestoreError."""
        event = {"operation": operation, "start": round(time.time(), 5), **fields}
        result = None
        try:
            event["result"] = result = function()
        except PagestoreError as error:
            event["error"], event["message"] = error.code.name, error.message[:400]
        event["end"] = round(time.time(), 5)
        with self.path.open("a") as file:
            file.write(json.dumps(event, separators=(",", ":")) + "\n")
        return result

    def wait_for_turn(self, delay_seconds: float, is_reader: bool = True) -> bool:
        """Returns False at the end of the load. The readers of a database with idle_seconds pause
        together.
        """
        deadline, idle_seconds = (
            time.monotonic() + delay_seconds,
            self.settings.get("idle_seconds", 0) * is_reader,
        )
        while not self.shared.is_stopped.value:
            remaining_seconds = deadline - time.monotonic()
            if remaining_seconds <= 0 and (
                not idle_seconds or time.time() % (1.5 * idle_seconds) > idle_seconds
            ):
                return True
            time.sleep(min(remaining_seconds, 0.2) if remaining_seconds > 0 else 0.02)
        return False

    def run_writer(self) -> None:
        index, append_count, delay_seconds, last_index = (
            None,
            0,
            0,
            self.settings.get("chunk_count", len(end_lsns) - 1),
        )
        while (
            self.wait_for_turn(delay_seconds, self.settings.get("has_idle_writer", False))
            and index != last_index
        ):
            has_fenced_writer = index is not None and append_count % WRITER_LIFETIME_APPENDS == 0
            if index is None or has_fenced_writer:
                if (end_lsn := self.record_call("open_writer", self.client.open_writer)) is None:
                    index = None
                    continue
                index = oracle.get_index(end_lsn)
            start_time, indexes = time.monotonic(), [index]
            for _ in range(self.random.choice(self.settings.get("pipeline_depths", [1, 1, 2, 6]))):
                indexes += [
                    min(
                        indexes[-1]
                        + self.random.choice(self.settings.get("chunks_per_append", [1, 1, 1, 3])),
                        last_index,
                    )
                ] * (indexes[-1] < last_index)
            lsns = [end_lsns[value] for value in indexes]
            content = read_wal(workload_directory / "wal", lsns[0], lsns[-1])
            if has_fenced_writer:
                self.record_call(
                    "fenced_append", partial(self.client.append_wal, 1, lsns, content), lsns=lsns
                )
            append_count += 1
            results = self.record_call(
                "append", partial(self.client.append_wal, 0, lsns, content), lsns=lsns
            )
            if results:
                self.shared.acknowledged_index.value = indexes[len(results)]
            index = indexes[-1] if results and len(results) == len(lsns) - 1 else None
            delay_seconds = (
                start_time + len(content) / 1e6 / self.settings["log_mb_per_s"] - time.monotonic()
            )

    def choose_key(self, index: int, key_class: str) -> Key:
        """Prefers the keys that change shortly before or after index."""
        for attempt in range(12 if self.random.random() < 0.75 else 0):
            distance = int(self.random.expovariate(1 / (1 + attempt * attempt))) - (
                self.random.random() < 0.2
            )
            numbers = oracle.chunk_keys[min(max(index - distance, 0), last_index)]
            offset = 4 * int(self.random.random() * len(numbers) / 4)
            if numbers and classify_key(key := tuple(numbers[offset : offset + 4])) == key_class:
                return key
        return self.random.choice(keys_by_class[key_class])

    def choose_lsn(self) -> tuple[str, int]:
        newest_index, oldest_index, draw = (
            self.shared.acknowledged_index.value,
            self.shared.retention_index.value,
            self.random.random(),
        )
        if draw < 0.1:
            position, index = (
                "cutover",
                self.random.choice(self.shared.cutover_indexes) + self.random.choice([0, 0, 1, -1]),
            )
        elif draw < 0.17:
            position, index = "lease", self.random.choice(self.shared.leased_indexes)
        elif draw < 0.3:
            position, index = (
                "retention",
                oldest_index + self.random.choice([0, 0, 0, 1, -1, 2, -20]),
            )
        elif draw < 0.5:
            position, index = (
                "old",
                self.random.randint(min(oldest_index, newest_index), newest_index),
            )
        else:
            position, index = "latest", newest_index
        index = min(max(index, 0), newest_index)
        # No record ends within 24 bytes after the end of another.
        return position, end_lsns[index] + (
            self.random.choice([0, 0, 1, 16]) if index < newest_index else 0
        )

    def read_keys(
        self, operation: str, keys: list[Key], lsn: int, hint: int = 0, **fields: Any
    ) -> None:
        results = self.record_call(
            operation,
            lambda: self.client.read_keys(keys, lsn, hint),
            keys=keys,
            lsn=lsn,
            hint=hint,
            **fields,
        )
        index = oracle.get_index(lsn)
        for key, result in zip(keys, results or [], strict=False):
            if (
                result != oracle.get_version(key, index)[1]
                and not fields.get("is_wrong_hint")
                and self.explanation_count < 3
            ):
                self.explanation_count += (
                    1  # Diagnostics for a mismatch, which the checker reports.
                )
                self.record_call(
                    "reread", partial(self.client.read_keys, [key], lsn), key=key, lsn=lsn
                )
                self.record_call(
                    "explain",
                    partial(
                        run_command,
                        "page",
                        "explain",
                        self.database_name,
                        "--relation",
                        f"{TABLESPACE_OID + (key[0] == 0)}/{key[0]}/{key[1]}",
                        "--fork",
                        ("main", "fsm", "vm", "init")[key[2]],
                        "--block",
                        key[3],
                        "--lsn",
                        format_lsn(lsn),
                    ),
                    key=key,
                    lsn=lsn,
                )

    def list_forks(self, lsn: int, position: str) -> None:
        def describe_list() -> JsonObject:
            assert isinstance(self.client, CppClient)
            entries, index = self.client.list_forks(lsn), oracle.get_index(lsn)
            list_hash = hash_fork_list(entries)
            difference = (
                set(entries) ^ set(oracle.list_forks(index))
                if list_hash != oracle.fork_list_hashes[index]
                else []
            )
            return {"hash": list_hash, "count": len(entries), "difference": sorted(difference)[:10]}

        self.record_call("list", describe_list, lsn=lsn, position=position)

    def run_reader(self, read_class: str) -> None:
        while self.wait_for_turn(
            READ_INTERVAL_SECONDS[read_class]
            * self.settings.get("read_interval_factor", 1)
            * (4 if isinstance(self.client, PythonClient) else 1)
        ):
            position, lsn = self.choose_lsn()
            if read_class == "list":
                self.list_forks(lsn, position)
                self.record_call("commit_lsn", self.client.get_commit_lsn)
                continue
            if read_class == "future":
                position = "beyond_log" if self.random.random() < 0.05 else "future"
                lsn = end_lsns[
                    min(
                        self.shared.acknowledged_index.value + self.random.randint(1, 20),
                        last_index,
                    )
                ]
                lsn += (1 << 32) * (position == "beyond_log")
            index, hint, is_wrong_hint = oracle.get_index(lsn), 0, False
            key_class = {
                "future": "page",
                "hint": self.random.choice(["page", "page", "size"]),
            }.get(read_class, read_class)
            key_count = self.random.choice(
                [1, 1, 2] if isinstance(self.client, PythonClient) else [1, 1, 3, 12]
            )
            keys = [self.choose_key(index, key_class) for _ in range(key_count)]
            if read_class == "page" and key_count == 12 and self.random.random() < 0.4:
                keys = [(*keys[0][:3], max(keys[0][3] - 20, 0) + offset) for offset in range(40)]
            if read_class == "hint":
                hint_index = max(oracle.get_version(key, index)[0] for key in keys)
                if is_wrong_hint := self.random.random() < 0.1:
                    hint_index = max(hint_index - self.random.randint(1, 300), 1)
                # A key that only the base backup has written was last modified below the start of
                # the log.
                hint = (
                    min(end_lsns[hint_index], lsn)
                    if hint_index or self.random.random() < 0.5
                    else 1 << 24
                )
            self.read_keys(
                "read",
                keys,
                lsn,
                hint,
                position=position,
                **({"is_wrong_hint": True} if is_wrong_hint else {}),
            )

    def run_single_page_reader(self) -> None:
        """Offers reads_per_s calls of one page each, and makes up for a delay of up to 1 s."""
        assert isinstance(self.client, CppClient)
        due_time = time.monotonic()
        while self.wait_for_turn(due_time - time.monotonic()):
            due_time = max(due_time, time.monotonic() - 1)
            due_time += CONCURRENT_READ_COUNT / self.settings["reads_per_s"]
            index = self.shared.acknowledged_index.value
            keys = [self.choose_key(index, "page") for _ in range(CONCURRENT_READ_COUNT)]
            self.record_call(
                "read",
                partial(self.client.request_keys, "single_pages", keys, end_lsns[index]),
                keys=keys,
                lsn=end_lsns[index],
                hint=0,
                position="latest",
                call_count=len(keys),
            )

    def run_new_clients(self) -> None:
        """Opens a new C++ client every 0.5 s, as a starting compute does, and reads one page."""

        while self.wait_for_turn(0.5):
            assert isinstance(self.client, CppClient)
            self.client.close()
            if self.record_call("open", partial(self.open_client, CppClient)):
                index = self.shared.acknowledged_index.value
                self.read_keys(
                    "read", [self.choose_key(index, "page")], end_lsns[index], position="latest"
                )

    def run_shard_operations(self) -> None:
        operation_count = 0
        while self.wait_for_turn(
            self.random.uniform(0, 2) * self.settings["operation_seconds"], False
        ):
            shards = self.record_call(
                "show",
                lambda: [
                    [shard["hash_range"], shard["id"], shard["replicas"]]
                    for shard in run_command("database", "show", self.database_name)["shards"]
                    if shard["state"] == "active"
                ],
            )
            if not shards:
                continue
            shards.sort()
            index, draw = self.random.randrange(len(shards)), self.random.random()
            arguments = ["--shard", shards[index][1]]
            if draw < 0.2:
                operation = "migrate"
            elif self.random.random() < (len(shards) - 1) / (2 * self.settings["shard_count"]):
                operation, arguments = (
                    "merge",
                    [*arguments, "--with", shards[index - 1 if index else 1][1]],
                )
            else:
                first, last = (int(text, 16) for text in shards[index][0].split("-"))
                if last - first < 4:
                    continue
                operation, arguments = (
                    "split",
                    arguments + ["--cut-hash", f"{(first + last) // 2:08x}"] * (draw < 0.7),
                )
            (output_directory / "operation_started").touch()
            reply = self.record_call(
                operation,
                partial(run_command, "shard", operation, self.database_name, *arguments),
                arguments=arguments,
            )
            if reply and "cutover_lsn" in reply:
                operation_count += 1
                self.shared.cutover_indexes[operation_count % RING_SIZE] = oracle.get_index(
                    parse_lsn(reply["cutover_lsn"])
                )

    def create_branch(self) -> multiprocessing.Process | None:
        """Starts the load on a new branch at the newest or an older LSN. It continues with the same
        WAL.
        """
        self.branch_count = getattr(self, "branch_count", 0) + 1
        name, newest_index = (
            f"{self.database_name}b{self.branch_count}",
            self.shared.acknowledged_index.value,
        )
        index = self.random.choice(
            [
                None,
                self.random.randint(
                    min(self.shared.retention_index.value + 50, newest_index), newest_index
                ),
            ]
        )
        arguments = (
            []
            if index is None
            else ["--lsn", format_lsn(end_lsns[index] + self.random.choice([0, 8]))]
        )
        lsn = self.record_call(
            "branch",
            lambda: parse_lsn(
                run_command("database", "branch", name, "--from", self.database_name, *arguments)[
                    "branch"
                ]["lsn"]
            ),
            **({} if index is None else {"lsn": end_lsns[index]}),
        )
        if lsn is None:
            time.sleep(1)
            return None
        branch_index = oracle.get_index(lsn)
        return start_database({**self.settings, "name": name, "branch_index": branch_index})

    def delete_database(self) -> None:
        """Repeats a failed deletion once, as an operator does after a loss of etcd."""
        arguments = ["database", "delete", self.database_name, "--force"]
        if self.record_call("delete", partial(run_command, *arguments)) is None:
            self.record_call("delete", partial(run_command, *arguments))

    def run_leases(self) -> None:
        lease_count = 0
        while self.wait_for_turn(
            self.random.uniform(0, 2) * self.settings["lease_interval_seconds"], False
        ):
            newest_index = self.shared.acknowledged_index.value
            index = self.random.randint(
                min(self.shared.retention_index.value, newest_index), newest_index
            )
            duration_seconds = self.random.randint(3, 25)
            if (
                self.record_call(
                    "lease",
                    partial(
                        run_command,
                        "database",
                        "lease",
                        self.database_name,
                        "--lsn",
                        format_lsn(end_lsns[index]),
                        "--duration",
                        duration_seconds,
                    ),
                    lsn=end_lsns[index],
                    duration_seconds=duration_seconds,
                )
                is not None
            ):
                lease_count += 1
                self.shared.leased_indexes[lease_count % 2 :: 2] = [index] * (RING_SIZE // 2)

    def run_prober(self) -> None:
        """Asks every shard whose range has one key, on every shard worker, without retries."""
        assert isinstance(self.client, PythonClient)
        recorded_version, database_id = None, self.client.database.get_route().database_id
        self.pool = ConnectionPool(pagestore.Credentials.load_directory(authority_directory))
        controllers = seed_addresses.split(",")
        addresses = [
            f"{address}:{PORTS['shard-server'] + worker_index}"
            for host, address in config["addresses"].items()
            if host.startswith("shard")
            for worker_index in range(config["shard_worker_count"])
        ]
        while self.wait_for_turn(0.15 * self.settings.get("read_interval_factor", 1)):
            try:
                route = self.pool.send_request(
                    controllers[0], GetRoute(self.database_name, database_id), 1
                )
            except PagestoreError:
                controllers.reverse()
                continue
            self.shared.retention_index.value = max(oracle.get_index(route.retention_lsn), 0)
            if (route.map.version, route.retention_lsn) != recorded_version:
                recorded_version = route.map.version, route.retention_lsn
                self.record_call(
                    "map",
                    partial(describe_shards, route.map.partitions),
                    version=route.map.version,
                    retention_lsn=route.retention_lsn,
                    logical_shards=describe_shards(route.map.shards),
                )
            _, lsn = self.choose_lsn()
            key = self.choose_key(
                oracle.get_index(lsn), self.random.choice(["page", "page", "fsm"])
            )
            stripe_hash = pagestore.keys.compute_stripe_hash(
                make_key(key), route.map.stripe_size_pages
            )
            unreachable_addresses: set[str] = set()
            shards = [
                shard
                for shard in route.map.partitions
                if shard.range.first <= stripe_hash <= shard.range.last
            ]
            for shard in sorted(shards, key=lambda s: max(s.start_lsn - lsn, lsn - s.end_lsn, 0))[
                :3
            ]:
                placed_addresses = [
                    replica.address
                    for placement in route.partitions
                    if placement.shard_id == shard.id
                    for replica in placement.replicas
                ]
                for address in {
                    *placed_addresses,
                    *self.random.sample(addresses, 2),
                } - unreachable_addresses:
                    target = ReadTarget(
                        route.database_id,
                        shard.id,
                        shard.range,
                        route.map.version,
                        lsn,
                        max_replay_wait_ms=100,
                    )
                    self.record_call(
                        "probe",
                        partial(self.probe_shard, address, target, key, unreachable_addresses),
                        keys=[key],
                        lsn=lsn,
                        shard_id=shard.id,
                        address=address,
                    )

    def probe_shard(
        self, address: str, target: ReadTarget, key: Key, unreachable_addresses: set[str]
    ) -> list[int]:
        try:
            reply = self.pool.send_request(address, GetPages(target, [make_key(key)]), 0.5).result
        except PagestoreError as error:
            if error.message.startswith(address):
                unreachable_addresses.add(address)
            raise PagestoreError(
                error.code,
                error.message[:20] if error.code == ErrorCode.UNAVAILABLE else error.message,
            ) from error
        if isinstance(reply, Refusal):
            raise PagestoreError(ErrorCode.WRONG_SHARD, "")
        if isinstance(reply[0], Error):
            raise PagestoreError(reply[0].code, reply[0].message)
        return [hash_masked_page(reply[0].page, key[2])]

    def read_all_pages(self) -> None:
        newest_index = self.shared.acknowledged_index.value
        self.record_call("open_writer", self.client.open_writer)
        for index in (
            newest_index,
            (newest_index + min(self.shared.retention_index.value, newest_index)) // 2,
        ):
            self.list_forks(end_lsns[index], "sweep")
            keys = [
                (*entry[:3], block)
                for entry in oracle.list_forks(index)
                for block in range(entry[3])
            ]
            deadline = time.monotonic() + 40
            for offset in range(0, len(keys), 256):
                if time.monotonic() < deadline:
                    self.read_keys(
                        "read", keys[offset : offset + 256], end_lsns[index], position="sweep"
                    )

    def record_final_map(self) -> None:
        assert isinstance(self.client, PythonClient)
        database = self.client.database
        self.record_call("map", lambda: describe_shards(database.get_log_status().map.partitions))


def describe_shards(shards: Iterable[Any]) -> list[list[int]]:
    return [
        [s.id, s.parent_id, s.range.first, s.range.last, int(s.state), s.start_lsn, s.end_lsn]
        for s in shards
    ]


def start_worker(
    settings: JsonObject, name: str, library: str, shared: SharedState, method: str, *arguments: Any
) -> multiprocessing.Process:
    process = multiprocessing.Process(
        target=lambda: getattr(Worker(settings, name, library, shared), method)(*arguments),
        name=name,
    )
    process.start()
    return process


def run_database(settings: JsonObject) -> bool:
    """Returns False if a worker has failed."""
    shared, name = SharedState(settings["name"]), settings["name"]
    admin = Worker(settings, "admin", "cli", shared)
    processes: list[multiprocessing.Process] = []

    def start_operators() -> None:
        processes.extend(
            start_worker(settings, f"operator{number}", "cli", shared, "run_shard_operations")
            for number in range(settings.get("operator_count", 1))
        )

    admin.record_call("settings", lambda: None, settings=settings)
    if settings.get("operates_during_import"):
        start_operators()
    if "branch_index" in settings:
        shared.acknowledged_index.value = shared.retention_index.value = settings["branch_index"]
    elif (
        admin.record_call(
            "create",
            lambda: run_command(
                "database",
                "create",
                name,
                "--shards",
                settings["shard_count"],
                "--stripe-size",
                settings["stripe_size"],
                "--retention",
                settings["retention_seconds"],
                "--from-base-backup",
                workload_directory / "base",
            )["id"],
        )
        is None
        or admin.record_call(
            "wal_append",
            lambda: run_command(
                "wal",
                "append",
                name,
                "--wal-directory",
                workload_directory / "wal",
                "--until-lsn",
                format_lsn(end_lsns[0]),
            ),
        )
        is None
    ):
        shared.is_stopped.value = True
        admin.delete_database()
        return True
    processes[:0] = [
        start_worker(settings, "writer", settings["writer_library"], shared, "run_writer"),
        start_worker(settings, "prober", "python", shared, "run_prober"),
        start_worker(settings, "leases", "cli", shared, "run_leases"),
    ]
    if not settings.get("operates_during_import"):
        start_operators()
    processes += [
        start_worker(settings, read_class, "cpp", shared, "run_reader", read_class)
        for read_class in READ_INTERVAL_SECONDS
    ]
    processes += [
        start_worker(settings, read_class, "python", shared, "run_reader", read_class)
        for read_class in ("page", "size", "future")
    ]
    if settings.get("reads_per_s"):
        processes.append(start_worker(settings, "single", "cpp", shared, "run_single_page_reader"))
    if settings.get("opens_new_clients"):
        processes.append(start_worker(settings, "new", "cpp", shared, "run_new_clients"))
    (output_directory / f"ready-{name}").touch()
    start_time, branch_process = time.monotonic(), None
    branch_time = start_time + admin.random.uniform(0.3, 1) * settings.get("branch_seconds", 1e9)
    while processes[0].is_alive() and not (output_directory / "stop").exists():
        time.sleep(0.2)
        if time.monotonic() > branch_time and (branch := admin.create_branch()):
            time.sleep(
                admin.random.uniform(0, 6)
            )  # Both databases are written for this time. Then the parent is deleted.
            branch_process = branch
            break
    shared.is_stopped.value = True
    if branch_process is None:
        (output_directory / f"ended-{settings['root_name']}").touch()
    for process in list(processes):
        process.join(40)
        if process.is_alive():
            admin.record_call("hung_worker", partial(str, process.name))
            process.kill()
            process.join()
            processes.remove(process)  # The checker judges its hung_worker event.
    processes += [
        start_worker(settings, "sweep", "cpp", shared, "read_all_pages"),
        start_worker(settings, "sweep", "python", shared, "record_final_map"),
    ]
    for process in processes:
        process.join()
    (output_directory / f"ready-{name}").unlink()
    if not (output_directory / "stop").exists():
        admin.delete_database()
    if branch_process:
        branch_process.join()
        processes.append(branch_process)
    return not any(process.exitcode for process in processes)


def start_database(settings: JsonObject) -> multiprocessing.Process:
    process = multiprocessing.Process(target=lambda: sys.exit(not run_database(settings)))
    process.start()
    return process


def run_databases(settings: JsonObject) -> None:
    """Starts the next database when the load on the last one and on its branches has ended."""
    processes: list[multiprocessing.Process] = []
    while not (output_directory / "stop").exists():
        name = f"{settings['name']}{len(processes) + 1}"
        processes.append(start_database({**settings, "name": name, "root_name": name}))
        while processes[-1].is_alive() and not (output_directory / f"ended-{name}").exists():
            time.sleep(0.05)
    for process in processes:
        process.join()
    sys.exit(any(process.exitcode for process in processes))


def main() -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    processes = [
        multiprocessing.Process(target=run_databases, args=[settings], name=settings["name"])
        for settings in config["databases"]
    ]
    for process in processes:
        process.start()
    while len(list(output_directory.glob("ready-*"))) < min(len(processes), 1) and all(
        process.is_alive() for process in processes
    ):
        time.sleep(0.2)
    (output_directory / "ready").touch()
    for process in processes:
        process.join()
    while not (output_directory / "stop").exists():
        time.sleep(0.2)
    (output_directory / "done").write_text(
        json.dumps({"failed_workers": [process.name for process in processes if process.exitcode]})
    )


if __name__ == "__main__":
    main()
