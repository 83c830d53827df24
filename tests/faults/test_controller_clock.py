"""A controller whose wall clock is wrong for a short time."""

import subprocess

from pagestore import format_lsn, parse_lsn

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database, make_recovery_arguments
from tests.support.cluster import wait_until
from tests.support.wal_generator import WalGenerator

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
"""


def build_clock_library(directory, offset_seconds):
    """Returns the file whose existence enables the offset, and the library."""
    offset_path, library_path = directory / "has-offset", directory / "clock_offset.so"
    definitions = [f'-DOFFSET_FILE="{offset_path}"', f"-DOFFSET_SECONDS={offset_seconds}"]
    command = ["cc", "-shared", "-fPIC", *definitions, "-xc", "-", "-o", library_path]
    subprocess.run(command, input=CLOCK_OFFSET_SOURCE, text=True, check=True)
    return offset_path, library_path


def test_recovery_on_a_clock_that_is_behind_keeps_short_leases(start_cluster, tmp_path):
    offset_path, library_path = build_clock_library(tmp_path, -7200)
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db", "--retention=0")
    cluster.run("database", "lease", "db", f"--lsn={format_lsn(wal.end_lsn)}", "--duration=3600")
    cluster.kill_all_nodes()
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    cluster.run(*make_recovery_arguments(cluster), "--timeout=0", check=False)
    offset_path.touch()
    environment = cluster.environment
    cluster.environment = environment | {"LD_PRELOAD": str(library_path)}
    recovery = cluster.start_command(*make_recovery_arguments(cluster))
    cluster.environment = environment
    cluster.start()
    assert recovery.wait(60) == 0

    def list_holders():
        return [
            lease["holder"] for lease in cluster.run_json("database", "retention", "db")["leases"]
        ]

    wait_until(lambda: "recovery" in list_holders(), "the lease of the recovery is in effect")


def test_retention_continues_after_the_clock_was_ahead(start_cluster, create_client, tmp_path):
    offset_path, library_path = build_clock_library(tmp_path, 365 * 86400)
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
