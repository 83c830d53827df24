"""Fixtures that start clusters of real processes."""

import contextlib

import pytest

from tests.support.cluster import Cluster


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Returns a function that starts a cluster with the given options of `cluster up`."""
    with contextlib.ExitStack() as stack:

        def start(*options, has_hooks=False):
            directory = tmp_path_factory.mktemp("cluster")
            cluster = stack.enter_context(Cluster(directory, has_hooks))
            cluster.start(*options)
            return cluster

        yield start


@pytest.fixture
def cluster(start_cluster):
    """A cluster that has the same size on every machine."""
    return start_cluster("--controllers=2", "--shard-servers=3", "--workers=2", "--memory-mib=1024")


def pytest_terminal_summary(terminalreporter):
    """Prints what tests have passed to record_property("summary", text), also from workers."""
    for outcome in ("passed", "failed"):
        for report in terminalreporter.getreports(outcome):
            if summary := dict(report.user_properties).get("summary"):
                terminalreporter.section(report.head_line)
                terminalreporter.line(summary)
