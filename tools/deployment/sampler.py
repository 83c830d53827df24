"""Records the counters of one host, its processes and its node."""

import collections
import contextlib
import json
import os
import shutil
import ssl
import time
import urllib.request
from http.client import HTTPException
from pathlib import Path
from typing import NoReturn

from tools.deployment.layout import NODE_COMMANDS, Host
from tools.deployment.processes import ProcessTable, read_stat_fields

Sample = dict[str, float]

TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
REQUEST_TIMEOUT_SECONDS = 2
# The index of each counter in /sys/block/DEVICE/stat, and its unit.
DISK_COUNTERS = {
    "reads": (0, 1),
    "read_bytes": (2, 512),
    "writes": (4, 1),
    "written_bytes": (6, 512),
    "busy_seconds": (9, 0.001),
}


class HttpClient:
    """Sends the credentials' token over TLS, and uses no proxy."""

    def __init__(self, credentials_directory: Path) -> None:
        context = ssl.create_default_context(cafile=credentials_directory / "ca.crt")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        self.opener = urllib.request.build_opener(*handlers)
        self.token = (credentials_directory / "token").read_text().strip()

    def fetch_url(self, url: str, body: bytes | None = None) -> str:
        """Raises OSError for a failure, and for a status of 400 or above."""
        headers = {"Authorization": f"Bearer {self.token}"} if url.startswith("https") else {}
        request = urllib.request.Request(url, body, headers)
        try:
            with self.opener.open(request, timeout=REQUEST_TIMEOUT_SECONDS) as response:
                return str(response.read().decode())
        except HTTPException as error:
            raise OSError(f"url={url}: {error!r}") from error

    def fetch_metrics(self, url: str) -> Sample:
        """Returns no metrics if the server does not answer."""
        try:
            lines = self.fetch_url(url).splitlines()
        except OSError:
            return {}
        pairs = (line.rsplit(" ", 1) for line in lines if line and not line.startswith("#"))
        return {name.removeprefix("pagestore_"): float(value) for name, value in pairs}


def read_machine_counters(interface: str) -> Sample:
    ticks = [int(field) for field in Path("/proc/stat").read_text().split()[1:9]]
    sample: Sample = collections.defaultdict(float)
    sample["machine_busy_seconds_total"] = (sum(ticks[:3]) + sum(ticks[5:7])) / TICKS_PER_SECOND
    sample["machine_steal_seconds_total"] = ticks[7] / TICKS_PER_SECOND
    sample["machine_cores"] = os.cpu_count() or 1
    for device_path in Path("/sys/block").glob("*/device"):
        fields = (device_path.parent / "stat").read_text().split()
        for name, (index, unit) in DISK_COUNTERS.items():
            sample[f"disk_{name}_total"] += int(fields[index]) * unit
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, _, counters = line.partition(":")
        if name.strip() == interface:
            sample["link_received_bytes_total"] = int(counters.split()[0])
            sample["link_sent_bytes_total"] = int(counters.split()[8])
    return sample


def read_process_counters(name: str, process_id: int) -> Sample:
    """Includes the child processes, such as the generators of a benchmark."""
    sample: Sample = collections.defaultdict(float)
    process_ids = [process_id]
    with contextlib.suppress(OSError):
        children = Path(f"/proc/{process_id}/task/{process_id}/children").read_text()
        process_ids += map(int, children.split())
    for fields in filter(None, map(read_stat_fields, process_ids)):
        for mode, index in (("user", 11), ("system", 12)):
            series = f'process_{mode}_seconds_total{{process="{name}"}}'
            # The second field has the time of the children that have exited.
            sample[series] += (int(fields[index]) + int(fields[index + 2])) / TICKS_PER_SECOND
    return sample


class Sampler:
    def __init__(self, host: Host, processes: ProcessTable, client: HttpClient, interface: str):
        self.host, self.processes, self.client, self.interface = host, processes, client, interface

    def read_sample(self) -> Sample:
        sample = read_machine_counters(self.interface)
        sample["time"] = time.time()
        sample["disk_free_bytes"] = shutil.disk_usage(self.processes.directory).free
        for name in self.processes.list_names():
            if process_id := self.processes.find_process(name):
                sample |= read_process_counters(name, process_id)
        if self.host.role in NODE_COMMANDS:
            metrics = self.client.fetch_metrics(f"{self.host.http_url}/metrics")
            sample |= metrics | {"node_is_up": float(bool(metrics))}
            sample["node_workers"] = self.host.worker_count
            gateway_url = f"http://{self.host.gateway_address}/_control/metrics"
            sample |= self.client.fetch_metrics(gateway_url)
        return sample

    def record_samples(self, path: Path, interval_seconds: float) -> NoReturn:
        """Writes one JSON object for each sample, with the values that have changed."""
        previous: Sample = {}
        with path.open("a", buffering=1) as output_file:
            while True:
                sample = {name: round(value, 3) for name, value in self.read_sample().items()}
                changes = dict(sample.items() - previous.items())
                print(json.dumps(changes), file=output_file)
                previous |= sample
                time.sleep(interval_seconds - time.time() % interval_seconds)
