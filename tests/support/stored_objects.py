"""The objects of a local cluster's directory store, and their damage and repair."""

import json
from pathlib import Path
from typing import Any

from tests.support.cluster import Cluster, wait_until


def list_objects(cluster: Cluster, extension: str) -> set[Path]:
    return set(cluster.directory.glob(f"objects/databases/*/shards/*.{extension}"))


def wait_for_log_removal(cluster: Cluster, first_index: int) -> None:
    """Waits until no archive object of the only database ends below first_index."""

    def is_removed() -> bool:
        paths = cluster.directory.glob(f"objects/databases/*/log/*/{'?' * 16}-{'?' * 33}")
        return all(int(path.name.split("-")[1], 16) >= first_index for path in paths)

    wait_until(is_removed, f"the archive has no object below first_index={first_index}")


def parse_object_id(path: Path) -> tuple[int, ...]:
    """Returns the shard ID, the writer term and the sequence number."""
    return tuple(map(int, path.name.partition(".")[0].split("-")))


def flip_bit(path: Path, offset: int) -> None:
    with path.open("r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def run_scrub(cluster: Cluster) -> Any:
    """Returns the report, also if it has an unrepaired finding."""
    return json.loads(cluster.run("--json", "scrub", "--rate-mib=4000", check=False).stdout)
