"""The recorded samples of the hosts, and figures over intervals of them."""

import bisect
import collections
import gzip
import json
import re
import statistics
from pathlib import Path

from tools.deployment.layout import ROLES

COUNTER_NAME = re.compile(r"_(total|sum|count|bucket)($|\{)")
# Of the work of a phase. The rest is the trickle of background work.
COMPLETION_FRACTION = 0.99

Interval = tuple[float, float]  # The start and the end, in Unix time.


class HostSamples:
    """A counter has its increase since the first sample, also across restarts of its process."""

    def __init__(self, path: Path) -> None:
        self.name = path.name.split(".")[0]
        self.role = self.name.split("-")[0]
        rows = [json.loads(line) for line in gzip.decompress(path.read_bytes()).splitlines()]
        self.times: list[float] = [row.pop("time") for row in rows]
        self.series: dict[str, list[float]] = {}
        for name in {name for row in rows for name in row}:
            is_counter = COUNTER_NAME.search(name)
            values, total, previous = [], 0.0, rows[0].get(name, 0.0)
            for row in rows:
                value = row.get(name, previous)
                total += value - previous if value >= previous else value
                values.append(total if is_counter else value)
                previous = value
            self.series[name] = values

    def list_names(self, pattern: str) -> list[str]:
        return sorted(name for name in self.series if re.search(pattern, name))

    def get_value(self, name: str, time: float) -> float:
        """Interpolates between the samples."""
        values, index = self.series[name], bisect.bisect(self.times, time)
        if index in (0, len(values)):
            return values[min(index, len(values) - 1)]
        fraction = (time - self.times[index - 1]) / (self.times[index] - self.times[index - 1])
        return values[index - 1] + fraction * (values[index] - values[index - 1])

    def compute_increase(self, pattern: str, interval: Interval) -> float:
        """Returns the sum over the counters whose names match."""
        return sum(
            self.get_value(name, interval[1]) - self.get_value(name, interval[0])
            for name in self.list_names(pattern)
        )

    def compute_rate(self, pattern: str, interval: Interval) -> float:
        return self.compute_increase(pattern, interval) / (interval[1] - interval[0])

    def list_values(self, name: str, interval: Interval) -> list[float]:
        """Returns the values from the last sample before the interval to its end."""
        first, last = (bisect.bisect(self.times, time) for time in interval)
        return self.series.get(name, [])[max(first - 1, 0) : last]

    def find_completion_time(self, pattern: str, interval: Interval) -> float | None:
        """Returns when the counters had COMPLETION_FRACTION of their increase in the interval."""
        start_time, end_time = interval
        target = COMPLETION_FRACTION * self.compute_increase(pattern, interval)
        times = [time for time in self.times if start_time < time < end_time] + [end_time]
        index = bisect.bisect_left(
            times, target, key=lambda time: self.compute_increase(pattern, (start_time, time))
        )
        return times[min(index, len(times) - 1)] if target > 0 else None


def load_hosts(directory: Path) -> dict[str, list[HostSamples]]:
    """Returns the hosts of each role that has samples in directory or below it."""
    hosts_by_role = collections.defaultdict(list)
    for path in sorted(directory.rglob("*.samples.gz")):
        host = HostSamples(path)
        hosts_by_role[host.role].append(host)
    if not hosts_by_role:
        raise ValueError(f"directory={directory} has no file of `host collect`")
    return {role: hosts_by_role[role] for role in ROLES if role in hosts_by_role}


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{round(value, 3):.3g}"


def print_metrics(directory: Path, pattern: str, interval: Interval) -> None:
    """Prints each counter's increase per second, and each gauge's maximum."""
    for role, hosts in load_hosts(directory).items():
        print(f"{role} ({len(hosts)} hosts): sum, median, maximum")
        for name in sorted({name for host in hosts for name in host.list_names(pattern)}):
            values = {
                host.name: host.compute_rate(f"^{re.escape(name)}$", interval)
                if COUNTER_NAME.search(name)
                else max(host.list_values(name, interval), default=0)
                for host in hosts
            }
            numbers = list(values.values())
            figures = sum(numbers), statistics.median(numbers), max(numbers)
            if any(numbers):
                columns = "".join(f"{format_number(figure):>15}" for figure in figures)
                print(f"  {name:72}{columns} {max(values, key=values.__getitem__)}")
