"""Divides the latencies of reads and commits into stages, with the events of src/base/trace.h."""

import bisect
import enum
import itertools
import struct
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path

RECORD = struct.Struct("=5q")
# The slowest 0.2% are left out, because one long stall would otherwise set every mean.
TAIL_QUANTILES = (0.98, 0.998)
READ_STAGES = "late request lsn queue page reply"
COMMIT_STAGES = "late request quorum reply"


class Event(enum.IntEnum):
    LONG_STEP = 1
    LOOP_LOAD = 2
    DURABLE_WRITE = 3
    READ_SENT = 4
    READ_RECEIVED = 5
    READ_ADMITTED = 6
    READ_STARTED = 7
    READ_FINISHED = 8
    READ_ANSWERED = 9
    APPEND_SENT = 10
    ENTRY_PROPOSED = 11
    ENTRY_COMMITTED = 12
    APPEND_ANSWERED = 13
    APPEND_RECEIVED = 14
    APPEND_PREPARED = 15
    ENTRY_STORED = 16
    FRAME_SYNCED = 17
    END_SYNCED = 18
    ENTRIES_SENT = 19


# The time, the three arguments and the thread ID.
Record = tuple[int, int, int, int, int]
# The records of each event, by time.
Trace = dict[int, list[Record]]
# The scheduled time of a request, and the end time of each stage.
Timeline = tuple[int, ...]


def load_trace(directory: Path, window_ns: range) -> Trace:
    trace: Trace = defaultdict(list)
    for path in directory.glob("*.trace"):
        thread_id = int(path.stem)
        for event, time_ns, first, second, third in RECORD.iter_unpack(path.read_bytes()):
            if event == 0:
                break
            if time_ns >= window_ns.start:
                trace[event].append((time_ns, first, second, third, thread_id))
    for records in trace.values():
        records.sort()
    return trace


def list_read_timelines(trace: Trace) -> list[Timeline]:
    """Concurrent reads of one block number at one LSN all get the stages of the last of them."""
    stage_times: list[dict[tuple[int, int], list[int]]] = []
    for event in range(Event.READ_FINISHED, Event.READ_SENT, -1):
        stage_times.append(defaultdict(list))
        for time_ns, lsn, block, _, _ in trace[event]:
            stage_times[-1][lsn, block].append(time_ns)
    send_times = {record[1:4]: record[0] for record in trace[Event.READ_SENT]}
    timelines = []
    for answer_ns, lsn, block, scheduled_ns, _ in trace[Event.READ_ANSWERED]:
        send_ns = send_times.get((lsn, block, scheduled_ns), answer_ns)
        end_times = [answer_ns]
        for times_by_read in stage_times:
            times = times_by_read.get((lsn, block), [])
            index = bisect.bisect(times, end_times[-1]) - 1
            if index < 0 or times[index] < send_ns:
                break
            end_times.append(times[index])
        else:
            timelines.append((scheduled_ns, send_ns, *reversed(end_times)))
    return timelines


def list_commit_timelines(trace: Trace) -> list[Timeline]:
    """Requires that only one database has appends."""
    proposals = sorted(
        (lsn, time_ns, index) for time_ns, index, lsn, _, _ in trace[Event.ENTRY_PROPOSED]
    )
    commits = sorted((record[1], record[0]) for record in trace[Event.ENTRY_COMMITTED])
    answer_times = {record[1]: record[0] for record in trace[Event.APPEND_ANSWERED]}
    timelines: list[Timeline] = []
    for send_ns, lsn, scheduled_ns, _, _ in trace[Event.APPEND_SENT]:
        try:
            _, proposal_ns, index = proposals[bisect.bisect(proposals, (lsn, 0, 0))]
            _, commit_ns = commits[bisect.bisect(commits, (index, 0))]
            timelines.append((scheduled_ns, send_ns, proposal_ns, commit_ns, answer_times[lsn]))
        except LookupError:
            continue  # The append failed, or a trace file was full.
    return timelines


def get_quantile(values: Iterable[int], fraction: float) -> int:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(len(ordered) * fraction))] if ordered else 0


def format_stages(timelines: Sequence[Timeline]) -> str:
    """Returns each stage's median, and its mean in the tail, in microseconds."""
    rows = sorted(
        ([end - start for start, end in itertools.pairwise(timeline)] for timeline in timelines),
        key=sum,
    )
    tail = rows[int(len(rows) * TAIL_QUANTILES[0]) : int(len(rows) * TAIL_QUANTILES[1]) + 1]
    medians = [get_quantile(column, 0.5) for column in zip(*rows, strict=True)]
    tail_means = [sum(column) // len(column) for column in zip(*tail, strict=True)]
    return " ".join(
        f"{median // 1000}/{mean // 1000}" for median, mean in zip(medians, tail_means, strict=True)
    )


def format_durable_writes(trace: Trace) -> str:
    durations = [record[0] - record[1] for record in trace[Event.DURABLE_WRITE]]
    quantiles = (get_quantile(durations, fraction) // 1000 for fraction in (0.5, 0.99, 1))
    return f"{len(durations)}x" + "/".join(map(str, quantiles))


def format_loops(trace: Trace, thread_ids: set[int], window_ns: range) -> str:
    """Returns each loop's load in percent, and the total ms of steps above 0.2 and above 1 ms."""
    busy_ns = dict.fromkeys(thread_ids, 0)
    for time_ns, _, duration_ns, _, thread_id in trace[Event.LOOP_LOAD]:
        if thread_id in thread_ids and time_ns in window_ns:
            busy_ns[thread_id] += duration_ns
    loads = sorted((100 * value // len(window_ns) for value in busy_ns.values()), reverse=True)
    steps = [
        end_ns - start_ns
        for end_ns, start_ns, _, _, thread_id in trace[Event.LONG_STEP]
        if thread_id in thread_ids and end_ns in window_ns
    ]
    sums_ns = (sum(steps), sum(step for step in steps if step > 10**6), max(steps, default=0))
    return (
        ",".join(str(load) for load in loads if load)
        + "% "
        + "/".join(str(value // 10**6) for value in sums_ns)
    )
