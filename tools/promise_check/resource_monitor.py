"""Samples the memory and disk use of the servers, and records what remains after all databases are
deleted.
"""

import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING

from tools.promise_check.common import JsonObject
from tools.promise_check.schedules import LOG_HOSTS, SHARD_HOSTS

if TYPE_CHECKING:
    from tools.promise_check.run_local import LocalCluster


def measure_mib(directory: Path) -> int:
    return int(
        (
            subprocess.run(["du", "-sm", directory], capture_output=True, text=True).stdout or "0"
        ).split()[0]
    )


def sample_resources(cluster: "LocalCluster") -> JsonObject:
    sample: JsonObject = {
        "time": time.time(),
        "store_mib": measure_mib(cluster.disk_directory / "store"),
    }
    for host in LOG_HOSTS + SHARD_HOSTS:
        try:
            process_directory = Path(
                "/proc", (cluster.run_directory / f"logs/{host}.pid").read_text().strip()
            )
            status = os.statvfs(cluster.get_mount_point(host))
            sample[host] = {
                "resident_mib": int((process_directory / "statm").read_text().split()[1]) // 256,
                "descriptor_count": len(os.listdir(process_directory / "fd")),
                "disk_mib": (status.f_blocks - status.f_bfree) * status.f_frsize >> 20,
            }
        except (OSError, RuntimeError):  # The server is stopped.
            continue
    return sample


def record_resources(cluster: "LocalCluster") -> None:
    while True:
        with open(cluster.run_directory / "record/resources.jsonl", "a") as file:
            file.write(json.dumps(sample_resources(cluster)) + "\n")
        time.sleep(1)


def record_final_state(cluster: "LocalCluster") -> None:
    """Runs `scrub` and `audit`, deletes every database, and lists the objects that remain after
    `erasure_wait_seconds`, if the profile sets it.
    """

    def run_cli(*arguments: str) -> JsonObject:
        result = subprocess.run(
            ["timeout", "60", *cluster.build_cli_command(*arguments)],
            capture_output=True,
            text=True,
        )
        return {
            "arguments": arguments,
            "status": result.returncode,
            "output": " ".join(result.stdout.split())[-1500:],
        }

    def list_objects() -> list[str]:
        directory = Path(
            cluster.config["store_directory"] or cluster.disk_directory / "store/store/pages"
        )
        return [
            f"{parent}/{name}"
            for parent, _, names in os.walk(directory / "databases")
            for name in names
        ]

    listing = subprocess.run(
        cluster.build_cli_command("database", "list"), capture_output=True, text=True
    )
    names = [database["name"] for database in json.loads(listing.stdout)["databases"]]
    commands = [run_cli("scrub", "--rate-mib", "500")]
    with ThreadPoolExecutor(4) as executor:
        commands += executor.map(lambda name: run_cli("audit", name, "--window-kib", "4096"), names)
    commands += [run_cli("database", "delete", name, "--force") for name in names]
    deadline = time.monotonic() + cluster.config.get("erasure_wait_seconds", 0)
    while list_objects() and time.monotonic() < deadline:
        time.sleep(1)
    state = {
        "commands": commands,
        "database_names": names,
        "remaining_objects": list_objects() if cluster.config.get("erasure_wait_seconds") else [],
        "resources": sample_resources(cluster),
    }
    (cluster.run_directory / "record/final_state.json").write_text(json.dumps(state))
