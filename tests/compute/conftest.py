import itertools
from contextlib import ExitStack

import pytest

from tests.mount.conftest import require_fuse
from tests.oracle.conftest import cluster, promote_standby, scratch_directory, start_server
from tests.support.compute import Compute

__all__ = ["cluster", "promote_standby", "require_fuse", "scratch_directory", "start_server"]


@pytest.fixture
def create_database(cluster):
    """Returns a function that creates the database "db" with the given options of initdb."""

    def create(*initdb_options, options=()):
        arguments = ["db", "--shards=2", "--stripe-size=8", "--initdb", *options]
        cluster.run("database", "create", *arguments, "--", "--auth=trust", *initdb_options)

    return create


@pytest.fixture
def start_compute(cluster, scratch_directory):
    """Returns a function that starts a compute of "db" in a new directory."""
    indexes = itertools.count()
    with ExitStack() as stack:

        def start(*options, cache_mib=64, group_id=None, **settings):
            directory = scratch_directory / f"compute_{next(indexes)}"
            compute = stack.enter_context(Compute(cluster, "db", directory))
            compute.start(*options, cache_mib=cache_mib, settings=settings, group_id=group_id)
            return compute

        yield start
