"""Fixtures that start clusters of real processes, and load them with generated WAL."""

import contextlib
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from pagestore import Client, Credentials

from tests.support import postgres
from tests.support.cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY, Cluster
from tests.support.disks import Disks
from tests.support.events import recorded_events
from tests.support.network import enter_network_namespace


@pytest.fixture(autouse=True)
def check_events(request):
    """Fails a test whose programs log an event that no mark `expects_events` names.

    The tests of two directories damage data in most cases, and judge the outcome themselves.
    """
    recorded_events.clear()
    yield
    if request.path.parent.name not in ("faults", "compatibility"):
        marks = request.node.iter_markers("expects_events")
        names = recorded_events.keys() - {name for mark in marks for name in mark.args}
        assert not names, f"unexpected events: {[recorded_events[name] for name in names]}"


@pytest.fixture(autouse=True)
def put_postgres_on_path(monkeypatch):
    """Makes `--initdb` use the version of the tests' own servers."""
    monkeypatch.setenv("PATH", str(postgres.BIN_DIRECTORY), prepend=os.pathsep)


@pytest.fixture
def network():
    """Runs the test in a new network namespace. List it before fixtures that start servers."""
    with enter_network_namespace() as namespace:
        yield namespace


@pytest.fixture
def disks():
    """Mounts file systems. List it before the fixtures of the servers that use them."""
    with tempfile.TemporaryDirectory() as directory, contextlib.ExitStack() as stack:
        Path(directory).chmod(0o755)
        yield Disks(Path(directory), stack)


@pytest.fixture
def create_client():
    """Returns a function that makes a Python client of a cluster, with the scope cluster-admin."""
    with contextlib.ExitStack() as stack:

        def create(cluster, retry_seconds=30):
            credentials = Credentials.load_directory(cluster.directory / "credentials")
            addresses = cluster.list_seed_addresses()
            return stack.enter_context(Client(addresses, credentials, retry_seconds))

        yield create


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Returns a function that starts a cluster with the given options of `cluster up`."""
    with contextlib.ExitStack() as stack:

        def start(*options, has_hooks=False):
            directory = tmp_path_factory.mktemp("cluster")
            forces_summaries = "PAGESTORE_FORCE_SUMMARIES" in os.environ
            cluster = stack.enter_context(Cluster(directory, has_hooks or forces_summaries))
            if forces_summaries:
                cluster.activate_hook("force.storage.summaries")
            cluster.start(*options)
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster):
    """A cluster that has the same size on every machine."""
    return start_cluster("--controllers=2", "--shard-servers=3", "--workers=2", "--memory-mib=1024")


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


def pytest_terminal_summary(terminalreporter):
    """Prints what tests have passed to record_property("summary", text), also from workers."""
    for outcome in ("passed", "failed"):
        for report in terminalreporter.getreports(outcome):
            if summary := dict(report.user_properties).get("summary"):
                terminalreporter.section(report.head_line)
                terminalreporter.line(summary)
