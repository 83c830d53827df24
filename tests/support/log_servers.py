"""Steps that the fault tests of log servers share."""

import shutil
import subprocess
from pathlib import Path

from tests.support.cluster import Cluster

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=1", "--workers=1")


def wait_for_log_servers(cluster: Cluster) -> None:
    for node in cluster.list_nodes("log-server"):
        cluster.run("node", "wait", node.name)


def move_data_directory(cluster: Cluster, name: str, mount_point: Path) -> None:
    cluster.kill_node(name)
    directory = Path(cluster.get_node(name).data_directory)
    # Unlike shutil.move, cp sets no times or modes, which the FUSE file system does not support.
    subprocess.run(["cp", "--recursive", directory, mount_point / "data"], check=True)
    shutil.rmtree(directory)
    directory.symlink_to(mount_point / "data")
    cluster.start_node(name)


def block_archive_uploads(cluster: Cluster) -> Path:
    """Creates and returns a file at the path of the archive directory of database_id=1."""
    path = cluster.directory / "objects/databases/1/log"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    return path
