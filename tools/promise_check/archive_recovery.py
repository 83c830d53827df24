"""Records repeated losses of all disks and etcd under load, and checks each `--from-archive`."""

import argparse
import contextlib
import copy
import functools
import hashlib
import itertools
import json
import random
import re
import shutil
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

from pagestore import Client, Credentials, ForkId, PagestoreError, Relation, parse_lsn

from tests.faults.minio import CREDENTIALS, MinioServer
from tests.support.cluster import Cluster
from tests.support.postgres import format_lsn
from tests.support.wal_generator import PAGE_SIZE, WalGenerator, make_key

Event = dict[str, Any]
# A page's hash by "RELATION/BLOCK", and a fork's block count by "RELATION".
Values = dict[str, str | int | None]

RELATIONS = [Relation(1663, 5, number) for number in (16384, 16385, 16386)]
KEYS = {
    f"{relation.relation_number}/{block}": make_key(block, relation)
    for relation in RELATIONS
    for block in range(48)
}
LOAD_THREAD_COUNT = 3
MAX_DATABASES_PER_THREAD = 4
SHORT_RETENTION_SECONDS = 5


def hash_page(content: bytes) -> str:
    return hashlib.sha1(content).hexdigest()[:16]


INITIAL_VALUES: Values = {
    **dict.fromkeys(KEYS, hash_page(bytes(PAGE_SIZE))),
    **{str(relation.relation_number): None for relation in RELATIONS},
}


@dataclass(frozen=True)
class WalRecord:
    start_lsn: int
    end_lsn: int
    changes: dict[str, bytes | int | None]  # With the keys of Values. None removes a page or fork.


class WalHistory(WalGenerator):
    """Continues after records with new random content."""

    def __init__(self, seed: int, records: list[WalRecord]) -> None:
        super().__init__(seed)
        self.records = records
        state = {name: value for record in records for name, value in record.changes.items()}
        self.pages = {KEYS[name]: page for name, page in state.items() if isinstance(page, bytes)}
        self._sizes = {name: size for name, size in state.items() if isinstance(size, int)}
        if records:
            self.end_lsn = self._chunk_lsn = records[-1].end_lsn
            self._previous_lsn = records[-1].start_lsn

    def append_random_record(self) -> None:
        name, key = self._random.choice(list(KEYS.items()))
        size_name, draw = name.partition("/")[0], self._random.random()
        size = self._sizes.get(size_name, 0)
        changes: dict[str, bytes | int | None]
        if draw < 0.002 and key.block < size:
            is_drop = draw < 0.0005
            if is_drop:
                self.append_commit(1000, [key.relation])
            else:
                self.append_truncation(key.relation, key.block)
            new_size = 0 if is_drop else key.block
            changes = {f"{size_name}/{block}": None for block in range(new_size, size)}
            for removed_name in changes:
                self.pages.pop(KEYS[removed_name], None)
            changes[size_name] = None if is_drop else new_size
        else:
            if draw < 0.7:
                self.append_page_image(key)
            else:
                self.append_page_delta(key)
            new_size = max(size, key.block + 1)
            changes = {name: self.pages[key], size_name: new_size}
        self._sizes[size_name] = new_size
        self.records.append(WalRecord(self._previous_lsn, self.end_lsn, changes))

    def copy_prefix(self, seed: int, lsn: int) -> "WalHistory":
        return WalHistory(seed, [record for record in self.records if record.end_lsn <= lsn])


@dataclass
class LoadedDatabase:
    id: int
    name: str
    history: WalHistory
    min_branch_lsn: int = 0


class Recorder:
    """Logs each change before it is sent, and `acknowledge` after its success."""

    def __init__(self, cluster: Cluster, minio: MinioServer, seed: int) -> None:
        self.cluster, self.minio, self.random = cluster, minio, random.Random(seed)
        self.events: list[Event] = []
        self.databases: list[LoadedDatabase] = []
        self.is_lost = threading.Event()
        self._numbers = itertools.count(1)
        self._pending_histories: dict[str, WalHistory] = {}  # Of creations without a known ID.
        self._seed_addresses: list[str] = []

    def add_event(self, kind: str, **fields: Any) -> None:
        self.events.append({"kind": kind, **fields})

    @contextlib.contextmanager
    def record_change(self, kind: str, **fields: Any) -> Iterator[Event]:
        number, reply = next(self._numbers), dict[str, Any]()
        self.add_event(kind, number=number, **fields)
        yield reply
        self.add_event("acknowledge", number=number, **reply)

    def run_command(self, *arguments: object) -> Any:
        """Raises RuntimeError for a failure, or if the cluster is lost first."""
        with self.cluster.start_command(*arguments) as process:
            while True:
                try:
                    output = process.communicate(timeout=0.2)[0]
                    break
                except subprocess.TimeoutExpired:
                    if self.is_lost.is_set():
                        process.kill()
        if process.returncode != 0:
            raise RuntimeError(f"{arguments} exited with status {process.returncode}: {output}")
        return json.loads(output)

    def open_client(self, retry_seconds: int) -> Client:
        credentials = Credentials.load_directory(self.cluster.directory / "credentials")
        return Client(self._seed_addresses, credentials, retry_seconds)

    def append_records(self, client: Client, database: LoadedDatabase, chunk_count: int) -> None:
        writer, history = client.open_database(database.name).open_writer(), database.history
        for _ in range(chunk_count):
            first_index = len(history.records)
            for _ in range(self.random.choice([1, 20, 100])):
                history.append_random_record()
            records = [
                [
                    record.end_lsn,
                    {
                        name: hash_page(value) if isinstance(value, bytes) else value
                        for name, value in record.changes.items()
                    },
                ]
                for record in history.records[first_index:]
            ]
            with self.record_change("append", id=database.id, records=records):
                writer.append(history.take_chunk())
            time.sleep(0.05)

    def create_database(self, name: str, parent: LoadedDatabase | None) -> LoadedDatabase:
        window = self.random.choice([SHORT_RETENTION_SECONDS, 86400, 86400])
        seed, lsn = self.random.getrandbits(32), 0
        if parent:
            is_recent = self.run_command("database", "show", parent.name)["retention_lsn"] != "0/0"
            records = parent.history.records[-1 if is_recent else -300 :]
            lsn = max(self.random.choice(records).end_lsn, parent.min_branch_lsn)
            history = parent.history.copy_prefix(seed, lsn)
            arguments = ["branch", name, "--from", parent.name, "--lsn", format_lsn(lsn)]
        else:
            history = WalHistory(seed, [])
            arguments = ["create", name, "--shards", str(seed % 3 + 1), "--stripe-size=4"]
        self._pending_histories[name] = history
        parent_id = parent.id if parent else None
        with self.record_change("create", name=name, parent_id=parent_id, lsn=lsn) as reply:
            reply["id"] = self.run_command("database", *arguments, f"--retention={window}")["id"]
        self.databases.append(database := LoadedDatabase(reply["id"], name, history, lsn))
        del self._pending_histories[name]
        return database

    def change_shards(self, name: str) -> None:
        shards = self.run_command("database", "show", name)["shards"]
        shards = sorted(shards, key=lambda shard: str(shard["hash_range"]))
        ids = [shard["id"] for shard in shards if shard["state"] == "active"]
        if len(ids) > self.random.randint(1, 3):
            self.run_command("shard", "merge", name, "--shard", ids[0], "--with", ids[1])
        else:
            self.run_command("shard", "split", name, "--shard", self.random.choice(ids))

    def run_load(self, databases: list[LoadedDatabase]) -> None:
        """Ends at the first failure, so that only one change has an unknown outcome."""
        free_names: list[str] = []

        def take_name() -> str:
            return free_names.pop() if free_names else f"db-{next(self._numbers)}"

        try:
            with self.open_client(retry_seconds=10) as client:
                while not self.is_lost.is_set():
                    if not databases:
                        databases.append(self.create_database(take_name(), None))
                    database, draw = self.random.choice(databases), self.random.random()
                    self.append_records(client, database, self.random.randint(1, 12))
                    if draw < 0.3 and len(databases) < MAX_DATABASES_PER_THREAD:
                        parent = database if draw < 0.24 else None
                        databases.append(self.create_database(take_name(), parent))
                    elif 0.3 <= draw < 0.42:
                        name = take_name()
                        with self.record_change("rename", id=database.id, name=name):
                            self.run_command("database", "rename", database.name, name)
                        free_names.append(database.name)
                        database.name = name
                    elif 0.42 <= draw < 0.5 and len(databases) > 1:
                        with self.record_change("delete", id=database.id):
                            self.run_command("database", "delete", database.name, "--force")
                        databases.remove(database)
                        self.databases.remove(database)
                        free_names.append(database.name)
                    elif 0.5 <= draw < 0.62:
                        self.change_shards(database.name)
        except (PagestoreError, RuntimeError) as error:
            if not self.is_lost.is_set():
                self.add_event("load_failure", error=str(error))

    def lose_cluster(self) -> None:
        self.is_lost.set()
        self.cluster.kill_all_nodes()
        for node in self.cluster.list_nodes():
            self.cluster.erase_disk(node.name)

    def list_archived_lsns(self) -> dict[str, int]:
        """Returns the highest LSN in the names of each database's archive objects."""
        lsns: dict[str, int] = {}
        for path in self.minio.find_paths(f"databases/*/log/*/0{'?' * 49}/xl.meta"):
            database_id = path.parts[-5]
            lsns[database_id] = max(lsns.get(database_id, 0), int(path.parent.name[-16:], 16))
        return lsns

    def recover_cluster(self) -> Any:
        archived_lsns = self.list_archived_lsns()
        result = self.cluster.run("--json", "metadata", "recover", "--from-archive", check=False)
        report = json.JSONDecoder().raw_decode(result.stdout.decode())[0]
        self.add_event(
            "recovery", exit_status=result.returncode, report=report, archived_lsns=archived_lsns
        )
        self.is_lost.clear()
        self._seed_addresses = self.cluster.list_seed_addresses()
        return report

    def read_database(self, client: Client, name: str, lsn: int | None = None) -> None:
        """Reads every page and size, by default at the commit LSN."""
        database = client.open_database(name)
        event: Event = {"name": name, "is_newest": lsn is None}
        try:
            event["lsn"] = lsn = database.get_commit_lsn() if lsn is None else lsn
            event["values"] = values = dict(INITIAL_VALUES)
            if lsn:
                pages = database.get_pages(KEYS.values(), lsn)
                values.update(zip(KEYS, (hash_page(page.content) for page in pages), strict=True))
                for relation in RELATIONS:
                    size = database.get_block_count(ForkId(relation), lsn)
                    values[str(relation.relation_number)] = size
        except PagestoreError as error:
            retention_lsn = parse_lsn(self.cluster.show_database(name)["retention_lsn"])
            if lsn is None or lsn >= retention_lsn:
                self.add_event("failure", error=f"read of {name} at lsn={lsn}: {error}")
        else:
            self.add_event("read", **event)

    def run_required_command(self, *arguments: str) -> None:
        try:
            self.run_command(*arguments)
        except RuntimeError as error:
            self.add_event("failure", error=str(error))

    def check_successors(self, report: Any) -> None:
        """Follows steps 4 and 5 of the manual, and continues the load on the new databases."""
        histories = {database.id: database.history for database in self.databases}
        replaced = {get_former_name(entry): entry for entry in reversed(report["databases"])}
        self.databases = []
        with self.open_client(retry_seconds=60) as client:
            for entry in filter(lambda entry: entry["archive_lsn"], report["databases"]):
                name, lsn = entry["name"], parse_lsn(entry["archive_lsn"])
                history = histories.get(replaced[name]["id"]) or self._pending_histories[name]
                history = history.copy_prefix(self.random.getrandbits(32), lsn)
                self.databases.append(database := LoadedDatabase(entry["id"], name, history, lsn))
                self.read_database(client, name)
                for record in self.random.choices(history.records, k=3) if lsn else []:
                    self.read_database(client, name, record.end_lsn)
                self.append_records(client, database, 1)
                self.read_database(client, name)
                self.run_required_command("scrub", name, "--rate-mib=1000")
            for entry in report["databases"]:
                if not entry["archive_lsn"]:
                    with self.record_change("delete", id=entry["id"]):
                        self.run_required_command("database", "delete", entry["name"], "--force")
            for database in self.databases:
                self.read_database(client, database.name)

    def record_round(self, load_seconds: float) -> bool:
        """Returns false if the recovery has failed as a whole."""
        self._seed_addresses = self.cluster.list_seed_addresses()
        self._pending_histories.clear()
        with ThreadPoolExecutor(LOAD_THREAD_COUNT) as pool:
            groups = [self.databases[i::LOAD_THREAD_COUNT] for i in range(LOAD_THREAD_COUNT)]
            results = pool.map(self.run_load, groups)
            time.sleep(load_seconds)
            self.lose_cluster()
            list(results)
        report = self.recover_cluster()
        if "databases" in report:
            self.check_successors(report)
        return "databases" in report


def get_former_name(entry: Event) -> str:
    """Returns NAME for the report's entry of `NAME-lost-ID`, and otherwise an empty string."""
    match = re.fullmatch(rf"(.*)-lost-{entry['id']}", entry["name"])
    return match[1] if match else ""


@dataclass
class ExpectedDatabase:
    names: set[str]  # Two during a rename.
    records: list[Any] = field(default_factory=list)  # All that were sent, as [end_lsn, Values].
    min_lsn: int = 0  # The branch point, or the LSN of the previous recovery.
    may_be_absent: bool = False

    def copy_prefix(self, name: str, lsn: int) -> "ExpectedDatabase":
        return ExpectedDatabase({name}, [r for r in self.records if r[0] <= lsn], lsn)

    def compute_values(self, lsn: int) -> Values:
        values = dict(INITIAL_VALUES)
        for _, changes in itertools.takewhile(lambda record: record[0] <= lsn, self.records):
            values |= {k: INITIAL_VALUES[k] if v is None else v for k, v in changes.items()}
        return values


class Checker:
    """Uses only the record."""

    def __init__(self, events: list[Event]) -> None:
        self.violations: list[str] = []
        self.notes: list[str] = []
        self.counts = Counter(event["kind"] for event in events)
        self._databases: dict[int, ExpectedDatabase] = {}
        self._pending: dict[int, Event] = {}
        self._unread_names: set[str] = set()
        for event in events:
            getattr(self, f"_check_{event['kind']}")(event)
        self._require_reads()
        self._require(self.counts["read"], "the record has no read")

    def _require(self, condition: object, message: str) -> None:
        if not condition:
            self.violations.append(message)

    def _require_reads(self) -> None:
        self._require(not self._unread_names, f"no read of {sorted(self._unread_names)}")

    def _check_failure(self, event: Event) -> None:
        self.violations.append(event["error"])

    def _check_load_failure(self, event: Event) -> None:
        self.notes.append(f"the load has failed before the loss: {event['error']}")

    def _get_database(self, database_id: int | None) -> ExpectedDatabase:
        """An ID is unknown only after a violation, or as the parent of a root database."""
        return self._databases.get(database_id or 0, ExpectedDatabase(set()))

    def _check_create(self, event: Event) -> None:
        database = self._get_database(event["parent_id"]).copy_prefix(event["name"], event["lsn"])
        self._pending[event["number"]] = event | {"database": database}

    def _check_append(self, event: Event) -> None:
        self._pending[event["number"]] = event
        self._get_database(event["id"]).records += event["records"]

    def _check_rename(self, event: Event) -> None:
        self._pending[event["number"]] = event
        self._get_database(event["id"]).names.add(event["name"])

    def _check_delete(self, event: Event) -> None:
        self._pending[event["number"]] = event
        self._get_database(event["id"]).may_be_absent = True

    def _check_acknowledge(self, event: Event) -> None:
        change = self._pending.pop(event["number"])
        if change["kind"] == "create":
            self._databases[event["id"]] = change["database"]
        elif change["kind"] == "rename":
            self._get_database(change["id"]).names = {change["name"]}
        elif change["kind"] == "delete":
            self._databases.pop(change["id"], None)

    def _check_recovery(self, event: Event) -> None:
        self._require_reads()
        report = event["report"]
        self._require("databases" in report, f"the recovery has failed: {report}")
        entries = report.get("databases", [])
        successors = {entry["name"]: entry for entry in entries if entry["archive_lsn"]}
        creations = {c["name"]: c["database"] for c in self._pending.values() if "database" in c}
        formers, self._databases, self._pending = self._databases, {}, {}
        self._unread_names = set(successors)
        failed_entries = list(report.get("omitted_databases", []))
        for entry in filter(lambda entry: not entry["archive_lsn"], entries):
            name = get_former_name(entry) or entry["name"]
            former = formers.pop(entry["id"], None) or creations.pop(name, None)
            if not former or name not in former.names:
                self.violations.append(f"a deleted database or an outdated name: {entry}")
            elif name != entry["name"] and (successor := successors.pop(name, None)):
                lsn = parse_lsn(successor["archive_lsn"])
                min_lsn = max(former.min_lsn, event["archived_lsns"].get(str(entry["id"]), 0))
                self._require(lsn >= min_lsn, f"{successor} ends below lsn={format_lsn(min_lsn)}")
                is_sent = lsn == 0 or any(end_lsn == lsn for end_lsn, _ in former.records)
                self._require(is_sent, f"no sent record ends at the LSN of {successor}")
                self._databases[successor["id"]] = former.copy_prefix(name, lsn)
                self.counts["successor"] += 1
            else:
                failed_entries.append(entry)
        for entry in failed_entries:
            formers.pop(entry["id"], None)
            self.counts["unrecovered"] += 1
            self.notes.append(f"not recovered: {entry}")
            self._require(entry["warning"], f"no warning names the unrecovered {entry}")
        self._require(
            event["exit_status"] == bool(failed_entries),
            f"exit_status={event['exit_status']} with {len(failed_entries)} unrecovered databases",
        )
        self._require(not successors, f"successors of no known database: {successors}")
        missing_ids = [number for number, former in formers.items() if not former.may_be_absent]
        self._require(not missing_ids, f"the report lacks database_id={missing_ids}")

    def _check_read(self, event: Event) -> None:
        name, lsn = event["name"], event["lsn"]
        self._unread_names.discard(name)
        for database in (d for d in self._databases.values() if name in d.names):
            end_lsn = database.records[-1][0] if database.records else 0
            self._require(
                lsn == end_lsn or not event["is_newest"],
                f"{name} ends at lsn={format_lsn(lsn)} instead of {format_lsn(end_lsn)}",
            )
            expected_values = database.compute_values(lsn)
            keys = [key for key, value in expected_values.items() if event["values"][key] != value]
            self._require(not keys, f"{name} at lsn={format_lsn(lsn)} has wrong keys: {keys[:8]}")


def plant_wrong_events(events: list[Event]) -> Iterator[tuple[str, list[Event]]]:
    """Yields copies of the record with one wrong event each, and a part of the expected message."""
    index, read = next((i, e) for i, e in enumerate(events) if e["kind"] == "read" and e["lsn"])
    recovery_index = max(i for i in range(index) if events[i]["kind"] == "recovery")
    entries = events[recovery_index]["report"]["databases"]
    successor = next(entry for entry in entries if entry["name"] == read["name"])
    former = next(entry for entry in entries if get_former_name(entry) == read["name"])

    def edit_event(edited_index: int, edit: Callable[[Event], object]) -> list[Event]:
        edit(event := copy.deepcopy(events[edited_index]))
        return [*events[:edited_index], event, *events[edited_index + 1 :]]

    def replace_entries(*replacements: Event) -> list[Event]:
        kept = [entry for entry in entries if entry not in (former, successor)]
        return edit_recovery(lambda e: e["report"].update(databases=[*kept, *replacements]))

    def insert_change(kind: str, **fields: Any) -> list[Event]:
        reply = {"kind": "acknowledge", "number": 0, "id": -1}
        change = [{"kind": kind, "number": 0, **fields}, reply]
        return [*events[:recovery_index], *change, *events[recovery_index:]]

    edit_read = functools.partial(edit_event, index)
    edit_recovery = functools.partial(edit_event, recovery_index)
    later_lsn, archived_lsn = format_lsn(read["lsn"] + 8), {str(former["id"]): read["lsn"] + 8}
    yield "wrong keys", edit_read(lambda e: e["values"].update({"16384/0": "0"}))
    yield "wrong keys", edit_read(lambda e: e["values"].update({"16385": 1000}))
    yield "instead of", edit_read(lambda e: e.update(lsn=e["lsn"] - 8))
    yield "no read of", [e for e in events if e["kind"] != "read" or e["name"] != read["name"]]
    yield "exit_status", edit_recovery(lambda e: e.update(exit_status=1 - e["exit_status"]))
    yield "ends below", edit_recovery(lambda e: e["archived_lsns"].update(archived_lsn))
    yield "has failed", edit_recovery(lambda e: e.update(report={"error": {}}))
    yield "report lacks", insert_change("create", name="other", parent_id=None, lsn=0)
    yield "no sent record", replace_entries(former, successor | {"archive_lsn": later_lsn})
    yield "no warning", replace_entries(former | {"name": read["name"], "warning": ""})
    yield "no known database", replace_entries(former, successor, successor | {"name": "other"})
    yield "outdated name", insert_change("rename", id=former["id"], name="other")
    yield "deleted database", insert_change("delete", id=former["id"])
    yield "planted", [*events, {"kind": "failure", "error": "planted"}]


def record_run(directory: Path, seed: int, duration_seconds: float) -> list[Event]:
    """Leaves the record and the nodes' logs in directory."""
    (directory / "minio").mkdir(parents=True)
    with contextlib.ExitStack() as stack:
        stack.callback(shutil.rmtree, directory / "minio")
        minio = stack.enter_context(contextlib.closing(MinioServer(directory / "minio")))
        minio.wait_until_ready()
        cluster = Cluster(directory / "cluster")
        cluster.environment |= CREDENTIALS
        stack.callback(shutil.rmtree, cluster.directory / "data", ignore_errors=True)
        cluster.start(
            *("--controllers=2", "--shard-servers=2", "--workers=2", "--memory-mib=512"),
            "--log-server-options=memory-mib=256",
            "--controller-options=collection-interval=2",
            f"--object-store={minio.bucket_url}",
        )
        stack.callback(cluster.stop)
        recorder, deadline = Recorder(cluster, minio, seed), time.monotonic() + duration_seconds
        stack.callback(lambda: (directory / "record.json").write_text(json.dumps(recorder.events)))
        while recorder.record_round(recorder.random.uniform(10, 40)):
            if time.monotonic() > deadline:
                break
    return recorder.events


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a new one, or one with a record to check")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=300, help="no round starts after this")
    parser.add_argument("--plant", action="store_true", help="also check the checker")
    options = parser.parse_args()
    record_path = options.directory / "record.json"
    if record_path.exists():
        events = json.loads(record_path.read_text())
    else:
        events = record_run(options.directory.absolute(), options.seed, options.seconds)
    checker = Checker(events)
    print(dict(checker.counts), *(f"note: {note}" for note in checker.notes), sep="\n")
    print(*checker.violations, f"{len(checker.violations)} violations", sep="\n")
    is_reported = []
    for text, planted_events in plant_wrong_events(events) if options.plant else []:
        violations = set(Checker(planted_events).violations) - set(checker.violations)
        is_reported.append(any(text in violation for violation in violations))
        if not is_reported[-1]:
            print(f"the planted event for {text!r} is not reported")
    if options.plant:
        print(f"{sum(is_reported)} of {len(is_reported)} planted events are reported")
    return int(bool(checker.violations) or not all(is_reported))


if __name__ == "__main__":
    sys.exit(main())
