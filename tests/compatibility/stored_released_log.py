"""Writes the stored cluster of release 0.1.0 again, after retention has released its first WAL.

Usage: python3 -m tests.compatibility.stored_released_log PROGRAM_OF_0.2.1 OUTPUT_FILE.tar.zst
"""

import json
import subprocess
import sys
from pathlib import Path

from tests.compatibility.stored_cluster import DATABASE_NAME, copy_killed_cluster, write_archive
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import create_scratch_directory

INPUT_FILE = Path(__file__).parent / "fixtures/0.1.0.tar.zst"


def write_stored_cluster(program: Path, output_file: Path) -> None:
    with create_scratch_directory() as directory:
        subprocess.run(["tar", "--extract", f"--file={INPUT_FILE}"], cwd=directory, check=True)
        layout_path = (directory / "cluster").rename(directory / "original") / "cluster.json"
        layout = json.loads(layout_path.read_text())
        layout["arguments_by_role"]["controller"] = ["--collection-interval=1"]
        layout_path.write_text(json.dumps(layout))
        with Cluster(layout_path.parent) as cluster:
            cluster.program = program
            cluster.start()
            archive_object = min(cluster.directory.glob("objects/databases/*/log/*/*"))
            cluster.run("database", "set-retention", DATABASE_NAME, "--retention=0")
            wait_until(lambda: not archive_object.exists(), "the first WAL is released", 180)
            cluster.run("database", "set-retention", DATABASE_NAME, "--retention=86400")
            copy_killed_cluster(cluster, directory / "cluster")
        write_archive(output_file, directory, "cluster", "wal", "expected.json")


if __name__ == "__main__":
    write_stored_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve())
