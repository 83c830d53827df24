"""CPU placement and CPU time of the processes under measurement."""

import contextlib
import os
from collections.abc import Iterable
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True)
class CpuPlan:
    """Each worker under measurement has one CPU, and all other threads share the rest."""

    server_cpus: list[int]
    client_cpus: list[int]

    @classmethod
    def from_affinity(cls, max_worker_count: int = 1) -> "CpuPlan":
        # On 16 or more CPUs, servers would place their threads themselves.
        cpus = sorted(os.sched_getaffinity(0))[:8]
        if len(cpus) < 4:
            raise SystemExit(f"the benchmark needs 4 CPUs, but may use only {cpus}")
        worker_count = min(max_worker_count, len(cpus) // 2)
        return cls(cpus[:worker_count], cpus[worker_count:])


def pin_threads(pid: int, cpus: Iterable[int], name_prefix: str = "") -> None:
    """Sets the affinity of the threads of pid whose name starts with name_prefix."""
    for thread in Path(f"/proc/{pid}/task").iterdir():
        # A thread can exit at any time, and the kernel's io_uring threads refuse an affinity.
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text().startswith(name_prefix):
                os.sched_setaffinity(int(thread.name), cpus)


def read_cpu_seconds(pid: int) -> float:
    """Returns the user and system time of all threads of pid."""
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_proc_field(pid: int, file_name: str, field_name: str) -> int:
    """Returns a number of /proc/PID/status or /proc/PID/io."""
    lines = Path(f"/proc/{pid}/{file_name}").read_text().splitlines()
    return next(int(line.split()[1]) for line in lines if line.startswith(f"{field_name}:"))
