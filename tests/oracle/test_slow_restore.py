"""`restore` over a slow link that loses nothing."""

import signal

import pytest

from tests.oracle.recording import Recording
from tests.support import postgres
from tests.support.client_network import ClientNetwork
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=512")


def test_restore_finishes_at_8_megabits(cluster, start_server, create_database, scratch_directory):
    server = start_server()
    server.run_pgbench("--initialize", "--scale=4")
    database = create_database(Recording.start(server), 4, 32)
    database.append()
    options = [
        f"--lsn={format_lsn(database.get_commit_lsn())}",
        f"--output-directory={scratch_directory / 'restored'}",
    ]
    with ClientNetwork(cluster) as client_network:
        client_network.download_bytes_per_second = 1_000_000
        client_network.call_function(cluster.run, "restore", database.name, *options)


def test_interrupted_restore_does_not_start(
    cluster, start_server, create_database, scratch_directory
):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=2, stripe_size=8)
    output_directory = scratch_directory / "restored"
    server.run_sql("CREATE TABLE large AS SELECT repeat('x', 1000) FROM generate_series(1, 50000)")
    lsn = server.mark_lsn()
    database.append()
    options = [f"--lsn={format_lsn(lsn)}", f"--output-directory={output_directory}"]
    with ClientNetwork(cluster) as client_network:
        client_network.download_bytes_per_second = 1_000_000  # The table takes 50 s.
        arguments = ("restore", database.name, *options)
        process = client_network.call_function(cluster.start_command, *arguments)
        wait_until((output_directory / "pg_xact").exists, "the restore writes its first files")
        process.kill()
        assert process.wait() == -signal.SIGKILL

    postgres.grant_to_server_user(output_directory)
    with (
        PostgresServer(output_directory) as restored,
        pytest.raises(RuntimeError, match="could not find the database system"),
    ):
        restored.start()
