"""The actions of the command `host`, all of which affect only the machine that runs them."""

import argparse
import collections
import functools
import gzip
import json
import os
import re
import shlex
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path

from tools.deployment import layout
from tools.deployment.layout import NODE_COMMANDS, Host
from tools.deployment.processes import ProcessTable
from tools.deployment.sampler import HttpClient, Sampler

MAX_LINES_PER_EVENT = 40
MAX_LINE_LENGTH = 600
# Tells a directory of this tool from any other, which `erase` must not delete.
MARKER_NAME = "deployment-host"


class LocalHost:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.hosts = layout.list_hosts(options)
        if not 0 <= options.index < len(self.hosts):
            raise ValueError(f"--index is {options.index}, but --roles has {len(self.hosts)} hosts")
        self.host = self.hosts[options.index]
        self.directory: Path = options.data_directory.absolute() / str(options.index)
        self.result_directory = self.directory / "results"
        self.credentials_directory = self.directory / "credentials"
        self.processes = ProcessTable(self.directory)
        bundle = options.bundle.absolute()
        self.environment = os.environ | {
            "LD_LIBRARY_PATH": str(bundle / "lib"),
            "PATH": f"{bundle / 'bin'}:{os.environ['PATH']}",
            "TMPDIR": str(self.directory),
            "AWS_ACCESS_KEY_ID": "benchmark",
            "AWS_SECRET_ACCESS_KEY": "benchmark",
            "PAGESTORE_CLUSTER": "",
            "PAGESTORE_CONTROLLER": self.join_addresses("control", layout.NODE_PORT),
            "PAGESTORE_CREDENTIALS": str(self.credentials_directory),
        }

    def list_hosts(self, *roles: str) -> list[Host]:
        return [host for host in self.hosts if host.role in roles]

    def join_addresses(self, role: str, port: int, prefix: str = "") -> str:
        return ",".join(f"{prefix}{host.address}:{port}" for host in self.list_hosts(role))

    def start_process(self, name: str, *command: str) -> None:
        self.processes.start_process(name, list(command), self.environment)

    def start_host(self) -> None:
        """Starts the processes that are not running, so it also follows a crash of the machine."""
        if not (self.directory / MARKER_NAME).exists():
            self.directory.mkdir(parents=True)
            (self.directory / MARKER_NAME).touch()
            self.result_directory.mkdir()
            shutil.copytree(self.options.bundle / "credentials", self.credentials_directory)
            for path in self.credentials_directory.iterdir():
                path.chmod(0o600)
        if self.host.role == "store":
            (self.directory / "objects").mkdir(exist_ok=True)
            listen_option = f"--listen={self.host.listen_address}:{layout.BACKEND_PORT}"
            directory_option = f"--directory={self.directory / 'objects'}"
            self.start_process("store", "s3_model", listen_option, directory_option)
        if self.host.role == "control":
            self.start_etcd()
        if self.host.role in NODE_COMMANDS:
            self.start_process(
                "gateway",
                "s3_model",
                f"--listen={self.host.gateway_address}",
                f"--backends={self.join_addresses('store', layout.BACKEND_PORT)}",
                f"--latency-factor={self.options.s3_latency_factor}",
            )
            self.start_node()
        if not self.processes.find_process("sampler"):
            self.start_sampler()

    def start_etcd(self) -> None:
        address, listen_address = self.host.address, self.host.listen_address
        members = (
            f"{host.name}=http://{host.address}:{layout.ETCD_PEER_PORT}"
            for host in self.list_hosts("control")
        )
        self.start_process(
            "etcd",
            "etcd",
            f"--name={self.host.name}",
            f"--data-dir={self.directory / 'etcd'}",
            f"--initial-cluster={','.join(members)}",
            f"--listen-client-urls=http://{listen_address}:{layout.ETCD_PORT}",
            f"--advertise-client-urls=http://{address}:{layout.ETCD_PORT}",
            f"--listen-peer-urls=http://{listen_address}:{layout.ETCD_PEER_PORT}",
            f"--initial-advertise-peer-urls=http://{address}:{layout.ETCD_PEER_PORT}",
            "--auto-compaction-mode=periodic",
            "--auto-compaction-retention=5m",
            f"--quota-backend-bytes={8 * 2**30}",
        )

    def start_node(self) -> None:
        host = self.host
        if host.role not in NODE_COMMANDS:
            raise ValueError(f"host={host.name} runs no node")
        self.start_process(
            "node",
            "pagestore",
            NODE_COMMANDS[host.role],
            f"--name={host.name}",
            f"--zone={host.zone}",
            f"--data-directory={self.directory / 'node'}",
            f"--listen={host.listen_address}:{layout.NODE_PORT}",
            f"--advertise-host={host.address}",
            f"--etcd={self.join_addresses('control', layout.ETCD_PORT, 'http://')}",
            f"--object-store=http://{host.gateway_address}/pagestore",
            f"--credentials={self.credentials_directory}",
            *([] if host.role == "control" else [f"--workers={host.worker_count}"]),
            *shlex.split(getattr(self.options, f"{host.role}_options")),
        )

    def start_sampler(self) -> None:
        client = HttpClient(self.credentials_directory)
        sampler = Sampler(self.host, self.processes, client, self.options.interface)
        if "link_sent_bytes_total" not in sampler.read_sample():
            raise ValueError(f"--interface {self.options.interface} is not in /proc/net/dev")
        if process_id := os.fork():
            self.processes.record_process("sampler", process_id)
            return
        os.setsid()
        with (self.directory / "sampler.log").open("a+") as log_file:
            for descriptor in range(3):
                os.dup2(log_file.fileno(), descriptor)
        sampler.record_samples(self.directory / "samples.jsonl", self.options.sample_seconds)

    def wait_until_ready(self, timeout_seconds: float) -> None:
        client = HttpClient(self.credentials_directory)
        deadline = time.monotonic() + timeout_seconds
        for host in self.list_hosts(*NODE_COMMANDS):
            url = f"{host.http_url}/health/ready"
            retry_until(functools.partial(client.fetch_url, url), deadline, host.name)

    def change_store_settings(self, json_text: str) -> None:
        url = f"http://{self.host.gateway_address}/_control/settings"
        if self.host.role in NODE_COMMANDS:
            HttpClient(self.credentials_directory).fetch_url(url, json_text.encode())

    def serve_floors(self, seconds: float) -> None:
        """The first log host also forwards commits to the first three, as a leader does."""
        if self.host.role not in ("log", "shard"):
            return
        self.start_floor_server(layout.FLOOR_PORT, seconds, [])
        replicas = self.list_hosts("log")[:3]
        if self.host == replicas[0]:
            options = [f"--forward-to={host.address}:{layout.FLOOR_PORT}" for host in replicas]
            self.start_floor_server(layout.FORWARDING_FLOOR_PORT, seconds, options)

    def start_floor_server(self, port: int, seconds: float, options: list[str]) -> None:
        name, address = f"floor-{port}", (self.host.address, port)
        options += [f"--directory={self.directory}", f"--listen={self.host.listen_address}:{port}"]
        self.start_process(name, "measure_floor", "serve", f"--seconds={seconds}", *options)
        deadline = time.monotonic() + seconds
        retry_until(lambda: socket.create_connection(address).close(), deadline, name)

    def measure_floors(self, options: argparse.Namespace) -> None:
        def run_measurement(host: Host, port: int, *arguments: str) -> object:
            command = ["measure_floor", *arguments, f"--server={host.address}:{port}"]
            command.append(f"--seconds={options.seconds}")
            return json.loads(subprocess.check_output(command, env=self.environment))

        if self.host != self.list_hosts("generator")[0]:
            return
        commit = ["commit", f"--rate={options.commit_rate}", f"--bytes={options.commit_bytes}"]
        read = ["read", f"--rate={options.read_rate}", "--connections=64"]
        floors = {
            "commit": run_measurement(
                self.list_hosts("log")[0], layout.FORWARDING_FLOOR_PORT, *commit, "--connections=64"
            ),
            "reads": [
                run_measurement(host, layout.FLOOR_PORT, *read)
                for host in self.list_hosts("shard")[:3]
            ],
            "links": [
                run_measurement(host, layout.FLOOR_PORT, "stream", "--bytes=65536")
                for host in self.list_hosts("log")[:3]
            ],
        }
        (self.result_directory / "floors.json").write_text(json.dumps(floors))

    def run_benchmark(self, workload_path: Path, arguments: list[str]) -> int:
        """Drives this generator's part of the workload, and returns the exit status."""
        if self.host.role != "generator":
            return 0
        prefix = self.result_directory / self.host.name
        Path(f"{prefix}.toml").write_text(disable_local_floors(workload_path.read_text()))
        Path(f"{prefix}.arguments").write_text(json.dumps(arguments))
        command = ["pagestore", "bench", "--json", f"--workload={prefix}.toml", *arguments]
        command += [f"--part={self.host.role_index + 1}/{len(self.list_hosts('generator'))}"]
        command += [f"--save-result={prefix}.result"]
        with (
            Path(f"{prefix}.report").open("w") as report_file,
            subprocess.Popen(command, env=self.environment, stdout=report_file) as process,
        ):
            self.processes.record_process("bench", process.pid)
        return process.returncode

    def collect_results(self, output_directory: Path) -> None:
        shutil.copytree(self.result_directory, output_directory, dirs_exist_ok=True)
        samples = (self.directory / "samples.jsonl").read_bytes()
        complete_lines = samples[: samples.rfind(b"\n") + 1]
        prefix = output_directory / self.host.name
        Path(f"{prefix}.samples.gz").write_bytes(gzip.compress(complete_lines))
        if self.host.role in NODE_COMMANDS:
            events = json.dumps(summarize_log(self.directory / "node.log"), indent=1)
            Path(f"{prefix}.events.gz").write_bytes(gzip.compress(events.encode()))

    def erase_host(self) -> None:
        if not self.directory.exists():
            return
        if not (self.directory / MARKER_NAME).exists():
            raise ValueError(f"`start` has not created directory={self.directory}")
        for name in self.processes.list_names():
            self.processes.stop_process(name, signal.SIGKILL)
        shutil.rmtree(self.directory)

    def run_action(self) -> None:
        options = self.options
        match options.action:
            case "start":
                self.start_host()
            case "wait-until-ready":
                self.wait_until_ready(options.timeout_seconds)
            case "serve-floors":
                self.serve_floors(options.seconds)
            case "measure-floors":
                self.measure_floors(options)
            case "bench":
                sys.exit(self.run_benchmark(options.workload, options.arguments))
            case "kill-node":
                self.processes.stop_process("node", signal.SIGKILL)
            case "stop-node":
                self.processes.stop_process("node", signal.SIGTERM)
            case "start-node":
                self.start_node()
            case "set-store":
                self.change_store_settings(options.settings)
            case "run":
                os.execvpe(options.program, [options.program, *options.arguments], self.environment)
            case "collect":
                self.collect_results(options.output_directory)
            case "erase":
                self.erase_host()


def disable_local_floors(workload: str) -> str:
    """Those would measure the generator's own disk, and take two of its cores during the load."""
    return "floor_seconds = 0\n" + re.sub(r"(?m)^\s*floor_seconds\s*=.*$", "", workload)


def retry_until(send_request: Callable[[], object], deadline: float, server_name: str) -> None:
    while True:
        try:
            send_request()
            return
        except OSError as error:
            if time.monotonic() > deadline:
                raise TimeoutError(f"server={server_name} is not ready: {error}") from error
            time.sleep(0.2)


def summarize_log(path: Path) -> dict[str, object]:
    """Returns the count of each event, and evenly spaced examples of its lines."""
    lines_by_event = collections.defaultdict(list)
    for line in path.read_text(errors="replace").splitlines():
        event = line.partition('"event":"')[2].partition('"')[0] or "other"
        lines_by_event[event].append(line[:MAX_LINE_LENGTH])
    return {
        event: {"count": len(lines), "lines": lines[:: 1 + len(lines) // MAX_LINES_PER_EVENT]}
        for event, lines in lines_by_event.items()
    }
