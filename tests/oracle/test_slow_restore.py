"""`restore` finishes over a slow link that loses nothing."""

import pytest

from tests.oracle.recording import Recording
from tests.support.client_network import ClientNetwork
from tests.support.postgres import format_lsn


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
