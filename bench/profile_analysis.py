"""Summarizes a `perf` recording by function, for whole threads and for the long steps of loops."""

import bisect
import dataclasses
import functools
import os
import re
import resource
import subprocess
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

from bench.trace_analysis import Event, Trace

SAMPLE_PERIOD_NS = 1_003_000
# Frames that say nothing about the purpose of the work.
GENERIC_FRAME = re.compile(
    r"Task|Promise|Future|Buffer::|Bytes::|^Byte|Result|ThreadPool::run_jobs|crc32c|^start_service|::run_(posted|ready|shared|timers|job$)"
)
POLLING_FRAME = re.compile(
    r"^Poll|epoll|sched_yield|sysvec|clock_gettime|EventLoopRuntime|WorkerThread|TimerQueue|wait_for_job"
)
LIBRARY = re.compile(r"/lib(IPSec|crypto|ssl|lz4|zstd|isal|jemalloc)[._]")
KERNEL_ENTRY = re.compile(
    r"__(?:x64|do)_sys_(\w+)|asm_exc_(page_fault)|asm_(sysvec|common_interrupt)|(io_wq)_worker"
)

# Function names, from the innermost.
Stack = tuple[str, ...]


@dataclasses.dataclass
class Sample:
    thread_id: int
    time_ns: int
    duration_ns: int
    stack: Stack
    is_running: bool


def start_recording(path: Path, thread_ids: Iterable[int], seconds: int) -> subprocess.Popen[bytes]:
    _, max_descriptor_count = resource.getrlimit(resource.RLIMIT_NOFILE)  # perf needs 3 per thread.
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_descriptor_count, max_descriptor_count))
    command = (
        f"taskset -c {min(os.sched_getaffinity(0))}"  # No loop reserves the first CPU.
        " perf record -q -N -B --no-bpf-event -k mono -m 128 -g --switch-events --per-thread -T"
        f" -e cpu-clock/period={SAMPLE_PERIOD_NS}/ -e context-switches/period=1/"
        f" -t {','.join(map(str, thread_ids))}"
    )
    return subprocess.Popen([*command.split(), "-o", str(path), "--", "sleep", str(seconds)])


@functools.cache
def shorten_frame(line: str) -> str | None:
    """Returns the name of a function of this project, a kernel entry point or a library."""
    symbol = line.strip().partition(" ")[2]
    if match := KERNEL_ENTRY.match(symbol) or LIBRARY.search(symbol):
        return match[match.lastindex or 0]
    symbol = symbol.replace("(anonymous namespace)::", "")
    while (shorter := re.sub(r"<[^<>]*>", "", symbol)) != symbol:
        symbol = shorter
    if not symbol.startswith("pagestore::"):
        return None
    name = re.sub(r"^([a-z_0-9]+::)+", "", re.split(r"\(|::\$|::\{|::operator| ", symbol)[0])
    return None if GENERIC_FRAME.search(name) else name


def parse_samples(lines: Iterable[str]) -> list[Sample]:
    """A context switch becomes a sample that lasts until its thread runs again."""
    samples: list[Sample] = []
    switches: dict[int, Sample] = {}
    header = re.compile(r"\s*(\d+)\s+(\d+)\.(\d{9}):\s+(.*)")
    for line in lines:
        if line.startswith("\t"):
            if name := shorten_frame(line):
                class_name = name.rpartition("::")[0]  # Collects the class's small functions.
                samples[-1].stack += (name, f"{class_name}::*") if class_name else (name,)
        elif match := header.match(line):
            thread_id, time_ns, event = int(match[1]), int(match[2] + match[3]), match[4]
            if event.startswith("cpu-clock"):
                samples.append(Sample(thread_id, time_ns, SAMPLE_PERIOD_NS, (), True))
            elif event.startswith("context-switches"):
                samples.append(Sample(thread_id, time_ns, 0, (), False))
                switches[thread_id] = samples[-1]
            elif "SWITCH IN" in event and (switch := switches.pop(thread_id, None)):
                switch.duration_ns = time_ns - switch.time_ns
            elif "preempt" in event and thread_id in switches:
                switches[thread_id].stack = ("preempted",)
    return samples


def load_samples(path: Path) -> list[Sample]:
    command = "perf script --ns --no-inline --show-switch-events -F tid,time,event,ip,sym,dso -i"
    with subprocess.Popen(
        [*command.split(), str(path)],
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        errors="replace",
    ) as process:
        return parse_samples(process.stdout or ())


def select_long_steps(samples: Iterable[Sample], trace: Trace) -> list[Sample]:
    boundaries: dict[int, list[int]] = defaultdict(list)
    for end_ns, start_ns, _, _, thread_id in trace[Event.LONG_STEP]:
        boundaries[thread_id] += (start_ns, end_ns)
    return [
        sample
        for sample in samples
        if bisect.bisect(boundaries[sample.thread_id], sample.time_ns) % 2 == 1
    ]


def omit_polling(samples: Iterable[Sample]) -> list[Sample]:
    return [sample for sample in samples if not all(map(POLLING_FRAME.search, sample.stack))]


def attribute_samples(samples: Iterable[Sample], min_share: float) -> Counter[str]:
    """Gives each sample's duration to its innermost function that gets at least min_share."""
    durations: Counter[Stack] = Counter()
    for sample in samples:
        durations[sample.stack] += sample.duration_ns
    stacks_by_function: dict[str, set[Stack]] = defaultdict(set)
    for stack in durations:
        for name in stack:
            stacks_by_function[name].add(stack)

    def sum_durations(name: str) -> int:
        return sum(durations[stack] for stack in stacks_by_function[name])

    min_total_ns = durations.total() * min_share
    totals: Counter[str] = Counter()
    for name in sorted(stacks_by_function, key=lambda key: (sum_durations(key), "*" in key)):
        if (total_ns := sum_durations(name)) >= min_total_ns:
            totals[name] = total_ns
            for stack in stacks_by_function[name]:
                del durations[stack]
    return totals


def format_samples(samples: list[Sample], function_count: int) -> str:
    """Returns the total and the largest functions in ms. A class is reduced to its capitals."""
    totals = attribute_samples(samples, min_share=0.45 / function_count)
    parts = [str(sum(sample.duration_ns for sample in samples) // 10**6)]
    for name, duration_ns in totals.most_common(function_count):
        class_name, separator, function = name.rpartition("::")
        prefix = re.sub("[^A-Z]", "", class_name) + ("." if separator else "")
        if duration_ns >= 3 * 10**6:
            parts.append(f"{prefix}{function[:18]}={duration_ns // 10**6}")
    return " ".join(parts)
