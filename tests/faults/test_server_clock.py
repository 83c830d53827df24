"""A clock error of one server must not fail the calls of a client whose token is valid."""

import subprocess
import time

import pytest
from pagestore import Client, Credentials, PagestoreError

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import count_wrong_pages

OFFSET_SECONDS = 100 * 86400  # A token is valid for 90 days.
CLOCK_OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int has_offset = clock_id == CLOCK_REALTIME && access(OFFSET_FILE, F_OK) == 0;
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


@open_bug("bug-server-clock-refuses-tokens", is_race=True)
@pytest.mark.parametrize("name", ["shard-1", "log-1"])
def test_client_passes_a_server_whose_clock_is_ahead(start_cluster, tmp_path, name):
    offset_path, library_path = tmp_path / "has-offset", tmp_path / "clock_offset.so"
    definitions = [f'-DOFFSET_FILE="{offset_path}"', f"-DOFFSET_SECONDS={OFFSET_SECONDS}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path]
    subprocess.run(command, input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    cluster.kill_node(name)
    environment = cluster.environment
    cluster.environment = environment | {"LD_PRELOAD": str(library_path)}
    cluster.start()
    cluster.environment = environment
    cluster.run("node", "wait", name)
    # Each log server leads one database, and each shard server has at least one shard.
    generators = {f"db{index}": create_loaded_database(cluster, f"db{index}") for index in range(3)}
    token_path = tmp_path / "token"
    cluster.run("token", "create", "--scope=cluster-admin", f"--output-file={token_path}")
    credentials = Credentials.load_files(cluster.directory / "credentials/ca.crt", token_path)

    offset_path.touch()
    time.sleep(5)  # Longer than a failover takes.
    with Client(cluster.list_seed_addresses(), credentials, 10) as client:
        for database_name, wal in generators.items():
            try:
                database = client.open_database(database_name)
                database.open_writer().append(wal.make_chunk())
                assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
            except PagestoreError as error:
                check_promise(False, f"database={database_name}: {error}")
