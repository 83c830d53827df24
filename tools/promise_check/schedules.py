"""The profiles of run_local.py, and its random faults.

Each fault locks the resources that it uses, so overlapping faults stay within the documented fault
model.
"""

import contextlib
import glob
import json
import os
import random
import resource
import shutil
import signal
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any

from pagestore.native import PROTOCOL_VERSION

from tools.promise_check.common import JsonObject
from tools.promise_check.node import corrupt_files, load_overrides, update_overrides

if TYPE_CHECKING:
    from tools.promise_check.run_local import LocalCluster

CONTROL_HOSTS = ["control-1", "control-2", "control-3"]
LOG_HOSTS = [
    f"log-{number + 1}"
    for number in range(int(os.environ.get("PROMISE_CHECK_LOG_SERVER_COUNT", 4)))
]
SHARD_HOSTS = ["shard-1", "shard-2", "shard-3"]
HOSTS = ["store", *CONTROL_HOSTS, *LOG_HOSTS, *SHARD_HOSTS]
SERVER_HOSTS = HOSTS[1:]
EVERY_HOST = ["client", *HOSTS]
LOAD_FACTOR = float(os.environ.get("PROMISE_CHECK_LOAD_FACTOR", 1))


class ResourceBusyError(Exception):
    pass


class FaultInjector:
    """A fault is named KIND:TARGET, and is injected by the method inject_KIND."""

    def __init__(self, cluster: "LocalCluster") -> None:
        self.cluster, self.random = cluster, random.Random(cluster.config["seed"])
        self.lock, self.phase = threading.Lock(), cluster.config
        self.busy_resources: set[str] = set()
        self.snapshot_hosts: set[str] = set()
        self.is_activated = False

    def resolve_hosts(self, target: str) -> list[str]:
        if target == "leader":
            return [self.cluster.find_log_leader()]
        if target == "active":
            return [self.cluster.find_active_controller()]
        return {
            "log": self.random.sample(LOG_HOSTS, 1),
            "shard": self.random.sample(SHARD_HOSTS, 1),
            "logs": LOG_HOSTS,
            "log_and_shard": [self.random.choice(LOG_HOSTS), self.random.choice(SHARD_HOSTS)],
            "two_logs": self.random.sample(LOG_HOSTS, 2),
            "two_shards": self.random.sample(SHARD_HOSTS, 2),
            "shards": SHARD_HOSTS,
            "controls": CONTROL_HOSTS,
            "control": self.random.sample(CONTROL_HOSTS, 1),
            "all": SERVER_HOSTS,
            "store": ["store"],
            "client": ["client"],
        }[target]

    @contextlib.contextmanager
    def lock_resources(self, resources: list[str]) -> Iterator[None]:
        with self.lock:
            if self.busy_resources & set(resources):
                raise ResourceBusyError
            self.busy_resources |= set(resources)
        try:
            yield
        finally:
            with self.lock:
                self.busy_resources -= set(resources)

    def run_fault(self, name: str) -> None:
        kind, _, target = name.partition(":")
        hosts = self.resolve_hosts(target)
        damages_log_disk = (
            kind
            in (
                "wipe",
                "rollback",
                "corrupt",
                "mark_lost",
                "swap",
                "detach",
                "resize",
                "replace",
                "clone",
                "remove",
                "damage",
            )
            and hosts[0] in LOG_HOSTS
        )
        with self.lock_resources(
            [name]
            if kind in ("slow_link", "flaky", "step_clock")
            else hosts + ["log disks"] * damages_log_disk
        ):
            self.cluster.wait_for_operation()
            duration_seconds = self.random.choice(self.phase["fault_seconds"])
            event = {"name": name, "target": ",".join(hosts), "start": time.time()}
            event["detail"] = getattr(self, f"inject_{kind}")(hosts, duration_seconds)
            event["end"] = time.time()
            with open(self.cluster.run_directory / "record/faults.jsonl", "a") as file:
                file.write(json.dumps(event) + "\n")
            if damages_log_disk and self.phase.get("waits_for_repair", True):
                for host in hosts:
                    self.wait_for_repair(host, kind in ("corrupt", "damage"))

    def run_cli(self, *arguments: str, timeout_seconds: float = 90) -> bool:
        start_time = time.time()
        try:
            result = subprocess.run(
                self.cluster.build_cli_command(*arguments),
                capture_output=True,
                text=True,
                timeout=timeout_seconds,
            )
        except subprocess.TimeoutExpired:
            result = subprocess.CompletedProcess(arguments, -1, "")
        with open(self.cluster.run_directory / "record/commands.jsonl", "a") as file:
            file.write(
                json.dumps(
                    {
                        "arguments": arguments,
                        "start": start_time,
                        "end": time.time(),
                        "status": result.returncode,
                        "output": " ".join(result.stdout.split())[:1500],
                    }
                )
                + "\n"
            )
        return result.returncode == 0

    def wait_for_repair(self, host: str, needs_scrub: bool) -> None:
        deadline = time.monotonic() + 120  # A scrub fails while another fault stops a server.
        while time.monotonic() < deadline:
            if (not needs_scrub or self.run_cli("scrub", "--rate-mib", "200")) and self.run_cli(
                "node", "wait", host, "--timeout", "30"
            ):
                return
        raise RuntimeError(f"the logs of host={host} were not repaired")

    def run_outage(
        self, hosts: list[str], begin_actions: str, duration_seconds: float, end_actions: str
    ) -> None:
        self.cluster.run_actions(hosts, *begin_actions.split())
        time.sleep(duration_seconds)
        self.cluster.run_actions(hosts, *end_actions.split())

    def inject_kill(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "kill", duration_seconds, "start")

    def inject_terminate(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "terminate", duration_seconds, "start")

    def inject_pause(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "pause", duration_seconds, "resume")

    def inject_kill_etcd(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "kill:etcd", duration_seconds, "start")

    def inject_kill_controller(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "kill:controller", duration_seconds, "start")

    def inject_pause_controller(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "pause:controller", duration_seconds, "resume")

    def inject_wipe(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "kill wipe", duration_seconds, "start")

    def inject_mark_lost(self, hosts: list[str], duration_seconds: float) -> str:
        """Declares the disk lost, and later starts the server on an empty directory."""
        self.cluster.run_actions(hosts, "kill")
        time.sleep(1)
        is_marked = self.run_cli("node", "mark-lost", hosts[0], timeout_seconds=20)
        time.sleep(duration_seconds)
        self.cluster.run_actions(hosts, "wipe", "start")
        return f"is_marked={is_marked}"

    def inject_resize(self, hosts: list[str], duration_seconds: float) -> str:
        """Replaces the server by one with an empty disk and another number of workers."""
        worker_count = self.random.randint(1, 4)
        self.cluster.run_actions(hosts, "kill", "wipe")
        update_overrides(self.cluster.run_directory / "logs", hosts[0], worker_count=worker_count)
        time.sleep(duration_seconds / 4)
        self.cluster.run_actions(hosts, "start")
        return f"worker_count={worker_count}"

    def inject_remove(self, hosts: list[str], _duration_seconds: float) -> str:
        """Removes a stopped server, and adds one of the same name."""
        self.cluster.run_actions(hosts, "kill")
        time.sleep(1)
        self.run_cli("node", "mark-lost", hosts[0], timeout_seconds=20)
        time.sleep(3)
        is_removed = self.run_cli("node", "remove", hosts[0], timeout_seconds=20)
        return f"is_removed={is_removed} {self.inject_resize(hosts, 0)}"

    def inject_exchange(self, hosts: list[str], duration_seconds: float) -> None:
        """Each server restarts at the address of the next one."""
        state_directory = self.cluster.run_directory / "logs"
        locations = [load_overrides(state_directory, host) for host in hosts]
        locations = [
            {"network_host": location.get("network_host", host), "port": location.get("port", 7100)}
            for host, location in zip(hosts, locations, strict=False)
        ]
        self.cluster.run_actions(hosts, "kill")
        for host, location in zip(hosts, locations[1:] + locations[:1], strict=False):
            update_overrides(state_directory, host, **location)
        time.sleep(duration_seconds / 4)
        self.cluster.run_actions(hosts, "start")

    def inject_shift_port(self, hosts: list[str], _duration_seconds: float) -> None:
        """Each worker restarts at the former port of a neighbor."""
        state_directory = self.cluster.run_directory / "logs"
        self.cluster.run_actions(hosts, "kill")
        update_overrides(
            state_directory,
            hosts[0],
            port=load_overrides(state_directory, hosts[0]).get("port", 7100)
            + self.random.choice([-1, 1]),
        )
        self.cluster.run_actions(hosts, "start")

    def inject_replace(
        self, hosts: list[str], duration_seconds: float, copies_disk: bool = False
    ) -> str | None:
        """Starts a replacement of a paused server under its name. The former process then resumes
        for some seconds.
        """
        state_directory, host = self.cluster.run_directory / "logs", hosts[0]
        overrides, pid_file = load_overrides(state_directory, host), state_directory / f"{host}.pid"
        if not pid_file.exists():
            return "skipped: the server is not running"
        self.cluster.run_actions(hosts, "pause")
        process_id = int(pid_file.read_text())
        descriptor = os.pidfd_open(process_id)
        supervisor_id = int(
            Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()[1]
        )
        os.kill(supervisor_id, signal.SIGKILL)  # It would remove the PID file of the replacement.
        pid_file.unlink()
        former_directory = self.cluster.get_mount_point(host) / (
            host + overrides.get("directory_suffix", "")
        )
        suffix = f"-{self.random.getrandbits(24)}"
        if copies_disk:
            subprocess.run(
                [
                    "cp",
                    "-a",
                    "--sparse=always",
                    former_directory,
                    former_directory.with_name(host + suffix),
                ],
                check=True,
            )
            subprocess.run(
                ["find", former_directory.with_name(host + suffix), "-exec", "sync", "{}", "+"],
                check=True,
            )
        update_overrides(
            state_directory, host, directory_suffix=suffix, port=overrides.get("port", 7100) + 20
        )
        self.cluster.run_actions(hosts, "start")
        time.sleep(self.random.uniform(0, duration_seconds))
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(descriptor, signal.SIGCONT)
            time.sleep(2 + duration_seconds)
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        os.close(descriptor)
        time.sleep(0.5)
        shutil.rmtree(former_directory, ignore_errors=True)
        # The replacement has exited if the former process answered its probe.
        self.cluster.run_actions(hosts, "start")
        return None

    def inject_clone(self, hosts: list[str], duration_seconds: float) -> str | None:
        return self.inject_replace(hosts, duration_seconds, copies_disk=True)

    def inject_crash_loop(self, hosts: list[str], _duration_seconds: float) -> None:
        """Kills the servers, or cuts their power, several times during their start."""
        for _ in range(self.random.randint(2, 6)):
            if self.random.random() < 0.5:
                self.cluster.cut_power(hosts)
            self.cluster.run_actions(hosts, "kill", "start")
            time.sleep(self.random.uniform(0, self.random.choice([0.1, 0.6])))

    def inject_etcd_password(self, _hosts: list[str], duration_seconds: float) -> None:
        """Changes the password in etcd, and later in the nodes' file."""
        password = str(self.random.getrandbits(32))
        while not self.cluster.call_etcd("user/changepw", name="pagestore", password=password):
            time.sleep(0.5)
        time.sleep(duration_seconds)
        (self.cluster.run_directory / "etcd-password").write_text(password)

    def inject_etcd_roles(self, _hosts: list[str], duration_seconds: float) -> None:
        """Advances etcd's auth revision continuously, which invalidates the requests in flight."""
        deadline = time.monotonic() + 2 + duration_seconds
        while time.monotonic() < deadline:
            self.cluster.call_etcd("role/add", name="unused")
            self.cluster.call_etcd("role/delete", role="unused")
            time.sleep(0.02)

    def inject_etcd_permission(self, _hosts: list[str], duration_seconds: float) -> str:
        """The nodes' role has only the read or only the write permission for a while."""
        permission = self.random.choice(["READ", "WRITE"])
        self.cluster.grant_etcd_permission(permission)
        time.sleep(1 + duration_seconds)
        while not self.cluster.grant_etcd_permission("READWRITE"):
            time.sleep(0.5)
        return permission

    def inject_damage(self, hosts: list[str], duration_seconds: float) -> str:
        """Damages files of stopped or running servers, which then restart."""
        actions = self.random.choice(["damage", "kill damage start", "kill snapshot start"])
        self.run_outage(
            hosts,
            actions,
            1 + duration_seconds,
            "kill damage start"
            if "snapshot" in actions
            else self.random.choice(["start", "kill start"]),
        )
        return actions

    def inject_limit_descriptors(self, hosts: list[str], duration_seconds: float) -> None:
        """Alternates the soft limit of descriptors, so that some calls of an operation fail with
        EMFILE.
        """
        service_names = [host.replace("control", "controller") for host in hosts]
        process_ids = [
            int((self.cluster.run_directory / f"logs/{name}.pid").read_text())
            for name in service_names
        ]
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        deadline = time.monotonic() + 3 + duration_seconds
        while time.monotonic() < deadline:
            for limit in (3, hard_limit):
                for process_id in process_ids:
                    with contextlib.suppress(ProcessLookupError):
                        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (limit, hard_limit))
                time.sleep(self.random.uniform(0, 0.002 if limit == 3 else 0.006))
        self.cluster.run_actions(hosts, "start")

    def inject_swap(self, hosts: list[str], duration_seconds: float) -> str:
        """Restarts one server up to four times, each time on the other of two disks."""
        swap_count = self.random.randint(1, 4)
        for _ in range(swap_count):
            self.cluster.run_actions(hosts, "kill", "swap", "start")
            time.sleep(self.random.uniform(0, 1) * (0.3 + duration_seconds))
        return f"swap_count={swap_count}"

    def inject_detach(self, hosts: list[str], duration_seconds: float) -> None:
        """The servers run on empty directories, and then on their former disks again."""
        self.run_outage(hosts, "kill swap wipe start", 2 + duration_seconds, "kill swap start")

    def inject_rollback(self, hosts: list[str], _duration_seconds: float) -> str:
        action = "rollback" if hosts[0] in self.snapshot_hosts else "snapshot"
        self.snapshot_hosts ^= {hosts[0]}
        self.run_outage(hosts, f"kill {action}", 0, "start")
        return action

    def inject_fill(self, hosts: list[str], duration_seconds: float) -> None:
        self.run_outage(hosts, "fill", duration_seconds, "unfill")

    def inject_corrupt(self, hosts: list[str], _duration_seconds: float) -> None:
        if hosts != ["store"]:
            return self.cluster.run_actions(hosts, "corrupt")
        all_paths = Path(self.cluster.config["store_directory"]).glob("databases/*/shards/*")
        paths = [
            path
            for path in all_paths
            if path.suffix in (".layer", ".manifest", ".barriers", ".images")
        ]
        corrupt_files(paths, max(6, len(paths) // 8))
        for path in self.random.sample(paths, min(len(paths), 2)):
            path.unlink(missing_ok=True)

    def inject_corrupt_retained(self, _hosts: list[str], _duration_seconds: float) -> str:
        """Flips a bit in S3 objects of the databases named kept*, which retain their whole logs."""
        bucket_directory = self.cluster.disk_directory / "store/store/pages"
        names = [
            name
            for database in self.cluster.list_databases()
            if database["name"].startswith("kept")
            for name in glob.glob(f"databases/{database['id']}/shards/*", root_dir=bucket_directory)
        ]
        damaged_count = 0
        for name in self.random.sample(names, min(len(names), 16)):
            if content := bytearray(self.cluster.request_object("GET", name) or b""):
                content[self.random.randrange(len(content))] ^= 1 << self.random.randrange(8)
                damaged_count += self.cluster.request_object("PUT", name, content) is not None
        if not damaged_count:
            raise RuntimeError(f"none of {len(names)} objects could be damaged")
        return f"damaged_count={damaged_count}"

    def inject_unmount(self, _hosts: list[str], duration_seconds: float) -> None:
        directory = self.cluster.config["store_directory"]
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=300m", "tmpfs", directory], check=True)
        time.sleep(duration_seconds)
        subprocess.run(["umount", "--lazy", directory], check=True)

    def inject_step_clock(self, hosts: list[str], duration_seconds: float) -> str:
        """The wall clock of the host's node is wrong for a while."""
        offset_seconds = self.random.choice(self.phase["clock_offset_seconds"])
        with open(self.cluster.run_directory / f"logs/{hosts[0]}.clock", "r+b") as file:
            os.pwrite(file.fileno(), offset_seconds.to_bytes(8, "little", signed=True), 0)
            time.sleep(6 + 2 * duration_seconds)
            os.pwrite(file.fileno(), bytes(8), 0)
        return f"offset_seconds={offset_seconds}"

    def inject_stall(self, hosts: list[str], duration_seconds: float) -> None:
        self.cluster.stall_disk(hosts[0], duration_seconds)

    def inject_power_loss(self, hosts: list[str], duration_seconds: float) -> None:
        self.cluster.cut_power(hosts)
        time.sleep(duration_seconds / 4)
        self.cluster.run_actions(hosts, "start")

    def inject_fail_disk(self, hosts: list[str], duration_seconds: float) -> None:
        self.cluster.cut_power(hosts, 1 + 2 * duration_seconds)
        self.cluster.run_actions(hosts, "start")

    def inject_flaky(self, hosts: list[str], duration_seconds: float) -> str:
        probability = self.random.choice([0.05, 0.15, 0.3])
        for host in hosts:
            (self.cluster.run_directory / f"flaky-{host}").write_text(str(probability))
        time.sleep(6 + 2 * duration_seconds)
        for host in hosts:
            (self.cluster.run_directory / f"flaky-{host}").unlink()
        return f"probability={probability}"

    def cut_links(
        self, hosts: list[str], peers: list[str], direction: str, duration_seconds: float
    ) -> str:
        links = {(host, peer) for host in hosts for peer in peers if peer != host}
        links = (links if direction != "inbound" else set()) | (
            {link[::-1] for link in links} if direction != "outbound" else set()
        )
        self.cluster.drop_packets(links)
        time.sleep(duration_seconds)
        self.cluster.restore_links(links)
        return f"{direction} {'all' if peers == EVERY_HOST else ','.join(peers)}"

    def inject_isolate(self, hosts: list[str], duration_seconds: float) -> str:
        return self.cut_links(
            hosts, EVERY_HOST, self.random.choice(["both", "inbound", "outbound"]), duration_seconds
        )

    def inject_partition(self, hosts: list[str], duration_seconds: float) -> str:
        peers = self.random.choice(
            [
                CONTROL_HOSTS,
                LOG_HOSTS,
                SHARD_HOSTS,
                HOSTS,
                ["store"],
                self.random.sample(EVERY_HOST, 4),
            ]
        )
        return self.cut_links(hosts, peers, "both", duration_seconds)

    def inject_cut_from_logs(self, hosts: list[str], duration_seconds: float) -> str:
        """Clients and shard servers still reach the host, so its leaders accept and stream entries
        that they cannot commit.
        """
        return self.cut_links(
            hosts, LOG_HOSTS + CONTROL_HOSTS * self.random.randrange(2), "both", duration_seconds
        )

    def inject_slow_link(self, hosts: list[str], duration_seconds: float) -> str:
        rate = self.random.choice(["60mbit", "120mbit", "200mbit"])
        discipline = f"tbf rate {rate} burst 128kb latency 100ms"
        for host in hosts:
            subprocess.run(
                f"tc -n {host} qdisc replace dev eth0 root {discipline}".split(),
                check=True,
            )
        time.sleep(duration_seconds + 4)
        for host in hosts:
            subprocess.run(f"tc -n {host} qdisc del dev eth0 root".split(), check=True)
        return rate

    def inject_packet_loss(self, hosts: list[str], duration_seconds: float) -> str:
        rule = self.random.choice(
            [
                "numgen random mod 100 < 5 drop",
                "numgen random mod 100 < 25 drop",
                "meta l4proto tcp numgen random mod 100 < 2 reject with tcp reset",
            ]
        )
        command = ["nsenter", f"--net=/run/netns/{hosts[0]}", "nft"]
        subprocess.run(
            [
                *command,
                f"add table ip loss; add chain ip loss input "
                f"{{ type filter hook input priority 0; }}; "
                f"add rule ip loss input {rule}",
            ],
            check=True,
        )
        time.sleep(duration_seconds + 2)
        subprocess.run([*command, "delete table ip loss"], check=True)
        return rule

    def inject_drain(self, hosts: list[str], _duration_seconds: float) -> str:
        if hosts[0] in LOG_HOSTS and len(LOG_HOSTS) == 3:
            return "skipped: no server can take the replicas"
        has_drained = self.run_cli("node", "drain", hosts[0], timeout_seconds=60)
        while not self.run_cli("node", "undrain", hosts[0]):
            time.sleep(1)
        return f"has_drained={has_drained}"

    def restart_with_program(self, name: str, program: str) -> None:
        host = name.replace("controller", "control")
        while True:
            try:
                with self.lock_resources([host]):
                    event = {"name": "terminate:upgrade", "target": host, "start": time.time()}
                    update_overrides(self.cluster.run_directory / "logs", name, program=program)
                    self.cluster.run_actions([host], f"terminate:{name}", "start")
                    event |= {"end": time.time(), "detail": program}
                    with open(self.cluster.run_directory / "record/faults.jsonl", "a") as file:
                        file.write(json.dumps(event) + "\n")
                break
            except ResourceBusyError:
                time.sleep(0.1)
        if host == name:
            self.run_cli("node", "wait", name, "--timeout", "20")
        time.sleep(1.5)

    def run_upgrade(self) -> None:
        """Upgrades all nodes, rolls three of them back, upgrades these again, and activates."""
        config = self.cluster.config
        names = [*LOG_HOSTS, *SHARD_HOSTS, "controller-1", "controller-2"]
        program = f"{config['bin_directory']}/pagestore"
        time.sleep(10)
        for name in self.random.sample(names, len(names)):
            self.restart_with_program(name, program)
        reverted_names = ["log-1", "shard-2", "controller-1"]
        for next_program in (config["initial_program"], program):
            for name in reverted_names:
                self.restart_with_program(name, next_program)
        while not self.run_cli("version", "activate", str(PROTOCOL_VERSION)):
            time.sleep(1)
        self.is_activated = True
        print(f"activated version={PROTOCOL_VERSION}", flush=True)

    def inject_etcd_loss(self, _hosts: list[str], duration_seconds: float) -> str:
        """One shard server or controller can be paused throughout, and one log or shard disk can be
        lost.
        """
        paused_host = self.random.choice(
            [self.random.choice(SHARD_HOSTS), self.cluster.find_active_controller()]
        )
        service_prefix = "controller" if paused_host in CONTROL_HOSTS else "shard"
        wiped_host = self.random.choice(
            [None, None, *(host for host in LOG_HOSTS + SHARD_HOSTS if host != paused_host)]
        )
        drained_host = (
            self.random.choice([None, *LOG_HOSTS[: 4 * (len(LOG_HOSTS) > 3)]])
            if wiped_host not in LOG_HOSTS
            else None
        )
        if self.cluster.config.get("drains_before_etcd_loss"):
            drained_host = self.random.choice(LOG_HOSTS + SHARD_HOSTS)
        if drained_host:  # The loss interrupts changes of membership.
            self.run_cli(
                "node", "drain", drained_host, timeout_seconds=self.random.uniform(0.05, 0.4)
            )
        self.cluster.run_actions([paused_host], f"pause:{service_prefix}")
        self.cluster.run_actions(CONTROL_HOSTS, "kill:etcd")
        time.sleep(duration_seconds)
        self.cluster.run_actions(CONTROL_HOSTS, "wipe:etcd", "start:etcd")
        time.sleep(5)
        if wiped_host:
            self.cluster.run_actions([wiped_host], "kill", "wipe")
        self.cluster.recover_metadata(SERVER_HOSTS)
        time.sleep(self.random.choice([0, 3]))
        self.cluster.run_actions([paused_host], "resume")
        for _ in range(3):  # Restarts the nodes that notice the recovery late, as systemd would.
            time.sleep(2)
            self.cluster.run_actions(SERVER_HOSTS, "start")
        if drained_host:
            self.run_cli("node", "undrain", drained_host)
        if wiped_host:
            self.wait_for_repair(wiped_host, False)
        return f"paused={paused_host} wiped={wiped_host} drained={drained_host}"


def run_faults(cluster: "LocalCluster", duration_seconds: float) -> None:
    """Each of a profile's phases overrides its settings for a share of duration_seconds."""
    injector = FaultInjector(cluster)
    for overrides in cluster.config.get("phases", [{"name": "all", "share": 1}]):
        injector.phase, start_time = cluster.config | overrides, time.time()
        run_phase(injector, duration_seconds * overrides["share"])
        with open(cluster.run_directory / "record/phases.jsonl", "a") as file:
            event = {"name": overrides["name"], "start": start_time, "end": time.time()}
            file.write(json.dumps(event) + "\n")
    time.sleep(max(0, 20 - injector.phase["quiet_seconds"]))
    while os.path.exists(cluster.run_directory / "hold"):  # Keeps the cluster for an inspection.
        time.sleep(1)


def run_phase(injector: FaultInjector, duration_seconds: float) -> None:
    """A phase with an upgrade lasts at least until the activation."""
    cluster, profile = injector.cluster, injector.phase
    deadline = time.monotonic() + duration_seconds

    def run_sequence(end_time: float) -> None:
        while time.monotonic() < end_time:
            if not pending_names:
                pending_names.extend(
                    injector.random.sample(profile["faults"], len(profile["faults"]))
                )
            try:
                injector.run_fault(pending_names.pop())
            except ResourceBusyError:
                time.sleep(0.2)
            else:
                time.sleep(injector.random.uniform(0, 2))

    pending_names: list[str] = []
    upgrade = threading.Thread(target=injector.run_upgrade, daemon=True)
    if profile.get("has_upgrade"):
        upgrade.start()
    time.sleep(profile["warm_up_seconds"] if profile["faults"] else duration_seconds)
    while time.monotonic() < deadline:
        with ThreadPoolExecutor() as executor:
            list(
                executor.map(
                    run_sequence,
                    [min(deadline, time.monotonic() + profile["burst_seconds"])]
                    * profile["concurrent_fault_count"],
                )
            )
        cluster.run_actions(
            SERVER_HOSTS, "start"
        )  # A node that starts while the store is unmounted exits.
        with open(cluster.run_directory / "record/faults.jsonl", "a") as file:
            if "unmount:store" in profile["faults"]:
                file.write(
                    json.dumps(
                        {
                            "name": "start:all",
                            "target": "",
                            "detail": "",
                            "start": time.time(),
                            "end": time.time(),
                        }
                    )
                    + "\n"
                )
        time.sleep(profile["quiet_seconds"])
    if profile.get("has_upgrade"):
        upgrade.join(300)
        if not injector.is_activated:
            raise RuntimeError(f"the upgrade has not activated version={PROTOCOL_VERSION}")


def make_database(name: str, **settings: Any) -> JsonObject:
    return {
        "name": name,
        "shard_count": 4,
        "stripe_size": 16,
        "retention_seconds": 10,
        "log_mb_per_s": 3,
        "writer_library": "cpp",
        "operation_seconds": 2,
        "lease_interval_seconds": 20,
        **settings,
    }


def make_family(name: str, **settings: Any) -> JsonObject:
    return {
        "name": name,
        "shard_count": 3,
        "stripe_size": 8,
        "retention_seconds": [10, 3, 30],
        "log_mb_per_s": 1,
        "operation_seconds": 3,
        "branch_seconds": 8,
        "database_count": 3,
        "takeover_seconds": 6,
        "record_counts": [1, 3, 10, 40],
        "max_block_count": 200,
        "barrier_probability": 0.003,
        "read_interval_seconds": 0.02,
        "branch_idle_seconds": [0, 0, 3, 8],
        "idle_probability": 0,
        "has_idle_readers": False,
        "first_lsn": 0xFE000000,
        "block_step": 1,
        "pipeline_depths": [1, 1, 2, 5],
        "wide_reader_count": 0,
        "image_probability": 0.2,
        "kept_fraction": 0.5,
        **settings,
    }


PROCESS_FAULTS = [
    f"{kind}:{target}"
    for kind in ("kill", "terminate", "pause", "isolate")
    for target in ("leader", "log", "shard")
] + [
    "kill_controller:active",
    "pause_controller:active",
    "isolate:active",
    "kill_etcd:controls",
    "kill_controller:controls",
]
DISK_FAULTS = [
    f"{kind}:{target}"
    for kind in ("wipe", "rollback", "power_loss", "stall", "fill", "fail_disk")
    for target in ("log", "shard")
]
OTHER_FAULTS = [
    "partition:log",
    "partition:shard",
    "partition:shard",
    "partition:active",
    "drain:shard",
    "drain:log",
    "kill:two_shards",
    "wipe:shards",
    "power_loss:all",
    "terminate:shards",
    "kill:logs",
]
STORE_FAULTS = ["kill:store", "pause:store", "isolate:store"]
DEFAULT_PROFILE: JsonObject = {
    "uses_s3": True,
    "families": [],
    "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + STORE_FAULTS,
    "fault_seconds": [0, 0.5, 1.5, 3, 6, 12],
    "concurrent_fault_count": 2,
    "warm_up_seconds": 3,
    "burst_seconds": 30,
    "quiet_seconds": 20,
    "controller_options": [],
    "log_options": ["--memory-mib=1024"],
    "shard_options": ["--memory-mib=2048"],
    "databases": [
        make_database("alpha", log_mb_per_s=3, branch_seconds=30),
        make_database(
            "beta",
            shard_count=2,
            stripe_size=2048,
            retention_seconds=4,
            writer_library="python",
            log_mb_per_s=1.5,
        ),
    ],
}
PARTITION_OPTIONS = ["--worker-reads=400", "--collection-interval=2", "--warm-replica-reads=60"]
FAST_OPTIONS = [
    "--collection-interval=1",
    "--warm-replica-reads=100",
    "--rebalance-delay=10",
    "--log-replacement-delay=8",
]
LOG_FAULTS = [
    f"{kind}:leader"
    for kind in (
        "cut_from_logs",
        "cut_from_logs",
        "cut_from_logs",
        "kill",
        "pause",
        "power_loss",
        "stall",
        "isolate",
        "wipe",
        "rollback",
        "terminate",
    )
] + ["kill:logs", "power_loss:logs", "drain:log", "partition:log", "kill:shard", "pause:shard"]
PROFILE_OVERRIDES: dict[str, JsonObject] = {
    "no_fault": {"faults": [], "families": [make_family("a")]},
    "single": {
        "concurrent_fault_count": 1,
        "burst_seconds": 0.1,
        "quiet_seconds": 11,
        "fault_seconds": [7],
        "faults": PROCESS_FAULTS,
        "families": [make_family("a")],
    },
    "overlap": {"families": [make_family("a")]},
    "divergent": {
        "databases": [],
        "families": [
            make_family("a"),
            make_family("b", stripe_size=2048, shard_count=2, log_mb_per_s=0.3),
        ],
        "faults": LOG_FAULTS,
        "fault_seconds": [0.3, 1, 2, 4],
        "quiet_seconds": 12,
    },
    "branches": {
        "databases": [],
        "uses_s3": False,
        "controller_options": FAST_OPTIONS,
        "quiet_seconds": 14,
        "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + LOG_FAULTS,
        "fault_seconds": [0, 0.4, 1, 2.5, 5],
        "shard_options": ["--memory-mib=512", "--idle-timeout=1", "--compaction-fanout=2"],
        "families": [
            make_family(
                name,
                branch_seconds=2.5,
                operation_seconds=1,
                retention_seconds=[2, 0, 1, 5],
                has_idle_readers=name == "b",
                stripe_size=stripe_size,
                idle_probability=0.002,
            )
            for name, stripe_size in (("a", 4), ("b", 64))
        ],
    },
    "partitions": {
        "controller_options": PARTITION_OPTIONS,
        "fault_seconds": [0, 0.4, 1, 2.5, 5],
        "quiet_seconds": 15,
        "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + LOG_FAULTS,
        "databases": [
            make_database(
                "alpha",
                shard_count=1,
                retention_seconds=3,
                operation_seconds=6,
                branch_seconds=40,
            )
        ],
        "families": [
            make_family(
                "a",
                shard_count=1,
                operation_seconds=5,
                database_count=2,
                branch_seconds=12,
                read_interval_seconds=0.01,
            )
        ],
    },
    "small": {
        "log_options": ["--memory-mib=256"],
        "controller_options": FAST_OPTIONS,
        "families": [make_family("a", max_block_count=2000, log_mb_per_s=3, database_count=2)],
        "databases": [
            make_database("alpha", log_mb_per_s=6, branch_seconds=25, retention_seconds=4)
        ],
        "shard_options": [
            "--memory-mib=512",
            "--disk-cache-mib=128",
            "--idle-timeout=1",
            "--compaction-fanout=2",
            "--direct-io",
        ],
    },
    "newest": {
        "uses_s3": False,
        "databases": [],
        "warm_up_seconds": 30,
        "quiet_seconds": 12,
        "fault_seconds": [0, 0.5, 2.5],
        "faults": [
            f"{kind}:shard"
            for kind in (
                "kill",
                "kill",
                "terminate",
                "power_loss",
                "rollback",
                "rollback",
                "pause",
                "isolate",
            )
        ]
        + ["cut_from_logs:leader"],
        "concurrent_fault_count": 1,
        "controller_options": FAST_OPTIONS,
        "shard_options": [
            "--workers=1",
            "--memory-mib=128",
            "--direct-io",
            "--copy-local-objects",
        ],
        "families": [
            make_family(
                "a",
                max_block_count=2500,
                log_mb_per_s=7,
                database_count=1,
                branch_seconds=70,
                wide_reader_count=4,
                shard_count=2,
                stripe_size=128,
                record_counts=[30, 200],
                barrier_probability=0.00004,
                image_probability=0.04,
                kept_fraction=0.9,
                operation_seconds=10,
                retention_seconds=[15, 5],
                read_interval_seconds=0.008,
                branch_idle_seconds=[0],
            )
        ],
    },
    "large": {
        "uses_s3": False,
        "databases": [],
        "faults": LOG_FAULTS + ["kill:shard", "wipe:shard"],
        "fault_seconds": [0.3, 1, 2],
        "quiet_seconds": 12,
        "controller_options": FAST_OPTIONS,
        "warm_up_seconds": 6,
        "families": [
            make_family(
                "a",
                log_mb_per_s=25,
                record_counts=[1, 1, 5, 30, 300, 1500, 11000],
                database_count=1,
                branch_seconds=25,
                retention_seconds=[3],
                barrier_probability=0.0003,
                takeover_seconds=4,
            )
        ],
    },
    "tiny_appends": {
        "uses_s3": False,
        "databases": [],
        "faults": LOG_FAULTS
        + ["mark_lost:leader", "wipe:shards", "fill:leader", "rollback:log", "drain:leader"],
        "fault_seconds": [0, 0.3, 1, 2],
        "quiet_seconds": 10,
        "controller_options": FAST_OPTIONS,
        "log_options": ["--memory-mib=256"],
        "log_image_mib": 200,
        "families": [
            make_family(
                "a",
                log_mb_per_s=5,
                record_counts=[1],
                pipeline_depths=[1, 30, 300],
                database_count=1,
                branch_seconds=60,
                image_probability=0.03,
                max_block_count=40,
                retention_seconds=[20, 5],
                barrier_probability=0.0005,
                first_lsn=0x12345FFE000000,
            ),
            make_family(
                "b",
                log_mb_per_s=0.02,
                record_counts=[1, 2],
                database_count=4,
                branch_seconds=6,
                read_interval_seconds=0.2,
                has_idle_readers=True,
                idle_probability=0.05,
                branch_idle_seconds=[0, 5, 20],
                operation_seconds=10,
            ),
        ],
    },
    "swapped_disks": {
        "uses_s3": False,
        "databases": [],
        "fault_seconds": [0, 0.3, 1, 2],
        "quiet_seconds": 12,
        "concurrent_fault_count": 3,
        "faults": ["swap:leader", "swap:log"] * 4
        + ["cut_from_logs:leader", "cut_from_logs:log"] * 3
        + [
            "kill:log",
            "kill:leader",
            "power_loss:log",
            "pause:leader",
            "stall:log",
            "swap:shard",
            "kill_controller:active",
            "drain:log",
        ],
        "families": [
            make_family(
                name,
                log_mb_per_s=0.2,
                record_counts=[1, 3],
                database_count=4,
                branch_seconds=5,
                read_interval_seconds=0.1,
                operation_seconds=6,
                branch_idle_seconds=[0],
            )
            for name in "ab"
        ],
    },
    "two_disks": {
        "uses_s3": False,
        "databases": [],
        "fault_seconds": [0, 1, 4],
        "quiet_seconds": 12,
        "concurrent_fault_count": 1,
        "burst_seconds": 0.1,
        "faults": ["detach:two_logs"],
        "families": [
            make_family(
                "a", log_mb_per_s=0.2, record_counts=[1, 3], database_count=4, branch_seconds=3
            )
        ],
    },
    "ambiguous": {
        "has_proxies": True,
        "databases": [],
        "controller_options": FAST_OPTIONS,
        "concurrent_fault_count": 3,
        "burst_seconds": 45,
        "quiet_seconds": 20,
        "shard_options": ["--memory-mib=512", "--idle-timeout=1", "--compaction-fanout=2"],
        "fault_seconds": [0, 1, 3, 5],
        "faults": ["flaky:store", "flaky:controls"] * 8
        + [
            "fail_disk:shard",
            "fail_disk:leader",
            "kill:shard",
            "wipe:shard",
            "kill_controller:active",
            "kill:leader",
            "pause:shard",
            "wipe:shards",
        ],
        "families": [
            make_family(
                name,
                log_mb_per_s=0.3,
                branch_seconds=4,
                operation_seconds=1.5,
                retention_seconds=[2, 0, 5],
                max_block_count=60,
                read_interval_seconds=0.04,
            )
            for name in "ab"
        ],
    },
    "long": {
        "databases": [],
        "erasure_wait_seconds": 0,
        "faults": PROCESS_FAULTS
        + DISK_FAULTS
        + OTHER_FAULTS
        + STORE_FAULTS
        + LOG_FAULTS
        + ["mark_lost:log"],
        "burst_seconds": 20,
        "quiet_seconds": 25,
        "fault_seconds": [0, 0.5, 1.5, 3, 6],
        "families": [
            make_family(
                "a",
                log_mb_per_s=0.3,
                retention_seconds=[60, 86400, 20],
                branch_seconds=25,
                operation_seconds=15,
                read_interval_seconds=0.05,
            ),
            make_family(
                "b",
                log_mb_per_s=0.05,
                retention_seconds=[30, 86400],
                database_count=8,
                branch_seconds=12,
                operation_seconds=60,
                record_counts=[1, 3],
                has_idle_readers=True,
                idle_probability=0.02,
                branch_idle_seconds=[0, 45, 70],
                read_interval_seconds=0.1,
            ),
        ],
    },
    "bit_rot": {
        "uses_s3": False,
        "faults": ["corrupt:shards", "corrupt:store", "corrupt:store", "wipe:shards"] * 2
        + ["kill:shard", "wipe:shard", "kill:leader"],
        "databases": [],
        "fault_seconds": [0, 0.5],
        "warm_up_seconds": 8,
        "shard_options": ["--memory-mib=512", "--idle-timeout=2", "--compaction-fanout=2"],
        "controller_options": FAST_OPTIONS,
        "quiet_seconds": 14,
        "families": [
            make_family(
                name,
                retention_seconds=[3600],
                database_count=99,
                branch_seconds=18,
                log_mb_per_s=0.4,
                read_interval_seconds=0.05,
                operation_seconds=3,
                branch_idle_seconds=[0, 8],
                wide_reader_count=1,
                max_block_count=60,
            )
            for name in "ab"
        ],
    },
    "lost_objects": {
        "uses_s3": False,
        "faults": [
            "corrupt:store",
            "corrupt:store",
            "wipe:shards",
            "kill:shard",
            "corrupt:shards",
        ],
        "databases": [],
        "concurrent_fault_count": 1,
        "fault_seconds": [0, 0.5],
        "warm_up_seconds": 15,
        "burst_seconds": 6,
        "quiet_seconds": 8,
        "checks_final_state": False,
        "shard_options": ["--memory-mib=512", "--idle-timeout=2", "--compaction-fanout=2"],
        "controller_options": FAST_OPTIONS,
        "families": [
            make_family(
                name,
                retention_seconds=[20, 8, 40],
                database_count=3,
                branch_seconds=6,
                log_mb_per_s=0.5,
                read_interval_seconds=0.05,
                operation_seconds=2,
                branch_idle_seconds=[0, 8],
                wide_reader_count=2,
                max_block_count=60,
            )
            for name in "ab"
        ],
    },
    "network": {
        "concurrent_fault_count": 3,
        "quiet_seconds": 15,
        "databases": [],
        "faults": PROCESS_FAULTS
        + LOG_FAULTS
        + ["slow_link:logs"] * 16
        + ["slow_link:shard", "slow_link:store"]
        + [
            f"packet_loss:{target}"
            for target in ("leader", "log", "shard", "shard", "active", "control", "store")
        ],
        "families": [
            make_family(
                "a",
                log_mb_per_s=8,
                record_counts=[10, 60, 200],
                database_count=1,
                branch_seconds=40,
            ),
            make_family("b", database_count=2),
        ],
    },
    "metadata": {
        "uses_s3": False,
        "concurrent_fault_count": 1,
        "warm_up_seconds": 15,
        "burst_seconds": 1,
        "quiet_seconds": 4,
        "fault_seconds": [0, 1],
        "controller_options": ["--worker-reads=600", *FAST_OPTIONS],
        "databases": [],
        "faults": ["etcd_loss:all"],
        "families": [
            make_family(
                name,
                branch_seconds=1.5,
                operation_seconds=0.7,
                log_mb_per_s=0.2,
                max_block_count=50,
            )
            for name in "ab"
        ],
    },
}
PROFILES = {name: DEFAULT_PROFILE | overrides for name, overrides in PROFILE_OVERRIDES.items()}
PROFILES["sparse"] = PROFILES["branches"] | {
    "shard_options": ["--memory-mib=2048", "--idle-timeout=1", "--compaction-fanout=2"],
    "families": [
        make_family(
            name,
            block_step=block_step,
            stripe_size=stripe_size,
            max_block_count=60,
            barrier_probability=0.01,
            log_mb_per_s=0.4,
            branch_seconds=5,
            operation_seconds=1.5,
            retention_seconds=[3, 1],
            shard_count=shard_count,
            database_count=2,
        )
        for name, block_step, stripe_size, shard_count in (
            ("a", 68_000_000, 1, 6),
            ("b", 68_000_000, 1_000_000_007, 3),
            ("c", 2047, 2048, 16),
        )
    ],
}
PROFILES["newest_barriers"] = PROFILES["newest"] | {
    "warm_up_seconds": 20,
    "families": [
        PROFILES["newest"]["families"][0]
        | {
            "barrier_probability": 0.0003,
            "max_block_count": 1500,
            "branch_seconds": 25,
            "operation_seconds": 4,
            "stripe_size": 32,
            "retention_seconds": [4, 2],
            "log_mb_per_s": 9,
            "kept_fraction": 0.95,
            "image_probability": 0.02,
            "wide_reader_count": 5,
        }
    ],
}
LIGHT_FAMILIES = [
    make_family(
        name,
        log_mb_per_s=0.2,
        record_counts=[1, 3, 10],
        database_count=2,
        branch_seconds=5,
        read_interval_seconds=0.06,
        max_block_count=60,
        operation_seconds=2,
        retention_seconds=[4, 1, 20],
        branch_idle_seconds=[0, 0, 4],
    )
    for name in "ab"
]
PROFILES["identity"] = DEFAULT_PROFILE | {
    "uses_s3": False,
    "databases": [],
    "families": LIGHT_FAMILIES,
    "controller_options": [*FAST_OPTIONS, "--worker-reads=400"],
    "fault_seconds": [0, 0.4, 1, 3],
    "quiet_seconds": 14,
    "faults": [
        f"{kind}:{target}"
        for kind in ("resize", "replace", "clone", "crash_loop", "shift_port")
        for target in ("leader", "log", "shard")
    ]
    + [
        "exchange:two_logs",
        "exchange:logs",
        "exchange:two_shards",
        "exchange:shards",
        "exchange:log_and_shard",
        "remove:shard",
        "remove:log",
        "resize:shard",
        "crash_loop:logs",
        "crash_loop:shards",
        "cut_from_logs:leader",
        "kill_controller:active",
    ],
}
PROFILES["identity_real"] = PROFILES["identity"] | {
    "families": [],
    "databases": [
        make_database(
            "alpha", log_mb_per_s=2, branch_seconds=20, retention_seconds=4, shard_count=2
        )
    ],
}
PROFILES["etcd_authentication"] = PROFILES["identity"] | {
    "has_etcd_authentication": True,
    "controller_options": FAST_OPTIONS,
    "faults": ["etcd_password:client", "etcd_roles:client", "etcd_permission:client"] * 3
    + [
        "kill_etcd:controls",
        "kill_etcd:control",
        "pause:control",
        "kill:leader",
        "kill:shard",
        "wipe:shard",
        "wipe:log",
        "kill_controller:active",
        "cut_from_logs:leader",
    ],
}
PROFILES["shared_disk"] = PROFILES["identity"] | {
    "shares_disk": True,
    "concurrent_fault_count": 1,
    "fault_seconds": [0, 0.3],
    "burst_seconds": 9,
    "quiet_seconds": 8,
    "shard_options": ["--memory-mib=512", "--idle-timeout=1", "--compaction-fanout=2"],
    "controller_options": FAST_OPTIONS,
    "faults": ["power_loss:all", "power_loss:all", "fail_disk:all", "wipe:shards", "kill:shard"],
}
STORAGE_FAULTS = [
    f"{kind}:shard"
    for kind in (
        "kill",
        "terminate",
        "pause",
        "isolate",
        "power_loss",
        "rollback",
        "clone",
        "replace",
        "resize",
    )
] + [
    "kill_etcd:controls",
    "unmount:store",
    "cut_from_logs:leader",
    "kill_controller:active",
    "partition:shard",
]
PROFILES["dense_barriers"] = PROFILES["identity"] | {
    "faults": STORAGE_FAULTS,
    "shard_options": ["--memory-mib=512", "--idle-timeout=1", "--compaction-fanout=2"],
    "controller_options": [
        "--collection-interval=1",
        "--warm-replica-reads=10",
        "--worker-reads=400",
    ],
    "families": [
        make_family(
            name,
            log_mb_per_s=0.4,
            record_counts=[1, 30, 200],
            database_count=2,
            branch_seconds=5,
            read_interval_seconds=0.06,
            max_block_count=12,
            stripe_size=stripe_size,
            barrier_probability=probability,
            image_probability=0.02,
            kept_fraction=0.7,
            operation_seconds=1.5,
            retention_seconds=[2, 0, 6],
            wide_reader_count=1,
        )
        for name, stripe_size, probability in (("a", 1, 0.2), ("b", 4, 0.01))
    ],
}
PROFILES["long_chains"] = PROFILES["dense_barriers"] | {
    "families": [
        make_family(
            name,
            log_mb_per_s=1,
            record_counts=[1, 300, 2000],
            database_count=2,
            branch_seconds=8,
            read_interval_seconds=0.06,
            max_block_count=1,
            stripe_size=1,
            barrier_probability=0.00003,
            image_probability=0.00001,
            operation_seconds=2,
            retention_seconds=retention_seconds,
            pipeline_depths=[1],
        )
        for name, retention_seconds in (("a", [2, 0, 6]), ("b", [30]))
    ]
}
PROFILES["odd_stripes"] = PROFILES["dense_barriers"] | {
    "families": [],
    "shard_options": ["--memory-mib=1024", "--idle-timeout=1", "--compaction-fanout=2"],
    "databases": [
        make_database(
            "alpha",
            log_mb_per_s=2,
            branch_seconds=15,
            retention_seconds=2,
            shard_count=3,
            stripe_size=1,
        ),
        make_database(
            "beta",
            log_mb_per_s=2,
            branch_seconds=15,
            retention_seconds=5,
            shard_count=3,
            stripe_size=1357,
        ),
    ],
}
PROFILES["damaged_disks"] = PROFILES["identity"] | {
    "controller_options": FAST_OPTIONS,
    "shard_options": ["--memory-mib=512", "--idle-timeout=1", "--compaction-fanout=2"],
    "log_options": ["--memory-mib=256"],
    "faults": ["damage:leader", "damage:log", "damage:shard", "damage:shards"] * 3
    + ["kill:logs", "kill:leader", "cut_from_logs:leader", "power_loss:log", "wipe:shard"],
}
PROFILES["descriptors"] = PROFILES["damaged_disks"] | {
    "faults": [
        f"limit_descriptors:{target}"
        for target in ("logs", "shards", "shards", "active", "leader", "shard")
    ]
    * 2
    + ["kill:shard", "kill:leader", "wipe:shard"]
}
PROFILES["long_mixed"] = PROFILES["long"] | {
    "faults": PROFILES["long"]["faults"]
    + PROFILES["identity"]["faults"]
    + ["damage:log", "damage:shard"],
    "quiet_seconds": 16,
    "has_zones": True,
}
PROFILES["identity_logs"] = PROFILES["swapped_disks"] | {
    "controller_options": FAST_OPTIONS,
    "faults": [
        f"{kind}:{target}"
        for kind in (
            "replace",
            "clone",
            "resize",
            "damage",
            "crash_loop",
            "cut_from_logs",
            "cut_from_logs",
            "drain",
        )
        for target in ("leader", "log")
    ]
    + ["exchange:two_logs", "exchange:two_logs", "remove:log", "kill_controller:active"],
}
PROFILES["upgrade"] = DEFAULT_PROFILE | {
    "initial_program": os.environ.get("PROMISE_CHECK_PREVIOUS_PROGRAM"),
    "has_upgrade": True,
    "uses_s3": False,
    "concurrent_fault_count": 1,
    "quiet_seconds": 12,
    "fault_seconds": [0, 0.4, 1, 2.5],
    "controller_options": FAST_OPTIONS,
    "shard_options": ["--memory-mib=1024", "--idle-timeout=1", "--compaction-fanout=2"],
    "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + LOG_FAULTS,
    "families": LIGHT_FAMILIES,
    "databases": [make_database("alpha", log_mb_per_s=1.5, branch_seconds=30)],
}
# From 4 MB/s, a log delegates streams and uploads to a follower, which can be of the other release.
PROFILES["busy_upgrade"] = PROFILES["upgrade"] | {
    "uses_s3": True,
    "checks_planted_events": True,
    "faults": PROFILES["upgrade"]["faults"] + STORE_FAULTS,
    "databases": [
        make_database(name, log_mb_per_s=8, read_interval_factor=0.2) for name in ("alpha", "beta")
    ],
}
# client_zones has the PAGESTORE_ZONE of recorder.py and of divergent_recorder.py.
PROFILES["zones"] = PROFILES["overlap"] | {
    "has_zones": True,
    "client_zones": ["zone-2", "zone-3"],
    "checks_planted_events": True,
    "controller_options": FAST_OPTIONS,
    "shard_options": ["--memory-mib=1024"],
    "families": LIGHT_FAMILIES,
    "databases": [
        make_database(
            name,
            retention_seconds=5,
            log_mb_per_s=10,
            reads_per_s=2500,
            chunks_per_append=[1, 3, 6],
        )
        for name in ("alpha", "beta")
    ],
}
PROFILES["etcd_tls"] = PROFILES["etcd_authentication"] | {
    "has_etcd_tls": True,
    "fault_seconds": [0, 1, 3, 6],
    "faults": PROFILES["etcd_authentication"]["faults"]
    + ["kill_etcd:control", "pause:control", "isolate:control", "power_loss:control"] * 2
    + ["power_loss:controls", "kill:logs", "packet_loss:control"],
}
PROFILES["etcd_jwt"] = PROFILES["etcd_tls"] | {"has_etcd_jwt": True}
# The numbers of workers are the defaults on 32 cores.
PROFILES["many_workers"] = PROFILES["identity"] | {
    "log_options": ["--workers=8", "--memory-mib=1024"],
    "shard_options": ["--workers=16", "--memory-mib=2048"],
    "log_image_mib": 2000,
    "shard_image_mib": 2000,
    "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + LOG_FAULTS,
}
RANDOM_WORKER_COUNTS: JsonObject = {"max_worker_counts": {"log": 4, "shard": 6}}
PROFILES["worker_counts"] = PROFILES["swapped_disks"] | {
    **RANDOM_WORKER_COUNTS,
    "controller_options": [*FAST_OPTIONS, "--worker-reads=200"],
    "faults": PROFILES["swapped_disks"]["faults"]
    + ["swap:shard", "swap:shards", "wipe:shard", "wipe:leader", "detach:two_logs"] * 2,
}
PROFILES["drained_recovery"] = PROFILES["metadata"] | {
    **RANDOM_WORKER_COUNTS,
    "has_etcd_tls": True,
    "drains_before_etcd_loss": True,
}
# No promise depends on a controller option, so each starts its operations as early as it can.
PROFILES["short_timeouts"] = PROFILES["identity"] | {
    **RANDOM_WORKER_COUNTS,
    "controller_options": [
        "--collection-interval=0.3",
        "--suspicion-timeout=0.05",
        "--shard-failover-delay=0.1",
        "--log-replacement-delay=0.3",
        "--rebalance-delay=1",
        "--catch-up-timeout=1",
        "--hot-shard-delay=0.5",
        "--cold-shard-delay=2",
        "--warm-replica-reads=20",
        "--worker-reads=300",
        "--max-shard-bytes=2000000",
    ],
    "log_options": ["--memory-mib=512", "--scrub-interval=2", "--archive-compression=lz4"],
    "shard_options": [
        "--memory-mib=768",
        "--scrub-interval=2",
        "--idle-timeout=0.3",
        "--layer-compression=zstd",
    ],
    "faults": PROCESS_FAULTS + DISK_FAULTS + OTHER_FAULTS + LOG_FAULTS,
}
PROFILES["short_timeouts_real"] = PROFILES["short_timeouts"] | {
    "families": [],
    "databases": PROFILES["identity_real"]["databases"],
}
# Each fault outlasts a read lease.
PROFILES["long_single"] = PROFILES["single"] | {
    "fault_seconds": [16],
    "families": [],
    "faults": ["isolate:shard", "isolate:leader", "pause:shard", "kill_etcd:controls"],
}
PROFILES["lost_objects_real"] = PROFILES["lost_objects"] | {
    "families": [],
    "databases": [make_database("alpha", log_mb_per_s=1.5, branch_seconds=15, shard_count=2)],
}
PROFILES["clocks"] = PROFILES["identity"] | {
    "clock_offset_seconds": [
        sign * seconds for sign in (1, -1) for seconds in (30, 7200, 400 * 86400)
    ],
    "concurrent_fault_count": 3,
    "controller_options": FAST_OPTIONS,
    "faults": [f"step_clock:{target}" for target in ("leader", "shard", "active")] * 4
    + PROCESS_FAULTS
    + ["wipe:shard", "wipe:log"],
}
PROFILES["clocks_s3"] = PROFILES["clocks"] | {"uses_s3": True}
# Shards flush, merge and upload layers that they cannot publish.
PROFILES["long_outages"] = DEFAULT_PROFILE | {
    "databases": [],
    "shard_image_mib": 200,
    "log_image_mib": 2000,
    "controller_options": FAST_OPTIONS,
    "shard_options": ["--memory-mib=192", "--compaction-fanout=2"],
    "fault_seconds": [2, 10, 25],
    "burst_seconds": 40,
    "faults": ["kill_etcd:controls", "isolate:store", "kill:store"] * 2
    + ["kill:shard", "terminate:shard", "power_loss:shard", "partition:shard", "fill:shard"],
    "families": [
        make_family(
            "a",
            log_mb_per_s=4,
            max_block_count=600,
            record_counts=[10, 60],
            database_count=2,
            branch_seconds=20,
            wide_reader_count=1,
            read_interval_seconds=0.06,
        )
    ],
}
# Reads of long chains wait for the object store, and are hedged.
PROFILES["slow_store"] = PROFILES["long_chains"] | {
    "uses_s3": True,
    "concurrent_fault_count": 3,
    "controller_options": FAST_OPTIONS,
    "faults": ["slow_link:store", "packet_loss:store", "pause:store", "wipe:shards"] * 2
    + ["kill:shard", "terminate:shard"],
}
# A database is replaced when it has all of the WAL, so the offered load exceeds min_load.
PROFILES["loaded"] = DEFAULT_PROFILE | {
    "min_load": {"log_mb_per_s": 60, "reads_per_s": 10000},
    "checks_planted_events": True,
    "tmpfs_gib": 40,
    "log_image_mib": 6000,
    "shard_image_mib": 6000,
    "log_options": ["--memory-mib=2048"],
    "shard_options": ["--memory-mib=4096", "--workers=4"],
    "shard_worker_count": 4,
    "warm_up_seconds": 0,
    "quiet_seconds": 12,
    "databases": [
        make_database("kept", log_mb_per_s=0.4, retention_seconds=3600, operation_seconds=6),
        *(
            make_database(
                f"load{letter}",
                shard_count=2,
                stripe_size=stripe_size,
                retention_seconds=5,
                log_mb_per_s=LOAD_FACTOR * log_mb_per_s,
                reads_per_s=LOAD_FACTOR * 4000,
                chunks_per_append=[1, 3, 6],
                operation_seconds=6,
                branch_seconds=branch_seconds,
                read_interval_factor=3 / LOAD_FACTOR,
            )
            for letter, stripe_size, log_mb_per_s, branch_seconds in (
                ("a", 2048, 30, 1e9),
                ("b", 256, 24, 20),
                ("c", 2048, 19, 1e9),
                ("d", 2048, 15, 1e9),
                ("e", 16, 12, 30),
                ("f", 256, 10, 40),
            )
        ),
    ],
    "families": [make_family("a", log_mb_per_s=0.3, database_count=2, read_interval_seconds=0.05)],
    "phases": [
        {
            "name": "single",
            "share": 0.25,
            "warm_up_seconds": 10,
            "faults": PROCESS_FAULTS,
            "concurrent_fault_count": 1,
            "burst_seconds": 0.1,
            "fault_seconds": [1, 4],
            "quiet_seconds": 10,
        },
        {"name": "overlap", "share": 0.4, "fault_seconds": [0, 0.5, 1.5, 3, 6]},
        {
            "name": "bit_rot",
            "share": 0.15,
            "faults": ["corrupt_retained:store", "corrupt:shards", "wipe:shards"],
            "concurrent_fault_count": 1,
            "fault_seconds": [0],
        },
        {
            "name": "metadata",
            "share": 0.2,
            "faults": ["etcd_loss:all"],
            "concurrent_fault_count": 1,
            "burst_seconds": 1,
            "fault_seconds": [0, 1],
            "quiet_seconds": 25,
        },
        {  # One fault, which the final scrub repairs.
            "name": "journal_bit_rot",
            "share": 0.001,
            "faults": ["corrupt:log"],
            "concurrent_fault_count": 1,
            "waits_for_repair": False,
        },
    ],
}
PROFILES["loaded_upgrade"] = PROFILES["loaded"] | {
    "initial_program": PROFILES["upgrade"]["initial_program"],
    "phases": [
        {"name": "upgrade", "share": 0, "has_upgrade": True, "faults": []},
        *PROFILES["loaded"]["phases"],
    ],
}
