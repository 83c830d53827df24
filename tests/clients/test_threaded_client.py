"""Threads that share a client. scripts/run-sanitizers.sh names a build with ThreadSanitizer."""

import os
import subprocess

from tests.support.cluster import BUILD_DIRECTORY
from tests.support.wal_generator import WalGenerator, make_key


def test_threads_read_until_their_client_stops(start_cluster, create_client):
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--memory-mib=512")
    cluster.run("database", "create", "db", "--shards=1")
    wal = WalGenerator()
    wal.append_page_image(make_key(0))
    lsn = create_client(cluster).open_database("db").open_writer().append(wal.take_chunk())
    program = os.environ.get("PAGESTORE_THREADED_CLIENT", BUILD_DIRECTORY / "threaded_client")
    credential_paths = [cluster.directory / "credentials" / name for name in ("ca.crt", "token")]
    command = [program, ",".join(cluster.list_seed_addresses()), *credential_paths, str(lsn)]
    result = subprocess.run(command, stdout=subprocess.PIPE, timeout=300, check=True)
    assert result.stdout == wal.pages[make_key(0)]
