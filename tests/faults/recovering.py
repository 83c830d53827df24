"""Steps that the tests of `metadata recover` share."""

import base64
import contextlib
import json
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from pagestore import Client, Credentials

from tests.support.cluster import Cluster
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
