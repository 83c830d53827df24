"""Checks the records of divergent_recorder.py. Exit status 1 for a violation.

Usage: python3 -m tools.promise_check.check_divergent RECORD_DIRECTORY [--plant]
The last cursor of a database selects one chain of chunks. Every acknowledgement, cursor and answer
must agree with that chain.
"""

import bisect
import collections
import json
import re
import struct
import sys
import zlib
from collections.abc import Callable
from operator import itemgetter
from pathlib import Path
from typing import Any

from tools.promise_check.check_record import (
    MAX_CALL_SECONDS,
    RECOVERY_SECONDS,
    SLOW_CALL_SECONDS,
    TRANSIENT_ERRORS,
    RunningMaximum,
    describe_event,
    list_keys,
    print_errors,
)
from tools.promise_check.common import (
    SIZE_BLOCK,
    JsonObject,
    Key,
    Operation,
    format_lsn,
    load_json_lines,
)
from tools.promise_check.synthetic_wal import apply_to_sizes, make_image

Versions = dict[Key, tuple[list[int], list[int]]]


def get_cursor_lsn(opening: JsonObject) -> int:
    return int(opening["result"][0])


def replay_operations(operations: list[Operation]) -> Versions:
    """Returns the LSNs and the values of the versions of each key."""
    versions: Versions = collections.defaultdict(lambda: ([], []))
    pages: dict[Key, dict[int, bytearray]] = collections.defaultdict(dict)
    sizes: dict[Key, int] = {}

    def add_version(key: Key, lsn: int, value: int) -> None:
        versions[key][0].append(lsn)
        versions[key][1].append(value)

    for operation in operations:
        lsn, kind, oid, relation, *arguments = operation
        former_sizes = dict(sizes) if kind != "delta" else sizes
        if kind != "delta":
            apply_to_sizes(sizes, operation)
        if kind in ("image", "delta"):
            if kind == "image":
                pages[oid, relation][arguments[0]] = bytearray(make_image(arguments[1]))
            page = pages[oid, relation][arguments[0]]
            if kind == "delta":
                struct.pack_into("<Q", page, arguments[1], arguments[2])
            struct.pack_into("<II", page, 0, lsn >> 32, lsn & 0xFFFFFFFF)
            add_version((oid, relation, 0, arguments[0]), lsn, zlib.crc32(page))
        elif kind != "create":
            for fork in [fork for fork in pages if fork[0] == oid and relation in (0, fork[1])]:
                for block in [
                    block for block in pages[fork] if kind != "truncate" or block >= arguments[0]
                ]:
                    del pages[fork][block]
                    add_version((*fork, 0, block), lsn, 0)
            for fork in [fork for fork in pages if kind == "copy" and fork[0] == arguments[0]]:
                for block, page in pages[fork].items():
                    pages[oid, fork[1]][block] = bytearray(page)
                    add_version((oid, fork[1], 0, block), lsn, zlib.crc32(page))
        for fork in () if kind == "delta" else {*sizes, *former_sizes}:
            if sizes.get(fork) != former_sizes.get(fork):
                add_version((*fork, 0, SIZE_BLOCK), lsn, sizes.get(fork, -1))
    return versions


class FamilyChecker:
    def __init__(self, faults: list[JsonObject]) -> None:
        self.faults = faults
        self.counts = collections.Counter[str]()
        self.violations: dict[str, list[str]] = collections.defaultdict(list)
        self.errors: dict[tuple[str, str, str], list[JsonObject]] = collections.defaultdict(list)

    def add_violation(self, name: str, event: JsonObject, detail: str = "") -> None:
        self.violations[name].append(f"{detail} {describe_event(event)}")

    def check_family(self, events: list[JsonObject]) -> None:
        self.chunks = {event["id"]: event for event in events if event["operation"] == "chunk"}
        self.ids_by_cursor: dict[tuple[int, ...], str] = {
            (chunk["operations"][-1][0], chunk["crc"]): chunk["id"]
            for chunk in self.chunks.values()
        }
        self.ids_by_cursor[0, 0] = "0"
        events_by_database = collections.defaultdict(list)
        self.histories: dict[str, tuple[list[Operation], RunningMaximum, RunningMaximum, int]] = {}
        for event in sorted(
            (event for event in events if "database" in event), key=itemgetter("start")
        ):
            events_by_database[event["database"]].append(event)
        for name, database_events in events_by_database.items():
            self.check_database(name, database_events)

    def check_database(self, name: str, events: list[JsonObject]) -> None:
        creation, openings = (
            events[0],
            [
                event
                for event in events
                if event["operation"] == "open_writer" and "result" in event
            ],
        )
        if "result" not in creation or not openings:
            return self.check_availability(events, RunningMaximum([], 1 << 62))
        if not openings[-1].get("is_final"):
            self.add_violation("the final cursor is unknown", creation)
            openings.sort(key=get_cursor_lsn)
            events = [e for e in events if e["end"] <= openings[-1]["start"] or e is openings[-1]]
            openings = [
                event
                for event in events
                if event["operation"] == "open_writer" and "result" in event
            ]
            openings.sort(key=get_cursor_lsn)
        chain, chunk_id = [], self.ids_by_cursor.get(tuple(openings[-1]["result"][:2]))
        if chunk_id is None:
            return self.add_violation("cursor of no appended chunk", openings[-1])
        while chunk_id != "0":
            chain.append(self.chunks[chunk_id])
            chunk_id = chain[-1]["parent"]
        operations, chain_ids = (
            [o for chunk in reversed(chain) for o in chunk["operations"]],
            {chunk["id"] for chunk in chain} | {"0"},
        )
        chain_cursors = {(chunk["operations"][-1][0], chunk["crc"]) for chunk in chain} | {(0, 0)}
        first_lsn = creation["result"] if creation["operation"] == "branch" else 0
        appends = [event for event in events if event["operation"] == "append"]

        def get_end_lsn(chunk_id: str) -> int:
            return int(self.chunks[chunk_id]["operations"][-1][0])

        acknowledged = RunningMaximum(
            [
                (e["end"], get_end_lsn(e["chunks"][len(e["result"]) - 1]))
                for e in appends
                if "result" in e
            ]
            + [(e["end"], e["result"][0]) for e in openings]
            + [
                (e["end"], e["result"])
                for e in events
                if e["operation"] == "commit_lsn" and "result" in e
            ],
            first_lsn,
        )
        sent = RunningMaximum(
            [(e["start"], get_end_lsn(c)) for e in appends for c in e["chunks"] if c in chain_ids],
            first_lsn,
        )
        self.histories[name] = operations, acknowledged, sent, creation["retention_seconds"]
        self.counts["databases"] += 1
        if first_lsn and creation["parent"] in self.histories:
            self.counts["branches"] += 1
            parent_operations, parent_acknowledged, parent_sent, parent_window_seconds = (
                self.histories[creation["parent"]]
            )
            expected = [o for o in parent_operations if o[0] <= (creation["lsn"] or first_lsn)]
            if (
                expected != operations[: len(expected)]
                or expected[-1][0] != first_lsn
                or not (
                    creation["lsn"]
                    or parent_acknowledged.get_value(creation["start"])
                    <= first_lsn
                    <= parent_sent.get_value(creation["end"])
                )
            ):
                self.add_violation("wrong branch point", creation)
            oldest_lsn = parent_sent.get_value(creation["end"] - parent_window_seconds)
            for event in (
                e
                for e in events[1:]
                if e.get("error") == "LSN_TOO_OLD"
                and e["end"] < creation["start"] + creation["retention_seconds"]
            ):
                if event["lsn"] >= oldest_lsn:
                    self.add_violation("inherited history refused within the window", event)
        # The start of the latest opening that has completed.
        latest_opening = RunningMaximum([(event["end"], event["start"]) for event in openings], 0)
        attempts = [event for event in events if event["operation"] == "open_writer"]
        opening_ends = {event["writer"]: event["end"] for event in openings}
        for event in appends:
            self.counts["appends"] += len(event["chunks"])
            self.counts["unacknowledged appends that were kept"] += sum(
                c in chain_ids for c in event["chunks"][len(event.get("result", [])) :]
            )
            self.counts["appends that were dropped"] += sum(
                c not in chain_ids for c in event["chunks"]
            )
            for chunk_id, lsn in zip(event["chunks"], event.get("result", []), strict=False):
                if chunk_id not in chain_ids:
                    self.add_violation("acknowledged append lost", event)
                elif not get_end_lsn(chunk_id) <= lsn <= sent.get_value(event["end"]):
                    self.add_violation("acknowledgement of another LSN", event)
            if (
                event["chunks"][0] in chain_ids
                and latest_opening.get_value(event["start"]) > opening_ends[event["writer"]]
            ):
                self.add_violation("append of a fenced writer", event)
        opening_starts = {event["writer"]: event["start"] for event in openings}
        for event in (e for e in appends if e.get("error") == "FENCED"):
            if not any(
                other["writer"] != event["writer"]
                and other["start"] < event["end"]
                and other["end"] + 30 * ("error" in other) > opening_starts[event["writer"]]
                for other in attempts
            ):
                self.add_violation("fenced without a later writer", event)
        epochs = collections.Counter(
            event["result"][2] for event in openings if len(event["result"]) > 2
        )
        for event in openings:
            self.counts["writers"] += 1
            if tuple(event["result"][:2]) not in chain_cursors:
                self.add_violation("cursor outside of the final history", event)
            if len(event["result"]) > 2 and epochs[event["result"][2]] > 1:
                self.add_violation("repeated writer epoch", event)
        for event in (
            e for e in events if e["operation"] in ("open_writer", "commit_lsn") and "result" in e
        ):
            lsn = event["result"][0] if event["operation"] == "open_writer" else event["result"]
            if not acknowledged.get_value(event["start"]) <= lsn <= sent.get_value(event["end"]):
                self.add_violation("log end outside of the acknowledged and sent LSNs", event)
        self.check_contents(events, replay_operations(operations), acknowledged, sent)
        leases = [event for event in events if event["operation"] == "lease" and "result" in event]
        for event in (
            e
            for e in events
            if e.get("error") == "LSN_TOO_OLD" and e.get("lsn") and e is not creation
        ):
            self.counts["refusals below the retention LSN"] += 1
            if event["lsn"] >= sent.get_value(event["end"] - creation["retention_seconds"]) > 0:
                self.add_violation("LSN within the window refused", event)
            if any(
                lease["lsn"] <= event["lsn"]
                and lease["end"] < event["start"]
                and event["end"] < lease["start"] + lease["duration_seconds"]
                for lease in leases
            ):
                self.add_violation("leased LSN refused", event)
        self.check_availability(events, acknowledged)

    def check_contents(
        self,
        events: list[JsonObject],
        versions: Versions,
        acknowledged: RunningMaximum,
        sent: RunningMaximum,
    ) -> None:
        def list_values(key: Key, first_lsn: int, last_lsn: int) -> list[int]:
            lsns, values = versions.get(key, ([], []))
            first, last = bisect.bisect_right(lsns, first_lsn), bisect.bisect_right(lsns, last_lsn)
            return [values[first - 1] if first else -(key[3] == SIZE_BLOCK), *values[first:last]]

        size_keys = [key for key in versions if key[3] == SIZE_BLOCK]
        for event in (e for e in events if e["operation"] in ("read", "list") and "result" in e):
            lsn = event["lsn"]
            # No record ends within 24 bytes and one page header after the end of another.
            if lsn > sent.get_value(event["end"]) + 64:
                self.add_violation("answer at an LSN that was not sent", event)
            if event["operation"] == "list":
                self.counts["fork lists"] += 1
                if event["result"] != sorted(
                    [*key[:3], size]
                    for key in size_keys
                    if (size := list_values(key, lsn, lsn)[0]) >= 0
                ):
                    self.add_violation("wrong fork list", event)
                continue
            if any(
                fault["name"] == "kill:logs"
                and fault["start"] + 11 < event["start"]
                and event["end"] < fault["end"] - 0.3
                for fault in self.faults
            ):
                self.add_violation("answer without a read lease", event)
            self.counts["answers"] += len(event["keys"])
            self.counts["answers at an unacknowledged LSN"] += len(event["keys"]) * (
                lsn > acknowledged.get_value(event["start"])
            )
            for key, result in zip(list_keys(event), event["result"], strict=True):
                if result not in (expected := list_values(key, event["hint"] or lsn, lsn)):
                    matching_lsns = [
                        format_lsn(other)
                        for other, value in zip(*versions.get(key, ([], [])), strict=False)
                        if value == result
                    ]
                    self.add_violation(
                        "wrong hinted answer" if event["hint"] else "wrong answer",
                        event,
                        f"key={key} actual={result} expected={expected[:3]} "
                        f"matching_lsns={matching_lsns[:4]}",
                    )

    def check_availability(self, events: list[JsonObject], acknowledged: RunningMaximum) -> None:
        for event in events:
            operation, error, duration = (
                event["operation"],
                event.get("error"),
                event["end"] - event["start"],
            )
            self.counts[f"completed {operation}"] += "result" in event and operation in (
                "split",
                "merge",
                "migrate",
                "lease",
            )
            is_future = operation == "read" and event["lsn"] > acknowledged.get_value(
                event["start"]
            )
            if (
                error == "LSN_TOO_OLD"
                or (error == "FENCED" and operation == "append")
                or (error == "TIMEOUT" and is_future)
                or event.get("is_cleanup")
                or (event.get("has_short_timeout") and error in TRANSIENT_ERRORS)
            ):
                error = None
            if error:
                self.errors[
                    operation,
                    error,
                    re.sub(r"\b[0-9A-Fa-f]*\d[0-9A-Fa-f]*\b|\"\w+\"", "N", event["message"])[:110],
                ].append(event)
            if operation not in ("read", "list", "append", "open_writer", "commit_lsn", "open"):
                continue
            if error and error not in TRANSIENT_ERRORS:
                self.add_violation("final error", event)
            if duration > MAX_CALL_SECONDS and len(event.get("chunks", [])) < 2:
                self.add_violation("call outlasted its timeout", event)
            if (error or duration > SLOW_CALL_SECONDS + 0.5 * is_future) and not any(
                fault["start"] < event["end"] and event["start"] < fault["end"] + RECOVERY_SECONDS
                for fault in self.faults
            ):
                self.add_violation("failed or slow call without a recent fault", event)


def plant_violations(events: list[JsonObject]) -> list[str]:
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
            and ("result" in e or "result" in changes)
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
    plant_event(
        "read",
        lambda e: not e["hint"] and "result" in e,
        result=lambda e: [value ^ 1 for value in e["result"]],
    )
    plant_event(
        "read",
        lambda e: e["hint"] and "result" in e,
        result=lambda e: [value + 12345 for value in e["result"]],
    )
    plant_event("read", lsn=1 << 40)
    plant_event("list", result=[])
    plant_event("append", lambda e: e.get("error") == "FENCED", result=[1 << 40])
    plant_event("append", lambda e: "result" in e, result=[1])
    plant_event(
        "append",
        lambda e: e["end"] < originals[-1]["start"] - 15 and "result" in e,
        start=lambda e: e["start"] + 14,
        end=lambda e: e["end"] + 14,
    )
    plant_event("commit_lsn", lambda e: "result" in e, result=1)
    plant_event(
        "open_writer",
        lambda e: "result" in e and not e.get("is_final"),
        result=lambda e: [e["result"][0], 1],
    )
    # A read within the last chunk can be below the point of a new branch, and outside its window.
    acknowledged_lsns = {
        (e["database"], lsn)
        for e in originals
        if e["operation"] == "append"
        for lsn in e.get("result", [])
    }
    plant_event(
        "read",
        lambda e: e["position"] == "latest" and (e["database"], e["lsn"]) in acknowledged_lsns,
        error="LSN_TOO_OLD",
    )
    plant_event("read", error="IO_ERROR")
    next(event for event in events if event["operation"] == "branch" and "result" in event)[
        "result"
    ] -= 8
    return [
        "wrong answer",
        "wrong hinted answer",
        "answer at an LSN",
        "wrong fork list",
        "acknowledged append lost",
        "acknowledgement of another",
        "append of a fenced",
        "log end outside",
        "cursor outside",
        "LSN within the window",
        "final error",
        "wrong branch point",
    ]


def main() -> None:
    record_directory = Path(sys.argv[1])
    fault_file, paths = (
        record_directory / "faults.jsonl",
        sorted(record_directory.glob("divergent-*.jsonl")),
    )
    checker = FamilyChecker(load_json_lines(fault_file) if fault_file.exists() else [])
    if "--plant" in sys.argv:
        events, planted_checker = load_json_lines(paths[0]), FamilyChecker(checker.faults)
        checker.check_family(events)
        prefixes = plant_violations(events)
        planted_checker.check_family(events)
        new_names = [
            name
            for name, items in planted_checker.violations.items()
            if len(items) > len(checker.violations.get(name, []))
        ]
        missed_prefixes = [
            prefix for prefix in prefixes if not any(name.startswith(prefix) for name in new_names)
        ]
        print(
            f"reported {len(prefixes) - len(missed_prefixes)} of {len(prefixes)} planted "
            f"violations; missed={missed_prefixes}"
        )
        sys.exit(bool(missed_prefixes))
    state_file = record_directory / "final_state.json"
    final_names = (
        json.loads(state_file.read_text()).get("database_names") if state_file.exists() else None
    )
    for path in paths:
        checker.check_family(events := load_json_lines(path))
        deletions = {event["database"]: event for event in events if event["operation"] == "delete"}
        for event in (
            e
            for e in events
            if e["operation"] in ("create", "branch", "delete")
            and "result" in e
            and final_names is not None
        ):
            is_listed = event["database"] in final_names
            if (
                is_listed
                if event["operation"] == "delete"
                else not is_listed and event["database"] not in deletions
            ):
                checker.add_violation("the final listing contradicts a creation or deletion", event)
    for path in record_directory.glob("divergent_failure_*"):
        checker.violations["recorder thread failed"].append(path.read_text()[-400:])
    print_errors(checker.errors)
    print(json.dumps(dict(sorted((+checker.counts).items()))))
    for name, descriptions in checker.violations.items():
        print(
            f"VIOLATION x{len(descriptions)} {name}",
            *(text[:520] for text in descriptions[:4] + descriptions[4:][-1:]),
            sep="\n   ",
        )
    print(
        f"{sum(map(len, checker.violations.values()))} violations in {checker.counts['answers']} "
        f"answers of divergent histories"
    )
    sys.exit(bool(checker.violations))


if __name__ == "__main__":
    main()
