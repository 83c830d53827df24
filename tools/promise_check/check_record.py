"""Checks a record of recorder.py against the oracle and the promises. Exit status 1 for a
violation.

Usage: python3 -m tools.promise_check.check_record WORK_DIRECTORY RECORD_DIRECTORY [--plant]
--plant adds one wrong event for each check to the loaded record, and exits 0 only if each is
reported.
"""

import bisect
import collections
import itertools
import json
import re
import statistics
import sys
import time
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path
from typing import Any

from tools.promise_check.common import (
    SIZE_BLOCK,
    JsonObject,
    Key,
    Oracle,
    format_lsn,
    load_json_lines,
    parse_lsn,
)

STAGED, ACTIVE, SEALED, ABORTED = range(4)
TRANSIENT_ERRORS = {"UNAVAILABLE", "TIMEOUT", "WRONG_SHARD", "NOT_LEADER", "OVERLOADED"}
CLIENT_OPERATIONS = {"read", "list", "append", "open_writer", "commit_lsn", "open"}
# The limits of 5 s and 30 s, with a margin for the round trip and scheduling.
SLOW_CALL_SECONDS, MAX_CALL_SECONDS = 5.5, 31
# Calls must succeed again from this time after the end of a fault.
RECOVERY_SECONDS = 10
RETENTION_DELAY_SECONDS = 15
# The faults during which a node may refuse to run.
FAULTS_BY_EXIT_STATUS = {1: ("etcd_loss", "unmount"), 2: ("replace", "clone")}
RECOVERY_LEASE_SECONDS = 3600  # `metadata recover` leases the retention LSN of each database.
# The faults through which appends and reads continue, at most with a failover.
TOLERATED_FAULT_PATTERN = re.compile(
    r"(kill|terminate|pause|isolate|wipe|rollback|power_loss|drain):(leader|log|shard|active)$|\w+_controller|kill_etcd"
)


def format_time(unix_time: float) -> str:
    return time.strftime("%T", time.gmtime(unix_time)) + f"{unix_time % 1:.3f}"[1:]


def describe_event(event: JsonObject) -> str:
    fields = {
        name: format_lsn(value) if name in ("lsn", "hint") and value else value
        for name, value in event.items()
        if name not in ("keys", "start", "end", "settings", "lsns")
        and (name != "result" or "keys" not in event)
    }
    return f"{format_time(event['start'])} +{event['end'] - event['start']:.2f}s " + " ".join(
        f"{k}={v}" for k, v in fields.items()
    )


def list_keys(event: JsonObject) -> list[Key]:
    return [tuple(key) for key in event["keys"]]


def print_errors(errors: dict[tuple[str, str, str], list[JsonObject]]) -> None:
    for (operation, error, _), events in sorted(errors.items()):
        start_time = format_time(min(event["start"] for event in events))
        end_time = format_time(max(event["end"] for event in events))
        print(
            f"error x{len(events)} {operation} {error} {start_time}..{end_time} "
            f"{events[0]['database']} {events[0].get('library', '')}: {events[0]['message'][:260]}"
        )


class RunningMaximum:
    """The highest value among the (time, value) pairs up to a time."""

    def __init__(self, pairs: list[tuple[float, int]], initial_value: int) -> None:
        pairs = sorted([(0, initial_value), *pairs])
        self.times = [pair[0] for pair in pairs]
        self.values: list[int] = list(itertools.accumulate((pair[1] for pair in pairs), max))

    def get_value(self, unix_time: float) -> int:
        return self.values[bisect.bisect_right(self.times, unix_time) - 1]


class Checker:
    def __init__(self, oracle: Oracle, faults: list[JsonObject]) -> None:
        self.oracle, self.faults = oracle, faults
        self.counts = collections.Counter[str]()
        # By the Unix second in which the calls ended.
        self.appended_bytes, self.read_counts = (collections.Counter[int]() for _ in range(2))
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.errors: dict[tuple[str, str, str], list[JsonObject]] = collections.defaultdict(list)
        self.fault_rows: list[dict[tuple[str, str], float]] = [
            collections.defaultdict(int) for _ in faults
        ]

    def add_violation(self, name: str, event: JsonObject, detail: str = "") -> None:
        self.violations[name].append(f"{detail} {describe_event(event)}")

    def check_database(self, events: list[JsonObject]) -> None:
        appends = [event for event in events if event["operation"] == "append"]
        self.first_lsn = self.oracle.end_lsns[events[0]["settings"].get("branch_index", 0)]
        acknowledged = RunningMaximum(
            [(e["end"], max(e["result"])) for e in appends if e.get("result")], self.first_lsn
        )
        sent = RunningMaximum(
            [(event["start"], event["lsns"][-1]) for event in appends], self.first_lsn
        )
        self.check_contents(events, sent)
        self.check_log(events, acknowledged, sent)
        self.check_retention(events, sent)
        self.check_retention_progress(events, acknowledged)
        self.check_ownership(events)
        self.check_availability(events, acknowledged)

    def check_contents(self, events: list[JsonObject], sent: RunningMaximum) -> None:
        for event in (
            e for e in events if e["operation"] in ("read", "probe", "list") and "result" in e
        ):
            index = self.oracle.get_index(event["lsn"])
            if event["lsn"] > sent.get_value(event["end"]):
                self.add_violation("answer at an LSN that was not sent", event)
            if event["operation"] == "list":
                self.counts["fork lists"] += 1
                if event["result"]["hash"] != self.oracle.fork_list_hashes[index]:
                    self.add_violation("wrong fork list", event)
                continue
            if event.get("position", "sweep") != "sweep":
                self.read_counts[int(event["end"])] += event.get("call_count", 1)
            self.counts["answers"] += len(event["keys"])
            self.counts[f"answers at {event.get('position', 'probe')}"] += len(event["keys"])
            self.counts["answers with a hint"] += len(event["keys"]) * bool(event.get("hint"))
            for key, result in zip(list_keys(event), event["result"], strict=True):
                self.counts[
                    f"answers "
                    f"{'size' if key[3] == SIZE_BLOCK else ('main', 'fsm', 'vm', 'init')[key[2]]}"
                ] += 1
                if result == (expected := self.oracle.get_version(key, index))[1]:
                    continue
                if event.get("is_wrong_hint") and any(
                    self.oracle.get_version(key, other)[1] == result
                    for other in range(self.oracle.get_index(event["hint"]), index)
                ):
                    self.counts["older answers for a wrong hint"] += 1
                    continue
                matching_indexes = [
                    other
                    for other, value in zip(*self.oracle.versions.get(key, ((), ())), strict=False)
                    if value == result
                ]
                self.add_violation(
                    "wrong hinted answer" if event.get("hint") else "wrong answer",
                    event,
                    f"key={key} index={index} actual={result} expected={expected} "
                    f"matching_indexes={matching_indexes[:4]}",
                )

    def check_log(
        self, events: list[JsonObject], acknowledged: RunningMaximum, sent: RunningMaximum
    ) -> None:
        for event in events:
            operation, result = event["operation"], event.get("result")
            if operation == "fenced_append":
                self.counts["fenced appends"] += 1
                if event.get("error") not in TRANSIENT_ERRORS | {"FENCED"}:
                    self.add_violation("append of a fenced writer", event)
            elif operation == "append" and result:
                self.counts["acknowledged appends"] += (
                    len(result) if event["library"] == "cpp" else 1
                )
                byte_count = event["lsns"][len(result)] - event["lsns"][0]
                self.counts["acknowledged bytes"] += byte_count
                self.appended_bytes[int(event["end"])] += byte_count
                if not all(
                    lsn <= value <= event["lsns"][-1]
                    for lsn, value in zip(event["lsns"][1:], result, strict=False)
                ):
                    self.add_violation("acknowledgement of another LSN", event)
            elif operation == "branch" and result is not None and "lsn" in event:
                self.counts["branches at an LSN"] += 1
                if result != event["lsn"]:
                    self.add_violation("branch at another LSN", event)
            elif operation in ("open_writer", "commit_lsn", "branch") and result is not None:
                self.counts["log ends"] += 1
                if (
                    not acknowledged.get_value(event["start"])
                    <= result
                    <= sent.get_value(event["end"])
                ):
                    self.add_violation("log end outside of the acknowledged and sent LSNs", event)

    def check_retention(self, events: list[JsonObject], sent: RunningMaximum) -> None:
        window_seconds = events[0]["settings"]["retention_seconds"]
        leases = [event for event in events if event["operation"] == "lease" and "result" in event]
        self.counts["leases"] += len(leases)
        self.counts["retention advances"] += len(
            {event.get("retention_lsn") for event in events} - {None, 0}
        )
        for event in (e for e in events if e.get("error") == "LSN_TOO_OLD" and "lsn" in e):
            self.counts["refusals below the retention LSN"] += 1
            if event["operation"] == "branch" and event["lsn"] < self.first_lsn:
                continue  # A branch of a branch needs the ancestor's log there.
            if event["lsn"] >= sent.get_value(event["end"] - window_seconds):
                self.add_violation("LSN within the window refused", event)
            if any(
                lease["lsn"] <= event["lsn"]
                and lease["end"] < event["start"]
                and event["end"] < lease["start"] + lease["duration_seconds"]
                for lease in leases
            ):
                self.add_violation("leased LSN refused", event)

    def check_retention_progress(
        self, events: list[JsonObject], acknowledged: RunningMaximum
    ) -> None:
        """An LSN that left the window RETENTION_DELAY_SECONDS before a route's fetch, without a
        lease or fault since, has expired.
        """
        window_seconds = events[0]["settings"]["retention_seconds"]
        retention = RunningMaximum(
            [(e["end"], e["retention_lsn"]) for e in events if "retention_lsn" in e], 0
        )
        obstacles = [
            (e["start"], e["end"] + e["duration_seconds"])
            for e in events
            if e["operation"] == "lease"
        ]
        obstacles += [(fault["start"], fault["end"]) for fault in self.faults]
        obstacles += [
            (fault["start"], fault["end"] + RECOVERY_LEASE_SECONDS)
            for fault in self.faults
            if fault["name"].startswith("etcd_loss") and events[0]["start"] < fault["end"]
        ]
        for event in {int(e["start"]): e for e in events if e["operation"] == "probe"}.values():
            due_time = event["start"] - RETENTION_DELAY_SECONDS
            expired_lsn = acknowledged.get_value(due_time - window_seconds * 17 / 16)
            if expired_lsn > self.first_lsn and not any(
                start < event["start"] and end > due_time for start, end in obstacles
            ):
                self.counts["retention progress checks"] += 1
                if retention.get_value(event["start"]) < expired_lsn:
                    self.add_violation(
                        "retention does not advance",
                        event,
                        f"retention_lsn={format_lsn(retention.get_value(event['start']))}",
                    )

    def check_final_state(self, record_directory: Path) -> None:
        state = json.loads((record_directory / "final_state.json").read_text())
        for command in (command for command in state["commands"] if command["status"] != 0):
            if command["arguments"][0] == "database" or not any(
                fault["name"] == "corrupt:store" for fault in self.faults
            ):
                self.violations["scrub, audit or deletion failed"].append(str(command))
        if state["remaining_objects"]:
            self.violations["objects remain after the deletion"] = state["remaining_objects"]
        options = json.loads((record_directory.parent / "config.json").read_text())["options"]
        for sample in load_json_lines(record_directory / "resources.jsonl"):
            self.counts["peak store MiB"] = max(self.counts["peak store MiB"], sample["store_mib"])
            for host, usage in (
                (host, usage) for host, usage in sample.items() if isinstance(usage, dict)
            ):
                role = host.partition("-")[0]
                limits = dict(
                    option.split("=") for option in options[f"{role}-server"] if "=" in option
                )
                for name, value in usage.items():
                    self.counts[f"peak {role} {name}"] = max(
                        self.counts[f"peak {role} {name}"], value
                    )
                if usage["resident_mib"] > 1.2 * int(limits["--memory-mib"]):
                    self.violations["memory above 1.2 times the budget"].append(
                        f"{format_time(sample['time'])} {host} {usage}"
                    )

    def check_load(self, record_directory: Path) -> None:
        """Prints the mean load of each phase and of the run, which must reach min_load."""
        phases = load_json_lines(record_directory / "phases.jsonl")
        whole_run = {"name": "run", "start": phases[0]["start"], "end": phases[-1]["end"]}
        for phase in [*phases[: len(phases) * (len(phases) > 1)], whole_run]:
            seconds = range(int(phase["start"]), int(phase["end"]) + 1)
            load = {
                "log_mb_per_s": statistics.fmean(self.appended_bytes[s] for s in seconds) / 1e6,
                "reads_per_s": statistics.fmean(self.read_counts[s] for s in seconds),
            }
            print(
                f"load of {phase['name']}: {load['log_mb_per_s']:.1f} MB/s of acknowledged log and "
                f"{load['reads_per_s']:.0f} answered reads/s for {len(seconds)} s"
            )
        config = json.loads((record_directory.parent / "config.json").read_text())
        for name, min_value in config.get("min_load", {}).items():
            if load[name] < min_value:
                self.violations["load below min_load"].append(f"{name}={load[name]:.1f}")

    def check_ownership(self, events: list[JsonObject]) -> None:
        shards: dict[int, list[int]] = {}
        answering_ids: dict[tuple[int, ...], int] = {}
        logical_shards = {
            shard[0]: shard
            for event in events
            for shard in event.get("logical_shards", [])
            if shard[4] == SEALED
        }
        self.counts["peak partitions of a map beyond its shards"] = max(
            self.counts["peak partitions of a map beyond its shards"],
            *(
                sum(shard[4] == ACTIVE for shard in e["result"])
                - sum(shard[4] == ACTIVE for shard in e["logical_shards"])
                for e in events
                if "logical_shards" in e
            ),
            0,
        )
        for event in (e for e in events if e["operation"] == "map" and "result" in e):
            self.counts["maps"] += 1
            for shard in (shard for shard in event["result"] if shard[4] != STAGED):
                known = shards.setdefault(shard[0], shard)
                if shard != known and (
                    {shard[4], known[4]} != {ACTIVE, SEALED}
                    or shard[:4] + shard[5:6] != known[:4] + known[5:6]
                ):
                    self.violations["contradicting maps"].append(
                        f"{event['database']} shard={shard} earlier={known}"
                    )
                shards[shard[0]] = max(shard, known, key=itemgetter(4))
            ranges = sorted(shard[2:4] for shard in event["result"] if shard[4] == ACTIVE)
            if [0] + [last + 1 for _, last in ranges] != [first for first, _ in ranges] + [1 << 32]:
                self.add_violation("gap or overlap in a map", event)
        for event in events:
            self.counts["probes refused"] += (
                event["operation"] == "probe" and event.get("error") == "WRONG_SHARD"
            )
            if "result" not in event:
                continue
            if event["operation"] == "probe":
                if (
                    answering_ids.setdefault((*event["keys"][0], event["lsn"]), event["shard_id"])
                    != event["shard_id"]
                ):
                    self.add_violation("several shards answered", event)
                if (shard := shards.get(event["shard_id"])) and (
                    shard[4] == ABORTED
                    or event["lsn"] > shard[6]
                    or (shard[1] and event["lsn"] <= shard[5])
                ):
                    self.add_violation("answer outside of the shard's LSNs", event)
            elif event["operation"] in ("split", "merge", "migrate"):
                self.counts[f"completed {event['operation']}"] += 1
                parent = logical_shards.get(event["arguments"][1])
                if (
                    event["operation"] != "migrate"
                    and parent
                    and parent[4] == SEALED
                    and parent[6] != parse_lsn(event["result"]["cutover_lsn"])
                ):
                    self.add_violation("cutover differs from the map", event)

    def check_availability(self, events: list[JsonObject], acknowledged: RunningMaximum) -> None:
        has_damaged_objects = any(fault["name"] == "corrupt:store" for fault in self.faults)
        # A damaged object is repairable while the whole log is retained.
        allowed_errors = TRANSIENT_ERRORS | (
            {"CORRUPTION"}
            if has_damaged_objects and events[0]["settings"]["retention_seconds"] < 3600
            else set()
        )
        for event in events:
            operation, error, duration = (
                event["operation"],
                event.get("error"),
                event["end"] - event["start"],
            )
            is_future = operation == "read" and event["lsn"] > acknowledged.get_value(
                event["start"] + 0.01
            )
            if operation == "hung_worker":
                self.add_violation("call still running 40 s after the end of the load", event)
            if (
                error == "LSN_TOO_OLD"
                or operation in ("probe", "fenced_append")
                and error in TRANSIENT_ERRORS | {"FENCED"}
            ):
                error = None
            if error and not (is_future and error == "TIMEOUT"):
                self.errors[
                    operation,
                    error,
                    re.sub(r"\b[0-9A-Fa-f]*\d[0-9A-Fa-f]*\b", "N", event["message"])[:150],
                ].append(event)
            if operation not in CLIENT_OPERATIONS:
                continue
            self.counts["client calls"] += 1
            if error and error not in allowed_errors:
                self.add_violation("final error", event)
            if duration > MAX_CALL_SECONDS and not (
                operation == "append" and len(event["lsns"]) > 2
            ):
                self.add_violation("call outlasted its timeout", event)
            if duration < 0.3 and not error:
                continue
            indexes = [
                index
                for index, fault in enumerate(self.faults)
                if fault["start"] < event["end"]
                and event["start"] < fault["end"] + RECOVERY_SECONDS
            ]
            if is_future:
                self.counts["refusals of unsent LSNs"] += error == "TIMEOUT"
                if duration > SLOW_CALL_SECONDS and not indexes:
                    self.add_violation("slow refusal without a fault", event)
                continue
            kind = "read" if operation in ("read", "list") else "log"
            for row in (self.fault_rows[index] for index in indexes[-1:]):
                row["longest", kind] = max(row["longest", kind], duration)
                row["failed", kind] += bool(error)
            if (error and error != "CORRUPTION") or duration > SLOW_CALL_SECONDS:
                if not indexes:
                    self.add_violation("failed or slow call without a recent fault", event)
                elif len(indexes) == 1 and TOLERATED_FAULT_PATTERN.match(
                    name := self.faults[indexes[0]]["name"]
                ):
                    self.add_violation(
                        "failed or slow call during one tolerated fault", event, name
                    )

    def check_exits(self, log_directory: Path) -> None:
        for path in log_directory.glob("*.exits"):
            signal_file = path.with_suffix(".signals")
            signals = (
                [tuple(map(float, line.split())) for line in signal_file.read_text().splitlines()]
                if signal_file.exists()
                else []
            )
            for line in (
                path.read_text().splitlines()
                if path.name.startswith(("log", "shard", "controller"))
                else []
            ):
                status, exit_time = int(line.split()[0][7:]), float(line.split()[2][5:])
                signal_time, number = max(
                    (pair for pair in signals if pair[0] <= exit_time), default=(0, 0)
                )
                if number == 15 and status in (0, 143):
                    self.counts["exits after SIGTERM"] += 1
                    self.counts["longest SIGTERM milliseconds"] = max(
                        self.counts["longest SIGTERM milliseconds"],
                        int(1000 * (exit_time - signal_time)),
                    )
                elif not (number == 9 and status == 137) and not any(
                    fault["name"].startswith(FAULTS_BY_EXIT_STATUS.get(status, ()))
                    and (status != 2 or fault["target"] == path.stem)
                    and fault["start"] < exit_time < fault["end"] + 1
                    for fault in self.faults
                ):
                    self.violations["unexpected exit of a node"].append(
                        f"{format_time(exit_time)} {line}"
                    )

    def print_report(self) -> None:
        print(
            "| Start | Seconds | Fault | Target | Longest log call / read | Failed log calls / "
            "reads |\n" + "|---" * 6 + "|"
        )
        for fault, row in zip(self.faults, self.fault_rows, strict=False):
            print(
                f"| {format_time(fault['start'])} | {fault['end'] - fault['start']:.1f} | "
                f"{fault['name']} | {fault['target'][:30]} {fault['detail'] or ''} "
                f"| {row['longest', 'log']:.1f} / {row['longest', 'read']:.1f} | "
                f"{row['failed', 'log']} / {row['failed', 'read']} |"
            )
        print_errors(self.errors)
        print(json.dumps({"faults": len(self.faults), **dict(sorted(self.counts.items()))}))
        for name, descriptions in self.violations.items():
            print(
                f"VIOLATION x{len(descriptions)} {name}",
                *(text[:520] for text in descriptions[:4] + descriptions[4:][-1:]),
                sep="\n   ",
            )
        print(
            f"{sum(map(len, self.violations.values()))} violations in {self.counts['answers']} "
            f"answers"
        )


def plant_violations(events: list[JsonObject], faults: list[JsonObject]) -> list[str]:
    """Returns the prefixes of the violations that must be reported."""

    def plant_event(
        operation: str,
        condition: Callable[[JsonObject], object] = lambda event: True,
        **changes: Any,
    ) -> None:
        event = next(
            e
            for e in reversed(originals)
            if e["operation"] == operation
            and condition(e)
            and ("result" in e or operation == "fenced_append")
        )
        event = {
            **event,
            **{
                name: change(event) if callable(change) else change
                for name, change in changes.items()
            },
        }
        event.pop("result" if "error" in changes else "error", None)
        events.append({"message": "", **event})

    originals = list(events)
    start_time = min(event["start"] for event in [events[0], *faults])  # No real fault precedes it.
    lease = next(event for event in events if event["operation"] == "lease" and "result" in event)
    plant_event(
        "read", lambda e: not e["hint"], result=lambda e: [value ^ 1 for value in e["result"]]
    )
    plant_event(
        "read", lambda e: e["hint"], result=lambda e: [value + 12345 for value in e["result"]]
    )
    plant_event("read", lsn=1 << 40)
    plant_event("list", result={"hash": 1})
    plant_event("fenced_append", result=[1])
    plant_event("append", result=[1])
    plant_event("open_writer", result=lambda e: e["result"] - 8)
    plant_event("read", lambda e: e["position"] == "latest", error="LSN_TOO_OLD")
    plant_event(
        "read",
        error="LSN_TOO_OLD",
        lsn=lease["lsn"],
        start=lease["end"] + 0.1,
        end=lease["end"] + 0.2,
    )
    plant_event(
        "map", result=lambda e: [[*shard[:3], shard[3] - 1, *shard[4:]] for shard in e["result"]]
    )
    plant_event("probe", shard_id=lambda e: e["shard_id"] + 1)
    sealed_partition = next(
        partition
        for e in originals
        if e["operation"] == "map"
        for partition in e.get("result", [])
        if partition[4] == SEALED
    )
    plant_event("probe", shard_id=sealed_partition[0], lsn=sealed_partition[6] + 8)
    plant_event(
        "split",
        lambda e: any(
            s[0] == e["arguments"][1] and s[4] == SEALED
            for m in originals
            for s in m.get("logical_shards", [])
        ),
        result={"cutover_lsn": "0/1"},
    )
    plant_event("read", error="IO_ERROR")
    plant_event("read", start=start_time - 100, end=start_time - 60, lsn=1 << 40, error="TIMEOUT")
    plant_event("commit_lsn", start=start_time - 100, end=start_time - 99, error="UNAVAILABLE")
    plant_event("commit_lsn", start=start_time - 200, end=start_time - 199, error="UNAVAILABLE")
    events.append({**lease, "operation": "branch", "result": lease["lsn"] + 8})
    faults.append({"name": "kill:log", "start": start_time - 201, "end": start_time - 198})
    return [
        "wrong answer",
        "wrong hinted answer",
        "answer at an LSN",
        "wrong fork list",
        "append of a fenced",
        "acknowledgement of another",
        "log end outside",
        "LSN within the window",
        "leased LSN",
        "contradicting maps",
        "gap or overlap",
        "several shards",
        "answer outside",
        "cutover differs",
        "final error",
        "call outlasted",
        "slow refusal",
        "failed or slow call without",
        "failed or slow call during",
        "branch at another",
    ]


def load_events(record_directory: Path, database: str) -> list[JsonObject]:
    events = []
    for path in record_directory.glob(f"history-{database}-*.jsonl"):
        _, _, worker, library = path.stem.split("-")
        events += [
            {"database": database, "worker": worker, "library": library, **event}
            for event in load_json_lines(path)
        ]
    return sorted(events, key=itemgetter("start"))


def check_planted_record(
    oracle: Oracle, events: list[JsonObject], faults: list[JsonObject]
) -> bool:
    def count_violations() -> collections.Counter[str]:
        checker = Checker(oracle, faults)
        checker.check_database(events)
        return collections.Counter(
            {name: len(descriptions) for name, descriptions in checker.violations.items()}
        )

    original_counts, prefixes = count_violations(), plant_violations(events, faults)
    new_names = count_violations() - original_counts
    missed_prefixes = [
        prefix for prefix in prefixes if not any(name.startswith(prefix) for name in new_names)
    ]
    print(
        f"reported {len(prefixes) - len(missed_prefixes)} of {len(prefixes)} planted violations; "
        f"missed={missed_prefixes}"
    )
    return not missed_prefixes


def main() -> None:
    oracle, record_directory = Oracle(Path(sys.argv[1]) / "workload"), Path(sys.argv[2])
    fault_file = record_directory / "faults.jsonl"
    faults = (
        sorted(load_json_lines(fault_file), key=itemgetter("start")) if fault_file.exists() else []
    )
    databases = sorted(
        {path.name.split("-")[1] for path in record_directory.glob("history-*.jsonl")}
    )
    if "--plant" in sys.argv:
        histories = (load_events(record_directory, database) for database in databases)
        for events in histories:
            operations = {
                e["operation"] for e in events if "result" in e or e.get("error") == "FENCED"
            }
            if operations >= {"split", "lease", "probe", "fenced_append"}:
                sys.exit(0 if check_planted_record(oracle, events, faults) else 1)
        sys.exit("--plant needs a database with a split, lease, probe and fenced append")
    checker = Checker(oracle, faults)
    for database in databases:
        if events := load_events(record_directory, database):
            checker.check_database(events)
    checker.check_exits(record_directory.parent / "logs")
    if (
        not (record_directory / "done").exists()
        or json.loads((record_directory / "done").read_text())["failed_workers"]
    ):
        checker.violations["recorder process failed"].append("")
    if (record_directory / "final_state.json").exists():
        checker.check_final_state(record_directory)
    if databases and (record_directory / "phases.jsonl").exists():
        checker.check_load(record_directory)
    if databases and not checker.counts["answers at probe"]:
        checker.violations["no direct probe was answered"].append("ownership is unchecked")
    checker.print_report()
    sys.exit(1 if checker.violations or (databases and not checker.counts["answers"]) else 0)


if __name__ == "__main__":
    main()
