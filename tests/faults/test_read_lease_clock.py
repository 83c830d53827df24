"""A read lease ends although the monotonic clock of its holder stands still."""

import subprocess
import time

from pagestore import PagestoreError

from tests.faults.recovering import create_loaded_database
from tests.faults.test_server_clock import build_clock_environment, restart_nodes
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

LEASE_EXPIRY_WAIT_SECONDS = 11.25
# While SLOW_FILE exists, only 1% of the time passes on the clocks that count from the boot.
SLOW_CLOCK_SOURCE = """
#include <stdatomic.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static atomic_llong start_times[CLOCK_BOOTTIME + 1];
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if ((clock_id != CLOCK_MONOTONIC && clock_id != CLOCK_BOOTTIME) || access(SLOW_FILE, F_OK) != 0)
    return result;
  long long time = value->tv_sec * 1000000000LL + value->tv_nsec, start_time = 0;
  if (atomic_compare_exchange_strong(&start_times[clock_id], &start_time, time)) return result;
  time = start_time + (time - start_time) / 100;
  *value = (struct timespec){time / 1000000000, time % 1000000000};
  return result;
}
"""


def start_lease_holder(start_cluster, create_client, variables):
    """Returns the cluster, and a function that returns True if shard-1 serves a page."""
    cluster = start_cluster("--controllers=1", "--shard-servers=1", "--workers=1")
    restart_nodes(cluster, ["shard-1"], variables)
    wal = create_loaded_database(cluster, "db")
    key = next(iter(wal.pages))
    create_client(cluster).open_database("db").get_page(key, wal.end_lsn)
    database = create_client(cluster, retry_seconds=3).open_database("db")

    def is_served():
        try:
            return database.get_page(key, wal.end_lsn).content == wal.pages[key]
        except PagestoreError:
            return False

    return cluster, is_served


def test_suspension_ends_a_lease(start_cluster, create_client, tmp_path):
    offset_path = tmp_path / "has-offset"
    variables = build_clock_environment(offset_path, 60, "CLOCK_BOOTTIME")
    cluster, is_served = start_lease_holder(start_cluster, create_client, variables)
    cluster.kill_node("log-1", "log-2", "log-3")
    offset_path.touch()  # A suspension advances CLOCK_BOOTTIME, and not CLOCK_MONOTONIC.
    assert not is_served()
    cluster.start()
    wait_until(is_served, "the lease is renewed")


@open_bug("bug-read-lease-outlasts-suspension")
def test_lease_ends_on_a_slow_clock(start_cluster, create_client, tmp_path):
    slow_path, library_path = tmp_path / "is-slow", tmp_path / "slow_clock.so"
    command = ["cc", "-shared", "-fPIC", f'-DSLOW_FILE="{slow_path}"', "-xc", "-", "-o"]
    subprocess.run([*command, library_path], input=SLOW_CLOCK_SOURCE, text=True, check=True)
    variables = {"LD_PRELOAD": str(library_path)}
    cluster, is_served = start_lease_holder(start_cluster, create_client, variables)
    slow_path.touch()
    cluster.kill_node("log-1", "log-2", "log-3")
    time.sleep(LEASE_EXPIRY_WAIT_SECONDS)
    has_served = any(is_served() for _ in range(5))  # One read can time out on a loaded machine.
    check_promise(not has_served, "the page is served after the lease has ended on other clocks")
