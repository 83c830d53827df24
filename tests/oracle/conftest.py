import itertools
from contextlib import ExitStack

import pytest

from tests.oracle.database import OracleDatabase
from tests.support import postgres


@pytest.fixture
def scratch_directory():
    with postgres.create_scratch_directory() as directory:
        yield directory


@pytest.fixture
def start_server(scratch_directory):
    indexes = itertools.count()
    with ExitStack() as stack:

        def start(settings=None, initdb_options=()):
            directory = scratch_directory / f"server_{next(indexes)}"
            server = postgres.PostgresServer.initialize(directory, settings or {}, initdb_options)
            stack.enter_context(server).start()
            return server

        yield start


@pytest.fixture
def cluster(cluster):
    """Fails a test in which stock WAL has raised a false alarm."""
    yield cluster
    assert cluster.sum_metric("pagestore_replay_verification_failures_total") == 0
    assert cluster.sum_metric("pagestore_audit_findings_total") == 0


@pytest.fixture
def create_database(cluster):
    indexes = itertools.count()

    def create(recording, shard_count, stripe_size, keeps_history=True, name=None):
        database = OracleDatabase(cluster, name or f"oracle_{next(indexes)}", recording)
        database.create(shard_count, stripe_size, keeps_history)
        return database

    return create
