"""A local cluster of real processes, driven through the command line."""

import contextlib
import json
import os
import re
import select
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

from tests.support.events import record_events

T = TypeVar("T")

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = REPOSITORY_DIRECTORY / os.environ.get("PAGESTORE_BUILD_DIRECTORY", "build")
COMMAND_TIMEOUT_SECONDS = 300.0
MEMORY_CAP_FACTOR = 1.2


def wait_until(condition: Callable[[], T], description: str, timeout_seconds: float = 60) -> T:
    """Polls condition and returns its first true result, or raises TimeoutError."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_seconds} s until {description}")
        time.sleep(0.05)
    return result


def fetch_url(url: str, ca_file: Path | None = None, token: str = "") -> str:
    handlers: list[urllib.request.BaseHandler] = [urllib.request.ProxyHandler({})]
    if ca_file:
        context = ssl.create_default_context(cafile=ca_file)
        handlers.append(urllib.request.HTTPSHandler(context=context))
    opener = urllib.request.build_opener(*handlers)
    if token:
        opener.addheaders.append(("Authorization", f"Bearer {token}"))
    with opener.open(url, timeout=30) as response:
        return str(response.read().decode())


def read_peak_memory_ratio(pid: int) -> float:
    """Returns the process's peak resident memory over its --memory-mib, or 0 without either."""
    try:
        budget = re.search(r"--memory-mib=(\d+)", Path(f"/proc/{pid}/cmdline").read_text())
        peak = re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{pid}/status").read_text())
    except (FileNotFoundError, ProcessLookupError):
        return 0
    return int(peak[1]) / 1024 / int(budget[1]) if budget and peak else 0


@dataclass(frozen=True)
class Node:
    """One entry of `cluster status`. pid is None if the node is not running."""

    name: str
    role: str
    pid: int | None
    address: str
    data_directory: str
    metrics_url: str
    log_file: str


class Cluster:
    """As a context manager it stops the nodes and removes the directory on exit.

    With has_hooks the nodes run `pagestore_testing`, and the hook methods work. With
    caps_memory, a server must never have exceeded MEMORY_CAP_FACTOR times its budget by the time
    that it is signalled or the context ends.
    """

    def __init__(self, directory: Path, has_hooks: bool = False, caps_memory: bool = False) -> None:
        self._caps_memory = caps_memory
        self.directory = directory
        self.program = BUILD_DIRECTORY / ("pagestore_testing" if has_hooks else "pagestore")
        self.hook_directory = directory / "hooks"
        self.environment = os.environ | {
            "PAGESTORE_CLUSTER": str(directory),
            "PAGESTORE_HOOK_DIRECTORY": str(self.hook_directory),
        }
        # The group ID with which start_node runs a node. See Network.tag_nodes.
        self.group_ids: dict[str, int] = {}
        self._processes: list[subprocess.Popen[str]] = []

    def __enter__(self) -> "Cluster":
        return self

    def __exit__(self, *_exception: object) -> None:
        for process in self._processes:
            with process:
                process.kill()
        excess_ratios = {}
        if (self.directory / "cluster.json").exists():
            excess_ratios = self._find_memory_excess()
            self.stop()
        # pytest shows this output if the test has failed.
        for log_file in sorted(self.directory.glob("logs/*.log")):
            text = log_file.read_text(errors="replace")
            record_events(text)
            print(f"--- {log_file.name}", *text.splitlines()[-30:], sep="\n")
        shutil.rmtree(self.directory, ignore_errors=True)
        assert not excess_ratios, f"peak memory over budget: {excess_ratios}"

    def _find_memory_excess(self, nodes: list[Node] | None = None) -> dict[str, float]:
        if not self._caps_memory:
            return {}
        ratios = {
            n.name: read_peak_memory_ratio(n.pid) for n in nodes or self.list_nodes() if n.pid
        }
        print(f"peak memory over budget: {ratios}")
        return {name: ratio for name, ratio in ratios.items() if ratio > MEMORY_CAP_FACTOR}

    def start(self, *options: object) -> None:
        """Runs `cluster up` with options."""
        self.run("cluster", "up", *options)

    def stop(self) -> None:
        self.run("cluster", "down")

    def run(
        self, *arguments: object, check: bool = True, group_id: int | None = None
    ) -> subprocess.CompletedProcess[bytes]:
        """Runs the program. With check, a failure raises RuntimeError with its standard error."""
        command = [str(self.program), *map(str, arguments)]
        result = subprocess.run(
            command,
            env=self.environment,
            capture_output=True,
            timeout=COMMAND_TIMEOUT_SECONDS,
            group=group_id,
        )
        error_text = result.stderr.decode(errors="replace")
        record_events(error_text)
        if check and result.returncode != 0:
            raise RuntimeError(f"{command} exited with status {result.returncode}: {error_text}")
        return result

    def run_json(self, *arguments: object) -> Any:
        return json.loads(self.run("--json", *arguments).stdout)

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        """Starts the program with --json in the background, with pipes for its output."""
        command = [str(self.program), "--json", *map(str, arguments)]
        process = subprocess.Popen(
            command, env=self.environment, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
        )
        self._processes.append(process)
        return process

    def show_database(self, name: str, *options: str) -> Any:
        return self.run_json("database", "show", name, *options)

    def verify_database(self, name: str) -> None:
        """Compares every page at the commit LSN with a replay of the log."""
        self.run("verify", name, f"--lsn={self.show_database(name)['commit_lsn']}")

    def list_nodes(self, role: str | None = None) -> list[Node]:
        nodes = [Node(**node) for node in self.run_json("cluster", "status")["nodes"]]
        return [node for node in nodes if role in (None, node.role)]

    def list_seed_addresses(self) -> list[str]:
        nodes = self.list_nodes("controller") + self.list_nodes("shard-server")
        return [node.address for node in nodes]

    def get_node(self, name: str) -> Node:
        return {node.name: node for node in self.list_nodes()}[name]

    def signal_nodes(self, signal_number: int, *names: str) -> None:
        """Signals those of the nodes that are running. After SIGKILL it waits for their exit."""
        nodes = self.list_nodes()
        assert not self._find_memory_excess(nodes), "a server has exceeded its memory cap"
        pids = {node.name: node.pid for node in nodes}
        with contextlib.ExitStack() as stack:
            descriptors = [os.pidfd_open(pid) for name in names if (pid := pids[name])]
            for descriptor in descriptors:
                stack.callback(os.close, descriptor)
                signal.pidfd_send_signal(descriptor, signal_number)
            for descriptor in descriptors if signal_number == signal.SIGKILL else []:
                if not select.select([descriptor], [], [], 60)[0]:
                    raise TimeoutError(f"one of {names} has not exited 60 s after SIGKILL")

    def kill_node(self, *names: str) -> None:
        self.signal_nodes(signal.SIGKILL, *names)

    def kill_all_nodes(self) -> None:
        self.kill_node(*(node.name for node in self.list_nodes()))

    def pause_node(self, *names: str) -> None:
        self.signal_nodes(signal.SIGSTOP, *names)

    def resume_node(self, *names: str) -> None:
        self.signal_nodes(signal.SIGCONT, *names)

    def start_node(self, name: str) -> None:
        self.run("cluster", "start-node", name, group_id=self.group_ids.get(name))

    def start_extra_node(self, template: Node, name: str, *options: str) -> subprocess.Popen[str]:
        """Starts a node outside `cluster status`, with the command line of template."""
        command_line = Path(f"/proc/{template.pid}/cmdline").read_text()
        own_options = [
            f"--name={name}",
            "--listen=127.0.0.1:0",
            f"--data-directory={self.directory}/data/{name}",
            *options,
        ]
        own_keys = {option.partition("=")[0] for option in own_options}
        shared = [a for a in command_line.split("\0")[:-1] if a.partition("=")[0] not in own_keys]
        with (self.directory / "logs" / f"{name}.extra").open("a") as log_file:
            process = subprocess.Popen(
                [*shared, *own_options],
                env=self.environment,
                stderr=log_file,
                stdout=log_file,
                start_new_session=True,  # Like the other nodes, for a fair share of the CPUs.
                text=True,
            )
        self._processes.append(process)
        return process

    def restart_node(self, name: str) -> None:
        self.kill_node(name)
        self.start_node(name)

    def erase_disk(self, name: str) -> None:
        """Kills the node and removes its data directory."""
        self.kill_node(name)
        shutil.rmtree(self.get_node(name).data_directory)

    def read_metrics(self, name: str) -> dict[str, float]:
        """Returns a node's samples by name with labels, for example 'pagestore_x{kind="y"}'."""
        lines = fetch_url(self.get_node(name).metrics_url).splitlines()
        samples = (line.rpartition(" ") for line in lines if line and not line.startswith("#"))
        return {key: float(value) for key, _, value in samples}

    def sum_metric(self, metric_name: str) -> float:
        """Returns the sum of a metric over all its labels and all running shard servers."""
        names = [node.name for node in self.list_nodes("shard-server") if node.pid]
        samples = (sample for name in names for sample in self.read_metrics(name).items())
        return sum(value for key, value in samples if key.partition("{")[0] == metric_name)

    def find_active_controller(self, excluded_name: str = "") -> str:
        """Waits until a running controller holds a term, and returns the one with the highest.

        A paused controller must be named as excluded_name.
        """

        def find_holder() -> str:
            terms = {
                node.name: self.read_metrics(node.name).get("pagestore_controller_term", 0)
                for node in self.list_nodes("controller")
                if node.pid and node.name != excluded_name
            }
            return max(terms, key=terms.__getitem__) if any(terms.values()) else ""

        return wait_until(find_holder, "a controller is active")

    def activate_hook(self, hook_name: str) -> None:
        self.hook_directory.mkdir(parents=True, exist_ok=True)
        (self.hook_directory / f"{hook_name}.reached").unlink(missing_ok=True)
        (self.hook_directory / hook_name).touch()

    def deactivate_hook(self, hook_name: str) -> None:
        (self.hook_directory / hook_name).unlink(missing_ok=True)

    def wait_for_hook(self, hook_name: str) -> None:
        """Returns when a node has evaluated the active hook."""
        marker = self.hook_directory / f"{hook_name}.reached"
        wait_until(marker.exists, f"a node reaches {hook_name}")

    @contextlib.contextmanager
    def hold_at_hook(self, hook_name: str) -> Iterator[None]:
        self.activate_hook(hook_name)
        try:
            yield
        finally:
            self.deactivate_hook(hook_name)
