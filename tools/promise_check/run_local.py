"""Runs one fault schedule on this machine and checks the record. Needs root.

An even seed has 3 log servers, and an odd one 4. Each host is a network namespace with an ext4
image of its own; all of them exist only in a private mount, network and PID namespace. Results are
in WORK_DIRECTORY/PROFILE-SEED.
"""

import argparse
import base64
import fcntl
import hashlib
import json
import os
import random
import re
import shutil
import ssl
import struct
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY
from tools.promise_check import node
from tools.promise_check.common import JsonObject
from tools.promise_check.resource_monitor import record_final_state, record_resources
from tools.promise_check.schedules import HOSTS, PROFILES, run_faults

SOURCE_DIRECTORY = Path(__file__).resolve().parent
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH = 0x8004587D, 2
UNASSIGNED_MAC_ADDRESS = "02:00:00:00:00:ff"
IMAGE_MIB = {"control": 600, "log": 900, "shard": 800}


def run_command(*arguments: object, **options: Any) -> None:
    subprocess.run([str(argument) for argument in arguments], check=True, **options)


def issue_credentials(program: Path, directory: Path, addresses: dict[str, str]) -> None:
    run_command(
        program,
        "credentials",
        "init",
        "--authority",
        directory / "authority",
        stdout=subprocess.DEVNULL,
    )
    for host, _address in addresses.items():
        run_command(
            program,
            "credentials",
            "issue",
            host,
            "--authority",
            directory / "authority",
            "--host",
            ",".join(addresses.values()),
            "--output-directory",
            directory / host,
            stdout=subprocess.DEVNULL,
        )


class LocalCluster:
    def __init__(
        self, bin_directory: Path, run_directory: Path, profile: JsonObject, seed: int
    ) -> None:
        self.run_directory, self.disk_directory = run_directory, run_directory / "disks"
        self.addresses = {
            host: f"10.211.0.{index + 1}" for index, host in enumerate(["client", *HOSTS])
        }
        self.config_file, self.drop_counts, self.network_lock = (
            run_directory / "config.json",
            Counter[tuple[str, str]](),
            threading.Lock(),
        )
        self.config: JsonObject = {
            **profile,
            "addresses": self.addresses,
            "bin_directory": str(bin_directory),
            "seed": seed,
            "credentials_directory": str(self.disk_directory / "credentials"),
            "store_directory": None
            if profile["uses_s3"]
            else str(self.disk_directory / "store/objects"),
            "options": {
                "controller": profile["controller_options"],
                "log-server": profile["log_options"],
                "shard-server": profile["shard_options"],
            },
            "shard_worker_count": profile.get("shard_worker_count")
            or min(
                len(os.sched_getaffinity(0)) // 2,
                max(
                    int(
                        next(
                            option
                            for option in profile["shard_options"]
                            if option.startswith("--memory-mib=")
                        )[13:]
                    )
                    // 512,
                    1,
                ),
            ),
        }

    def create_hosts(self) -> None:
        (self.run_directory / "logs").mkdir(parents=True)
        self.disk_directory.mkdir()
        size_option = f"size={self.config.get('tmpfs_gib', 8)}g"
        run_command("mount", "-t", "tmpfs", "-o", size_option, "tmpfs", self.disk_directory)
        self.config_file.write_text(json.dumps(self.config))
        issue_credentials(
            Path(self.config["bin_directory"], "pagestore"),
            self.disk_directory / "credentials",
            self.addresses,
        )
        run_command(
            "mount", "-t", "tmpfs", "tmpfs", "/dev/shm"
        )  # Servers create a file there for each device.
        os.makedirs("/run/netns", exist_ok=True)
        run_command("mount", "-t", "tmpfs", "tmpfs", "/run/netns")
        commands = [
            "link set lo up",
            "link add eth0 type bridge",
            "link set eth0 address 02:00:00:00:01:01",
            f"addr add {self.addresses['client']}/24 dev eth0",
            "link set eth0 up",
        ]
        for host in HOSTS:
            commands += [
                f"netns add {host}",
                f"link add {host} type veth peer name eth0 netns {host}",
                f"link set {host} master eth0 up",
            ]
        run_command("ip", "-batch", "-", input="\n".join(commands), text=True)
        if self.config.get("shares_disk"):
            (self.disk_directory / "shared").mkdir()
            run_command("truncate", "--size=6G", self.disk_directory / "shared.img")
            run_command("mkfs.ext4", "-q", "-m0", self.disk_directory / "shared.img")
            self.mount_disk("shared")
        for host in HOSTS:
            run_command(
                "ip",
                "-n",
                host,
                "-batch",
                "-",
                text=True,
                input=f"link set lo up\naddr add {self.addresses[host]}/24 dev eth0\n"
                "link set eth0 up",
            )
            if self.config.get("shares_disk"):
                (self.disk_directory / "shared" / host).mkdir()
                (self.disk_directory / host).symlink_to(f"shared/{host}")
                continue
            (self.disk_directory / host).mkdir()
            if host != "store":
                with open(self.disk_directory / f"{host}.img", "w") as image_file:
                    kind = host.partition("-")[0]
                    image_file.truncate(self.config.get(f"{kind}_image_mib", IMAGE_MIB[kind]) << 20)
                run_command("mkfs.ext4", "-q", "-m0", self.disk_directory / f"{host}.img")
                self.mount_disk(host)

    def mount_disk(self, host: str) -> None:
        run_command(
            "mount",
            "-o",
            "loop,discard",
            self.disk_directory / f"{host}.img",
            self.disk_directory / host,
        )

    def get_mount_point(self, host: str) -> Path:
        """Raises unless the host's image is mounted, so no fault reaches another file system."""
        directory = self.disk_directory / host
        if directory.stat().st_dev == self.disk_directory.stat().st_dev:
            raise RuntimeError(f"directory={directory} is not a mount point")
        return directory

    def run_actions(self, hosts: list[str], *actions: str) -> None:
        def run_on_host(host: str) -> None:
            network_host = node.load_overrides(self.run_directory / "logs", host).get(
                "network_host", host
            )
            run_command(
                "nsenter",
                f"--net=/run/netns/{network_host}",
                sys.executable,
                "-S",
                SOURCE_DIRECTORY / "node.py",
                self.config_file,
                host,
                self.disk_directory / host,
                self.run_directory / "logs",
                *actions,
            )

        with ThreadPoolExecutor(len(hosts)) as executor:
            list(executor.map(run_on_host, hosts))

    def call_etcd(self, path: str, **fields: Any) -> bool:
        """Calls /v3/auth/PATH of a random member as root."""
        url = random.choice(node.get_store_options(self.config)[1].split(","))
        directory = f"{self.config['credentials_directory']}/control-1"
        context = ssl.create_default_context(cafile=f"{directory}/ca.crt")
        context.load_cert_chain(f"{directory}/node.crt", f"{directory}/node.key")
        opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
        )

        def send_request(path: str, fields: JsonObject, headers: JsonObject) -> Any:
            return json.load(
                opener.open(
                    urllib.request.Request(
                        f"{url}/v3/auth/{path}", json.dumps(fields).encode(), headers
                    ),
                    timeout=3,
                )
            )

        try:
            headers = (
                {
                    "Authorization": send_request(
                        "authenticate", {"name": "root", "password": "root"}, {}
                    )["token"]
                }
                if "PAGESTORE_ETCD_USER" in os.environ
                else {}
            )
            send_request(path, fields, headers)
        except OSError:
            return False
        return True

    def grant_etcd_permission(self, permission: str) -> bool:
        return self.call_etcd(
            "role/grant",
            name="pagestore",
            perm={
                "permType": permission,
                "key": base64.b64encode(b"pagestore/").decode(),
                "range_end": base64.b64encode(b"pagestore0").decode(),
            },
        )

    def enable_etcd_authentication(self) -> None:
        """Follows docs/installation.md, before the nodes start."""
        self.run_actions([host for host in HOSTS if host.startswith("control")], "start:etcd")
        time.sleep(4)
        results = [
            self.call_etcd("user/add", name="root", password="root"),
            self.call_etcd("role/add", name="root"),
            self.call_etcd("user/grant", user="root", role="root"),
            self.call_etcd("user/add", name="pagestore", password="first"),
            self.call_etcd("role/add", name="pagestore"),
            self.grant_etcd_permission("READWRITE"),
            self.call_etcd("user/grant", user="pagestore", role="pagestore"),
            self.call_etcd("enable"),
        ]
        if not all(results):
            raise RuntimeError(f"cannot enable the authentication of etcd: results={results}")
        (self.run_directory / "etcd-password").write_text("first")
        os.environ.update(
            PAGESTORE_ETCD_USER="pagestore",
            PAGESTORE_ETCD_PASSWORD_FILE=str(self.run_directory / "etcd-password"),
        )

    def start_proxies(self) -> None:
        """The proxies end with the PID namespace."""
        for host in (host for host in HOSTS if host.startswith(("store", "control"))):
            with open(self.run_directory / f"logs/proxy-{host}.txt", "w") as log_file:
                subprocess.Popen(
                    [
                        "nsenter",
                        f"--net=/run/netns/{host}",
                        sys.executable,
                        SOURCE_DIRECTORY / "flaky_proxy.py",
                        *(("9000", "9001") if host == "store" else ("2379", "2378")),
                        self.run_directory / f"flaky-{host}",
                    ],
                    stdout=log_file,
                    stderr=log_file,
                )

    def cut_power(self, hosts: list[str], failure_seconds: float = 0) -> None:
        """Discards the unsynced writes of the hosts, and kills their services, which first get I/O
        errors for failure_seconds.
        """
        disks = ["shared"] if self.config.get("shares_disk") else hosts
        if not failure_seconds:
            self.run_actions(hosts, "pause")
        for host in disks:
            descriptor = os.open(self.get_mount_point(host), os.O_RDONLY)
            fcntl.ioctl(
                descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH)
            )
            os.close(descriptor)
        time.sleep(failure_seconds)
        self.run_actions(hosts, "kill")
        for host in disks:
            self.unmount_disk(host)
            self.mount_disk(host)

    def unmount_disk(self, host: str) -> None:
        for _ in range(
            50
        ):  # The kernel releases the files of io_uring after the process has ended.
            if (
                subprocess.run(
                    ["umount", self.get_mount_point(host)], stderr=subprocess.DEVNULL
                ).returncode
                == 0
            ):
                break
            time.sleep(0.1)
        else:
            raise RuntimeError(f"cannot unmount the disk of host={host}")

    def stall_disk(self, host: str, duration_seconds: float) -> None:
        run_command("fsfreeze", "--freeze", self.get_mount_point(host))
        try:
            time.sleep(duration_seconds)
        finally:
            run_command("fsfreeze", "--unfreeze", self.get_mount_point(host))

    def set_neighbors(self, links: list[tuple[str, str]], command_template: str) -> None:
        for source in {source for source, _ in links}:
            commands = [
                command_template.format(self.addresses[destination])
                for s, destination in links
                if s == source
            ]
            run_command(
                "ip",
                *([] if source == "client" else ["-n", source]),
                "-batch",
                "-",
                input="\n".join(commands),
                text=True,
            )

    def drop_packets(self, links: set[tuple[str, str]]) -> None:
        """Silently drops the packets of each (source, destination), through a wrong link-layer
        address.
        """
        with self.network_lock:
            self.drop_counts.update(links)
            self.set_neighbors(
                list(links),
                f"neigh replace {{}} lladdr {UNASSIGNED_MAC_ADDRESS} dev eth0 nud permanent",
            )

    def restore_links(self, links: set[tuple[str, str]]) -> None:
        with self.network_lock:
            self.drop_counts.subtract(links)
            self.set_neighbors(
                [link for link in links if self.drop_counts[link] == 0], "neigh del {} dev eth0"
            )

    def build_cli_command(self, *arguments: object) -> list[str]:
        return node.build_cli_command(self.config, *arguments)

    def request_object(self, method: str, name: str, content: bytes = b"") -> bytes | None:
        """Sends one request to the cluster's MinIO. Returns None if it fails."""
        keys = [node.BUCKET_ENVIRONMENT[f"MINIO_ROOT_{key}"] for key in ("USER", "PASSWORD")]
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--max-time", "20"]
        command += ["--aws-sigv4", "aws:amz:us-east-1:s3", "--user", ":".join(keys)]
        command += ["--header", f"x-amz-content-sha256: {hashlib.sha256(content).hexdigest()}"]
        command += ["--request", method, *["--data-binary", "@-"] * bool(content)]
        url = f"{node.get_store_options(self.config)[3]}/{name}"
        result = subprocess.run([*command, url], input=content, capture_output=True)
        return None if result.returncode else result.stdout

    def list_databases(self) -> list[JsonObject]:
        """Returns nothing if the command fails."""
        result = subprocess.run(self.build_cli_command("database", "list"), capture_output=True)
        return list(json.loads(result.stdout or "{}").get("databases") or [])

    def find_log_leader(self) -> str:
        database_name = random.choice(self.list_databases() or [{"name": "none"}])["name"]
        result = subprocess.run(
            self.build_cli_command("database", "show", database_name), capture_output=True
        )
        return json.loads(result.stdout).get("log", {}).get("leader") or "log-1"

    def find_active_controller(self) -> str:
        """Returns the host whose controller has logged the latest start of a term."""

        def find_term_time(number: int) -> str:
            lines = (self.run_directory / f"logs/controller-{number}.log").read_text().splitlines()
            return max((line for line in lines if "term_acquired" in line), default="")

        return f"control-{max((1, 2), key=find_term_time)}"

    def recover_metadata(self, hosts_to_start: list[str], *options: str) -> None:
        """Follows the runbook: starts the nodes when the command prints `etcd is ready`."""
        command = [
            f"{self.config['bin_directory']}/pagestore",
            "metadata",
            "recover",
            *node.get_store_options(self.config),
            "--credentials",
            f"{self.config['credentials_directory']}/control-1",
            "--timeout=60",
            *options,
        ]
        abandoned_ids: list[str] = []
        with (
            open(self.run_directory / "logs/recover.log", "a", buffering=1) as log_file,
            subprocess.Popen(
                command,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                env={**os.environ, **node.BUCKET_ENVIRONMENT},
            ) as process,
        ):
            assert process.stdout
            for line in process.stdout:
                log_file.write(f"{time.time():.3f} {line}")
                abandoned_ids += re.findall(r"backup_damaged database_id=(\d+)", line)
                if "etcd is ready" in line:
                    self.run_actions(hosts_to_start, "start")
            log_file.write(f"exit status {process.wait()}\n")
        new_options = {f"--abandon={database_id}" for database_id in abandoned_ids} - set(options)
        if process.returncode != 0 and new_options:  # Creations that were not acknowledged.
            self.recover_metadata(hosts_to_start, *options, *new_options)

    def wait_for_operation(self) -> None:
        """Returns shortly after the start of the next split, merge or migration, or after 2 s."""
        marker_file, deadline = (
            self.run_directory / "record/operation_started",
            time.monotonic() + 2,
        )
        marker_file.unlink(missing_ok=True)
        while not marker_file.exists() and time.monotonic() < deadline:
            time.sleep(0.005)
        time.sleep(random.uniform(0, random.choice([0.08, 0.5])))


def run_schedule(cluster: LocalCluster, workload_directory: Path, duration_seconds: float) -> None:
    record_directory = cluster.run_directory / "record"
    if cluster.config.get("has_proxies"):
        cluster.start_proxies()
    cluster.run_actions(["store"], "start")
    time.sleep(2 * cluster.config["uses_s3"])
    if cluster.config.get("has_etcd_authentication"):
        cluster.enable_etcd_authentication()
    cluster.run_actions(HOSTS, "start")
    for host in HOSTS:
        if host.startswith(("log", "shard")):
            run_command(*cluster.build_cli_command("node", "wait", host), stdout=subprocess.DEVNULL)
    record_directory.mkdir()
    real_environment, divergent_environment = (
        {**os.environ, "PAGESTORE_ZONE": zone}
        for zone in cluster.config.get("client_zones", ["", ""])
    )
    with (
        subprocess.Popen(
            build_module_command(
                "recorder", cluster.config_file, workload_directory, record_directory
            ),
            env=real_environment,
        ) as recorder,
        subprocess.Popen(
            build_module_command("divergent_recorder", cluster.config_file, record_directory),
            env=divergent_environment,
        ),
    ):
        try:
            while not (record_directory / "ready").exists():
                if recorder.poll() is not None:
                    raise RuntimeError(f"recorder.py exited with status {recorder.returncode}")
                time.sleep(0.2)
            threading.Thread(target=record_resources, args=[cluster], daemon=True).start()
            run_faults(cluster, duration_seconds)
        finally:
            (record_directory / "stop").touch()
    if cluster.config.get("checks_final_state", True):
        record_final_state(cluster)


def build_module_command(name: str, *arguments: object) -> list[str]:
    return [sys.executable, "-m", f"tools.promise_check.{name}", *map(str, arguments)]


def prepare_work_directory(work_directory: Path) -> None:
    bin_directory = work_directory / "bin"
    bin_directory.mkdir(parents=True, exist_ok=True)
    programs = {
        "pagestore": BUILD_DIRECTORY / "pagestore",
        "client_adapter": BUILD_DIRECTORY / "client_adapter",
        "etcd": Path(shutil.which("etcd") or "etcd"),
        "minio": Path(shutil.which("minio") or REPOSITORY_DIRECTORY / ".tools/bin/minio"),
    }
    for name, path in programs.items():
        link = bin_directory / f"{name}.{os.getpid()}"  # Other runs can be using the former link.
        link.symlink_to(path.resolve(strict=True))
        link.replace(bin_directory / name)
    if not (bin_directory / "page_reader.so").exists():
        run_command(SOURCE_DIRECTORY / "build-page-reader.sh", bin_directory)
    if not (library := bin_directory / "clock_offset.so").exists():
        run_command("gcc", "-shared", "-fPIC", SOURCE_DIRECTORY / "clock_offset.c", "-o", library)
    if not (work_directory / "workload/oracle.pickle").exists():
        run_command(*build_module_command("record_workload", work_directory, 60))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("profile", choices=PROFILES)
    parser.add_argument("seed", type=int)
    parser.add_argument("duration_seconds", type=float)
    options = parser.parse_args()
    work_directory = options.work_directory.resolve()
    run_directory = work_directory / f"{options.profile}-{options.seed}"
    if "PROMISE_CHECK_ISOLATED" in os.environ:
        cluster = LocalCluster(
            work_directory / "bin", run_directory, PROFILES[options.profile], options.seed
        )
        cluster.create_hosts()
        try:
            run_schedule(cluster, work_directory / "workload", options.duration_seconds)
        finally:
            cluster.run_actions(HOSTS, "kill")
        return
    if PROFILES[options.profile].get("initial_program", "") is None:
        sys.exit(f"profile={options.profile} needs PROMISE_CHECK_PREVIOUS_PROGRAM")
    if run_directory.exists():
        sys.exit(f"run_directory={run_directory} already exists")
    os.environ["PYTHONPATH"] = f"{REPOSITORY_DIRECTORY}:{REPOSITORY_DIRECTORY}/clients/python"
    os.environ["PROMISE_CHECK_LOG_SERVER_COUNT"] = str(3 + options.seed % 2)
    prepare_work_directory(work_directory)
    try:
        schedule_status = subprocess.run(
            ["unshare", "--mount", "--net", "--pid", "--kill-child", "--mount-proc"]
            + build_module_command("run_local", *sys.argv[1:]),
            env={**os.environ, "PROMISE_CHECK_ISOLATED": "1"},
        ).returncode
    finally:
        for directory in [run_directory / "disks", *run_directory.glob("promise-snapshot-*")]:
            shutil.rmtree(directory, ignore_errors=True)
    if "PROMISE_CHECK_RECORDS_ONLY" in os.environ:
        sys.exit(schedule_status)
    commands = [
        build_module_command("check_record", work_directory, run_directory / "record"),
        build_module_command("check_divergent", run_directory / "record"),
    ]
    if PROFILES[options.profile].get("checks_planted_events"):
        commands += [[*command, "--plant"] for command in commands]
    with ThreadPoolExecutor() as executor:
        run_checker = partial(subprocess.run, stdout=subprocess.PIPE, text=True)
        results = list(executor.map(run_checker, commands))
    sys.stdout.writelines(result.stdout for result in results)
    if schedule_status:
        sys.exit(f"the schedule is incomplete: exit status {schedule_status}")
    sys.exit(any(result.returncode for result in results))


if __name__ == "__main__":
    main()
