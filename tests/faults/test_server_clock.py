"""A clock error of one server must not fail the calls of a client whose token is valid."""

import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest
from pagestore import Client, Credentials, ErrorCode, PagestoreError

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.cluster import wait_until
from tests.support.wal_generator import count_wrong_pages

OFFSET_SECONDS = 100 * 86400  # A token is valid for 90 days.
CLOCK_OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int has_offset = clock_id == OFFSET_CLOCK && access(OFFSET_FILE, F_OK) == 0;
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (has_offset) value->tv_sec += OFFSET_SECONDS;
  return result;
}
time_t time(time_t* output) {
  struct timespec value;
  clock_gettime(CLOCK_REALTIME, &value);
  if (output) *output = value.tv_sec;
  return value.tv_sec;
}
"""


def build_clock_environment(offset_path, offset_seconds, clock_name="CLOCK_REALTIME"):
    """Returns variables that add offset_seconds to a program's time while offset_path exists."""
    library_path = offset_path.with_suffix(".so")
    definitions = [f'-DOFFSET_FILE="{offset_path}"', f"-DOFFSET_SECONDS={offset_seconds}"]
    definitions.append(f"-DOFFSET_CLOCK={clock_name}")
    command = ["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path]
    subprocess.run(command, input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    return {"LD_PRELOAD": str(library_path)}


def restart_nodes(cluster, names, variables):
    for name in names:
        cluster.kill_node(name)
    with mock.patch.dict(cluster.environment, variables):
        cluster.start()


def create_credentials(cluster, token_path):
    cluster.run("token", "create", "--scope=cluster-admin", f"--output-file={token_path}")
    return Credentials.load_files(cluster.directory / "credentials/ca.crt", token_path)


@pytest.mark.parametrize(
    ("name", "starts_with_offset"), [("shard-1", False), ("log-1", False), ("shard-1", True)]
)
def test_client_passes_a_server_whose_clock_is_ahead(
    start_cluster, tmp_path, name, starts_with_offset
):
    offset_path = tmp_path / "has-offset"
    if starts_with_offset:
        offset_path.touch()
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    restart_nodes(cluster, [name], build_clock_environment(offset_path, OFFSET_SECONDS))
    cluster.run("node", "wait", name)
    # Each log server leads one database, and each shard server has at least one shard.
    generators = {f"db{index}": create_loaded_database(cluster, f"db{index}") for index in range(3)}
    credentials = create_credentials(cluster, tmp_path / "token")

    offset_path.touch()
    for delay_seconds in (0, 5):  # 5 s is longer than a failover takes.
        time.sleep(delay_seconds)
        with Client(cluster.list_seed_addresses(), credentials, 10) as client:
            for database_name, wal in generators.items():
                database = client.open_database(database_name)
                database.open_writer().append(wal.make_chunk())
                assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0


def test_wrong_time_of_the_majority_is_a_transient_error(start_cluster, tmp_path):
    offset_path, token_path = tmp_path / "has-offset", tmp_path / "token"
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    roles = ("controller", "log-server", "shard-server")
    names = [node.name for role in roles for node in cluster.list_nodes(role)]
    offset_path.touch()
    restart_nodes(cluster, names, build_clock_environment(offset_path, OFFSET_SECONDS))
    cluster.run("database", "create", "db", "--shards=1")
    credentials = create_credentials(cluster, token_path)

    client = Client(cluster.list_seed_addresses(), credentials, 2)
    with client, pytest.raises(PagestoreError) as failure:
        client.open_database("db")
    assert failure.value.code in (ErrorCode.UNAVAILABLE, ErrorCode.TIMEOUT)

    def count_refusals():
        return cluster.sum_metric("pagestore_refused_connections_total")

    refusal_count = count_refusals()
    with ThreadPoolExecutor() as executor:
        listing = executor.submit(cluster.run, "database", "list", f"--token-file={token_path}")
        wait_until(lambda: count_refusals() > refusal_count, "a node has refused the command")
        offset_path.unlink()
        assert b"db" in listing.result().stdout
