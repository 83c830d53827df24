"""A controller whose wall clock is wrong for a short time."""

import subprocess

from pagestore import parse_lsn

from tests.faults.recovering import SMALL_CLUSTER
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator

CLOCK_OFFSET_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock_id, struct timespec* value) {
  const int has_offset = clock_id == CLOCK_REALTIME && access(OFFSET_FILE, F_OK) == 0;
  const int result = syscall(SYS_clock_gettime, clock_id, value);
  if (has_offset) value->tv_sec += 365 * 86400;
  return result;
}
"""


def test_retention_continues_after_the_clock_was_ahead(start_cluster, create_client, tmp_path):
    offset_path, library_path = tmp_path / "has-offset", tmp_path / "clock_offset.so"
    command = ["cc", "-shared", "-fPIC", f'-DOFFSET_FILE="{offset_path}"', "-xc", "-", "-o"]
    subprocess.run([*command, library_path], input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    cluster = start_cluster(*SMALL_CLUSTER)
    cluster.kill_node("controller-1")
    environment = cluster.environment
    cluster.environment = environment | {"LD_PRELOAD": str(library_path)}
    cluster.start()
    cluster.environment = environment
    cluster.run("database", "create", "db", "--shards=1", "--retention=3")
    writer, wal = create_client(cluster).open_database("db").open_writer(), WalGenerator()

    def wait_for_retention(lsn):
        def has_advanced():
            writer.append(wal.make_chunk())
            return parse_lsn(cluster.show_database("db")["retention_lsn"]) >= lsn

        wait_until(has_advanced, f"retention reaches lsn={lsn}")

    wait_for_retention(writer.append(wal.make_chunk()))
    offset_path.touch()
    wait_for_retention(writer.append(wal.make_chunk()))
    offset_path.unlink()
    wait_for_retention(writer.append(wal.make_chunk()))
