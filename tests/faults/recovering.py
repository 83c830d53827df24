"""Steps that the tests of `metadata recover` share."""

import base64
import contextlib
import json
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from pagestore import Client, Credentials, PageKey

from tests.support.cluster import Cluster, wait_until
from tests.support.wal_generator import WalGenerator, count_wrong_pages

SMALL_CLUSTER = ("--controllers=1", "--shard-servers=2", "--workers=1")


def open_client(cluster: Cluster) -> Client:
    nodes = cluster.list_nodes("controller") + cluster.list_nodes("shard-server")
    directory = cluster.directory / "credentials"
    credentials = Credentials.load_directory(directory) if directory.exists() else None
    return Client([node.address for node in nodes], credentials, 60)


def append_pages(cluster: Cluster, name: str, wal: WalGenerator, chunk_count: int = 1) -> None:
    """Appends chunk_count times 512 KiB."""
    with open_client(cluster) as client:
        writer = client.open_database(name).open_writer()
        for _ in range(chunk_count):
            writer.append(wal.make_chunk(page_count=64))


def create_loaded_database(cluster: Cluster, name: str, *options: str) -> WalGenerator:
    wal = WalGenerator(cluster.run_json("database", "create", name, "--shards=1", *options)["id"])
    append_pages(cluster, name, wal)
    return wal


def assert_pages_match(cluster: Cluster, name: str, wal: WalGenerator) -> None:
    with open_client(cluster) as client:
        assert count_wrong_pages(client.open_database(name), wal.pages, wal.end_lsn) == 0


def flip_last_bit(path: Path) -> None:
    content = bytearray(path.read_bytes())
    content[-1] ^= 1
    path.write_bytes(content)


def list_backups(cluster: Cluster, prefix: str) -> list[Path]:
    return sorted(cluster.directory.glob(f"objects/metadata/{prefix}/0*"))


@contextlib.contextmanager
def keep_database_backup(cluster: Cluster) -> Iterator[None]:
    """Kills all nodes at the end, and discards the later backups of the first database."""
    path = list_backups(cluster, "databases/1")[-1]
    content = path.read_bytes()
    yield
    cluster.kill_all_nodes()
    for later_path in list_backups(cluster, "databases/1"):
        later_path.unlink()
    path.write_bytes(content)


def encode_key(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


def call_etcd(cluster: Cluster, method: str, requests: list[dict[str, str]]) -> Any:
    """Sends requests to the etcd of a plaintext cluster, and returns the last response."""
    url = f"http://{cluster.get_node('etcd-1').address}/v3/kv/{method}"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    for request in requests:
        with opener.open(url, json.dumps(request).encode(), timeout=60) as response:
            content = json.load(response)
    return content


def read_command_lines(cluster: Cluster) -> dict[str, list[str]]:
    return {
        node.name: Path(f"/proc/{node.pid}/cmdline").read_text().split("\0")[:-1]
        for node in cluster.list_nodes()
        if node.role != "etcd" and node.pid
    }


@contextlib.contextmanager
def run_process(command_line: list[str]) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command_line) as process:
        try:
            yield process
        finally:
            process.kill()


def make_recovery_arguments(cluster: Cluster, etcd_address: str = "") -> list[str]:
    address = etcd_address or cluster.get_node("etcd-1").address
    return [
        "metadata",
        "recover",
        f"--etcd={address}",
        f"--object-store={cluster.directory}/objects",
    ]


def recover_without_controller(
    cluster: Cluster, command_lines: dict[str, list[str]], *options: str
) -> Any:
    """Recovers a stopped plaintext cluster, and runs only etcd and the log servers meanwhile."""
    cluster.start_node("etcd-1")
    arguments = [*make_recovery_arguments(cluster), *options]
    cluster.run(*arguments, "--timeout=0", check=False)
    with contextlib.ExitStack() as stack:
        for node in cluster.list_nodes("log-server"):
            stack.enter_context(run_process(command_lines[node.name]))
        return cluster.run_json(*arguments, "--timeout=60")


def read_etcd_entries(cluster: Cluster) -> Any:
    key_range = {"key": encode_key("pagestore/"), "range_end": encode_key("pagestore0")}
    return call_etcd(cluster, "range", [key_range]).get("kvs", [])


def get_archive_lsn(cluster: Cluster, name: str) -> int:
    pattern = f"objects/databases/{cluster.show_database(name)['id']}/log/*/0{'?' * 49}"
    return max((int(path.name[-16:], 16) for path in cluster.directory.glob(pattern)), default=0)


def create_archived_database(cluster: Cluster, name: str) -> tuple[dict[PageKey, bytes], int]:
    """Returns the pages at an archived LSN, and that LSN."""
    wal = create_loaded_database(cluster, name)
    pages, lsn = dict(wal.pages), wal.end_lsn
    append_pages(cluster, name, wal, chunk_count=40)
    wait_until(lambda: get_archive_lsn(cluster, name) >= lsn, f"lsn={lsn} is archived")
    return pages, lsn


def erase_all_disks(cluster: Cluster) -> None:
    cluster.kill_all_nodes()
    for node in cluster.list_nodes():
        cluster.erase_disk(node.name)


def recover_from_archive(cluster: Cluster, expected_status: int = 0) -> dict[str, Any]:
    """Erases all disks first. Returns the report's databases by name."""
    erase_all_disks(cluster)
    result = cluster.run("--json", "metadata", "recover", "--from-archive", check=False)
    assert result.returncode == expected_status, (result.stdout + result.stderr).decode()
    return {entry["name"]: entry for entry in json.loads(result.stdout)["databases"]}
