import itertools
from contextlib import ExitStack

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.oracle.sources import Sources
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
def promote_standby(scratch_directory):
    """Returns a function that replaces a primary by a standby with other settings.

    It returns the promoted server, and the recording that continues on the new timeline.
    """
    indexes = itertools.count()
    with ExitStack() as stack:

        def promote(primary, recording, settings):
            primary.mark_lsn()
            primary.crash()
            directory = scratch_directory / f"standby_{next(indexes)}"
            standby = postgres.PostgresServer.copy_from(recording.backup_directory, directory)
            standby.prepare_promotion(primary.wal_directory)
            standby.add_settings(settings)
            stack.enter_context(standby).start()
            return standby, Recording(recording.backup_directory, standby.wal_directory)

        yield promote


@pytest.fixture
def cluster(cluster):
    """Fails a test in which stock WAL has raised a false alarm."""
    yield cluster
    assert cluster.sum_metric("pagestore_replay_verification_failures_total") == 0
    assert cluster.sum_metric("pagestore_audit_findings_total") == 0


@pytest.fixture
def sources(cluster, scratch_directory):
    with ExitStack() as stack:
        yield Sources(cluster, scratch_directory, stack)


@pytest.fixture
def create_database(cluster):
    indexes = itertools.count()

    def create(recording, shard_count, stripe_size, keeps_history=True, name=None):
        database = OracleDatabase(cluster, name or f"oracle_{next(indexes)}", recording)
        database.create(shard_count, stripe_size, keeps_history)
        return database

    return create
