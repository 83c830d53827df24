"""Generated WAL for the tests of the command line."""

import subprocess

import pytest

from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY


@pytest.fixture(scope="session")
def wal_directory(tmp_path_factory):
    """A few megabytes of segment files, which an empty database accepts."""
    directory = tmp_path_factory.mktemp("wal")
    workload = REPOSITORY_DIRECTORY / "bench/workloads/main.toml"
    command = [BUILD_DIRECTORY / "pagestore", "bench", f"--workload={workload}", "--scale=0.001"]
    subprocess.run([*command, "--duration=10", f"--write-wal={directory}"], check=True)
    return directory


@pytest.fixture
def load_database(wal_directory):
    """Returns a function that creates the database "db" and returns its commit LSN."""

    def load(cluster, *options):
        cluster.run("database", "create", "db", "--shards=2", "--stripe-size=4", *options)
        cluster.run("wal", "append", "db", f"--wal-directory={wal_directory}")
        return cluster.show_database("db")["commit_lsn"]

    return load
