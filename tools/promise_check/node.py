"""Starts, stops and damages the services of one host. It signals only process IDs that it has
recorded.

Usage: node.py CONFIG_FILE HOST DATA_DIRECTORY STATE_DIRECTORY ACTION[:SERVICE_PREFIX] ...
CONFIG_FILE is JSON with `addresses` (by host), `bin_directory`, `credentials_directory` and
`options` (by role). The hosts are control-1..3 (etcd, and a controller on the first two), log-N,
shard-N and store.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

JsonObject = dict[str, Any]  # This script runs without the package, so it cannot import common.py.

BUCKET_ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "test-key",
    "AWS_SECRET_ACCESS_KEY": "test-secret",
    "AWS_EC2_METADATA_DISABLED": "true",
    "MINIO_ROOT_USER": "test-key",
    "MINIO_ROOT_PASSWORD": "test-secret",
    "MINIO_UPDATE": "off",
    "MINIO_BROWSER": "off",
    "MINIO_CALLHOME_ENABLE": "off",
}
PORTS = {"controller": 7000, "log-server": 7100, "shard-server": 7100}
SUPERVISOR_SCRIPT = """
"${@:3}" & echo $! > "$1.pid"
wait $!
echo "status=$? service=$2 time=$(date +%s.%N)" >> "$1.exits"
rm "$1.pid"
"""


def get_seed_addresses(config: JsonObject) -> str:
    return ",".join(
        f"{config['addresses'][f'control-{number}']}:{PORTS['controller']}" for number in (1, 2)
    )


def get_authority_directory(config: JsonObject) -> str:
    return f"{config['credentials_directory']}/authority"


def build_cli_command(config: JsonObject, *arguments: object) -> list[str]:
    command = [f"{config['bin_directory']}/pagestore", "--controller", get_seed_addresses(config)]
    return [
        *command,
        "--credentials",
        get_authority_directory(config),
        "--json",
        *map(str, arguments),
    ]


def get_etcd_scheme(config: JsonObject) -> str:
    return "https" if config.get("has_etcd_tls") else "http"


def get_store_options(config: JsonObject) -> list[str]:
    etcd = ",".join(
        f"{get_etcd_scheme(config)}://{config['addresses'][f'control-{number}']}:2379"
        for number in (1, 2, 3)
    )
    return [
        "--etcd",
        etcd,
        "--object-store",
        config["store_directory"] or f"http://{config['addresses']['store']}:9000/pages",
    ]


def get_state_file(config: JsonObject, database_name: str) -> Path:
    return Path(config["credentials_directory"]).parent / f"state-{database_name}"


def load_overrides(state_directory: Path, name: str) -> JsonObject:
    """Returns the settings that faults have changed: network_host, port, worker_count and
    directory_suffix.
    """
    path = state_directory / f"{name}.overrides"
    return dict(json.loads(path.read_text())) if path.exists() else {}


def update_overrides(state_directory: Path, name: str, **settings: Any) -> None:
    temporary_path = state_directory / f"{name}.overrides.new"
    temporary_path.write_text(json.dumps(load_overrides(state_directory, name) | settings))
    temporary_path.rename(state_directory / f"{name}.overrides")


def get_zone(host: str) -> int:
    return (int(host.partition("-")[2]) - 1) % 3 + 1


def list_services(host: str) -> list[str]:
    kind, _, number = host.partition("-")
    if kind == "control":
        return [f"etcd-{number}"] + ([f"controller-{number}"] if number != "3" else [])
    return [host]


def corrupt_files(paths: list[Path], file_count: int) -> None:
    """Flips 1 to 20 bits in each of up to file_count files."""
    for path in random.sample(paths, min(file_count, len(paths))):
        try:
            with open(path, "r+b", buffering=0) as file:
                for _ in range(random.choice([1, 3, 20])):
                    offset = random.randrange(os.fstat(file.fileno()).st_size)
                    os.pwrite(
                        file.fileno(),
                        bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << random.randrange(8)]),
                        offset,
                    )
        except (
            OSError,
            ValueError,
            IndexError,
        ):  # A directory, or a file that is empty or has been deleted.
            continue


def damage_files(directory: Path, snapshot_directory: Path) -> None:
    """Deletes, shortens, exchanges or rolls back up to 6 files, or zeroes or misplaces their
    blocks.
    """
    paths = [path for path in directory.glob("worker-*/**/*") if path.is_file()]
    kind = random.choice(["delete", "truncate", "exchange", "zero", "misplace", "flip", "rollback"])
    for path in random.sample(paths, min(random.choice([1, 6, 30]), len(paths))):
        try:
            other_path, old_path = (
                random.choice([other for other in paths if other.suffix == path.suffix]),
                snapshot_directory / path.relative_to(directory),
            )
            if kind == "delete":
                path.unlink()
                continue
            with open(path, "r+b", buffering=0) as file:
                content = file.read(16 << 20).rstrip(b"\0")
                offset = (
                    random.choice([random.randrange(len(content)), len(content) - 1]) // 4096 * 4096
                )
                if kind == "truncate":
                    file.truncate(offset)
                elif kind in ("exchange", "rollback"):
                    os.pwrite(
                        file.fileno(),
                        (other_path if kind == "exchange" else old_path).read_bytes(),
                        0,
                    )
                elif kind == "flip":
                    os.pwrite(
                        file.fileno(),
                        bytes([content[offset := random.randrange(len(content))] ^ 4]),
                        offset,
                    )
                else:
                    source_offset = random.randrange(len(content)) // 4096 * 4096
                    os.pwrite(
                        file.fileno(),
                        bytes(4096)
                        if kind == "zero"
                        else content[source_offset : source_offset + 4096],
                        offset,
                    )
                os.fsync(file.fileno())
        except (OSError, ValueError):  # The file is empty or has been deleted.
            continue
    with open(snapshot_directory.parent / "logs/damage.txt", "a") as file:
        file.write(f"{time.time():.3f} {directory.name} {kind}\n")


class Service:
    def __init__(
        self, config: JsonObject, host: str, name: str, data_directory: Path, state_directory: Path
    ) -> None:
        self.config, self.host, self.name = config, host, name
        self.state_prefix = state_directory / name
        self.overrides = load_overrides(state_directory, name)
        self.directory = data_directory / (name + self.overrides.get("directory_suffix", ""))
        self.snapshot_directory = state_directory.parent / f"promise-snapshot-{name}"
        self.filler_file = data_directory / "filler"

    def build_etcd_security_options(self) -> list[str]:
        root_directory = self.config["credentials_directory"]
        directory = f"{root_directory}/{self.host}"
        options = [
            f"--{prefix}{option}"
            for prefix in ("", "peer-")
            for option in (
                "client-cert-auth",
                f"trusted-ca-file={directory}/ca.crt",
                f"cert-file={directory}/node.crt",
                f"key-file={directory}/node.key",
            )
            if self.config.get("has_etcd_tls")
        ]
        if self.config.get("has_etcd_jwt"):
            key_file = f"{root_directory}/control-1/token"
            options.append(f"--auth-token=jwt,priv-key={key_file},sign-method=HS256,ttl=2s")
        return options

    def build_worker_options(self) -> list[str]:
        """With max_worker_counts, each new data directory gets a random number of workers."""
        if "worker_count" in self.overrides:
            return [f"--workers={self.overrides['worker_count']}"]
        max_count = self.config.get("max_worker_counts", {}).get(self.name.partition("-")[0])
        if not max_count or (self.directory / "identity").exists():
            return []
        return [f"--workers={random.randint(1, max_count)}"]

    def build_clock_prefix(self) -> list[str]:
        if not self.config.get("clock_offset_seconds"):
            return []
        clock_file = self.state_prefix.with_name(f"{self.host}.clock")
        with open(clock_file, "ab") as file:
            file.truncate(8)
        library = f"{self.config['bin_directory']}/clock_offset.so"
        return ["env", f"LD_PRELOAD={library}", f"PROMISE_CHECK_CLOCK_FILE={clock_file}"]

    def build_command(self) -> list[str]:
        addresses, bin_directory = self.config["addresses"], self.config["bin_directory"]
        address, kind = (
            addresses[self.overrides.get("network_host", self.host)],
            self.name.partition("-")[0],
        )
        if kind == "store":
            (self.directory / "pages").mkdir(parents=True, exist_ok=True)
            return [
                f"{bin_directory}/minio",
                "server",
                "--quiet",
                "--address="
                + ("127.0.0.1:9001" if self.config.get("has_proxies") else "0.0.0.0:9000"),
                f"--certs-dir={self.state_prefix}.certs",
                str(self.directory),
            ]
        if kind == "etcd":
            scheme = get_etcd_scheme(self.config)
            members = ",".join(
                f"etcd-{n}={scheme}://{addresses[f'control-{n}']}:2380" for n in (1, 2, 3)
            )
            return [
                f"{bin_directory}/etcd",
                "--name",
                self.name,
                "--data-dir",
                str(self.directory),
                f"--listen-client-urls={scheme}://"
                + ("127.0.0.1:2378" if self.config.get("has_proxies") else "0.0.0.0:2379"),
                f"--advertise-client-urls={scheme}://{address}:2379",
                f"--listen-peer-urls={scheme}://0.0.0.0:2380",
                f"--initial-advertise-peer-urls={scheme}://{address}:2380",
                f"--initial-cluster={members}",
                "--auto-compaction-mode=periodic",
                "--auto-compaction-retention=5m",
                "--quota-backend-bytes=8589934592",
                *["--bcrypt-cost=4", "--auth-token-ttl=2"]
                * self.config.get("has_etcd_authentication", False),
                *self.build_etcd_security_options(),
            ]
        role = kind if kind == "controller" else f"{kind}-server"
        return [
            *self.build_clock_prefix(),
            self.overrides.get("program")
            or self.config.get("initial_program")
            or f"{bin_directory}/pagestore",
            role,
            "--name",
            self.name,
            "--data-directory",
            str(self.directory),
            "--listen",
            f"0.0.0.0:{self.overrides.get('port', PORTS[role])}",
            "--advertise-host",
            address,
            *get_store_options(self.config),
            "--credentials",
            f"{self.config['credentials_directory']}/{self.host}",
            *self.config["options"][role],
            *self.build_worker_options(),
            *[f"--zone=zone-{get_zone(self.host)}"] * self.config.get("has_zones", False),
        ]

    def find_process_id(self) -> int | None:
        """Returns the recorded process ID if that process still has this service's data directory
        as an argument.
        """
        try:
            process_id = int(Path(f"{self.state_prefix}.pid").read_text())
            arguments = Path(f"/proc/{process_id}/cmdline").read_bytes().split(b"\0")
        except (OSError, ValueError):
            return None
        return process_id if bytes(self.directory) in arguments else None

    def send_signal(self, signal_number: int, waits_for_exit: bool = False) -> None:
        if (process_id := self.find_process_id()) is None:
            return
        with open(f"{self.state_prefix}.signals", "a") as file:
            file.write(f"{time.time():.3f} {int(signal_number)}\n")
        os.kill(process_id, signal_number)
        deadline = time.monotonic() + 30
        while (
            waits_for_exit
            and Path(f"{self.state_prefix}.pid").exists()
            and time.monotonic() < deadline
        ):
            time.sleep(0.01)

    def start_process(self) -> None:
        if self.find_process_id() is not None or (
            self.name == "store" and self.config["store_directory"]
        ):
            return
        with open(f"{self.state_prefix}.log", "a") as log_file:
            subprocess.Popen(
                [
                    "bash",
                    "-c",
                    SUPERVISOR_SCRIPT,
                    "bash",
                    self.state_prefix,
                    self.name,
                    *self.build_command(),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                start_new_session=True,
                env={**os.environ, **BUCKET_ENVIRONMENT, "HOME": str(self.state_prefix.parent)},
            )
        deadline = time.monotonic() + 1
        while self.find_process_id() is None and time.monotonic() < deadline:
            time.sleep(0.005)

    def fill_disk(self) -> None:
        if not os.path.ismount(self.filler_file.parent):
            sys.exit(f"fill: DATA_DIRECTORY={self.filler_file.parent} is not a mount point")
        with open(self.filler_file, "ab") as file:
            for step_bytes in (1 << 28, 1 << 24, 1 << 20, 1 << 16, 1 << 12):
                try:
                    while True:
                        os.posix_fallocate(
                            file.fileno(), os.fstat(file.fileno()).st_size, step_bytes
                        )
                except OSError:
                    continue

    def swap_directories(self) -> None:
        """Exchanges the data directory with a second one, which is absent at first."""
        other_directory, temporary_directory = (
            self.directory.with_suffix(".other"),
            self.directory.with_suffix(".temporary"),
        )
        for source, destination in (
            (self.directory, temporary_directory),
            (other_directory, self.directory),
            (temporary_directory, other_directory),
        ):
            if source.exists():
                source.rename(destination)
        subprocess.run(["sync", "--file-system", self.directory.parent], check=True)

    def run_action(self, action: str) -> None:
        def copy_directory(source: Path, destination: Path) -> None:
            shutil.rmtree(destination, ignore_errors=True)
            subprocess.run(["cp", "-a", "--sparse=always", source, destination], check=True)
            # An old disk has its files on stable storage, so a later power loss must not discard
            # the copy.
            subprocess.run(["find", destination, "-exec", "sync", "{}", "+"], check=True)

        actions: dict[str, Callable[[], None]] = {
            "start": self.start_process,
            "kill": lambda: self.send_signal(signal.SIGKILL, True),
            "terminate": lambda: self.send_signal(signal.SIGTERM, True),
            "pause": lambda: self.send_signal(signal.SIGSTOP),
            "resume": lambda: self.send_signal(signal.SIGCONT),
            "wipe": lambda: shutil.rmtree(self.directory, ignore_errors=True),
            "snapshot": lambda: copy_directory(self.directory, self.snapshot_directory),
            "rollback": lambda: copy_directory(self.snapshot_directory, self.directory),
            "corrupt": lambda: corrupt_files(
                [
                    path
                    for path in self.directory.glob("worker-*/**/*")
                    if path.name.startswith("segment-") or self.name.startswith("shard")
                ],
                6,
            ),
            "damage": lambda: damage_files(self.directory, self.snapshot_directory),
            "swap": self.swap_directories,
            "fill": self.fill_disk,
            "unfill": lambda: self.filler_file.unlink(missing_ok=True),
        }
        actions[action]()


def main() -> None:
    config_file, host, data_directory, state_directory, *actions = sys.argv[1:]
    config = json.loads(Path(config_file).read_text())
    for action, _, prefix in (text.partition(":") for text in actions):
        for name in list_services(host):
            if name.startswith(prefix):
                Service(config, host, name, Path(data_directory), Path(state_directory)).run_action(
                    action
                )


if __name__ == "__main__":
    main()
