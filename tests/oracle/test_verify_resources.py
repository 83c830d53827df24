"""The log and the memory that `verify` and `audit` need."""

import signal
import subprocess
import sys
from contextlib import suppress
from pathlib import Path

import pytest

from tests.oracle.recording import Recording
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn

# Prints the peak KiB of a command. A child of pytest itself would start with the peak of pytest.
# The buffers of the command grow with the number of its cores.
PEAK_MEMORY_PROGRAM = """
import os, resource, subprocess, sys
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])
subprocess.run(sys.argv[1:], check=True, stdout=sys.stderr)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)
"""


def count_sockets(process):
    with suppress(OSError):
        targets = [str(path.readlink()) for path in Path(f"/proc/{process.pid}/fd").iterdir()]
        return sum(target.startswith("socket:") for target in targets)
    return 0


@pytest.mark.parametrize("command", ["verify", "audit"])
def test_command_succeeds_although_the_log_leaves_the_window(
    start_server, create_database, cluster, command
):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=4, stripe_size=8)
    for index in range(4):
        server.run_sql(f"CREATE TABLE orders_{index} AS SELECT generate_series(1, 50000)")
    server.mark_lsn()
    database.append()
    lsn = format_lsn(database.get_commit_lsn())
    options = [f"--lsn={lsn}", "--memory-mib=4"] if command == "verify" else ["--window-kib=64"]
    process = cluster.start_command(command, database.name, *options)
    # Its first connections are those to a controller and to log servers.
    wait_until(lambda: process.poll() is not None or count_sockets(process) >= 4, "it reads pages")
    process.send_signal(signal.SIGSTOP)
    database.run_command("database", "set-retention", "--retention=0")

    def is_log_released():
        retention_lsn = cluster.show_database(database.name)["retention_lsn"]
        return (
            retention_lsn == lsn and database.verify(database.get_commit_lsn())["base_lsn"] == lsn
        )

    with suppress(TimeoutError):  # The lease of `verify` prevents it.
        wait_until(is_log_released, "the start of the log is released", 8)
    process.send_signal(signal.SIGCONT)
    errors = process.communicate()[1]
    assert process.returncode == 0, errors


@pytest.mark.parametrize("strategy", ["WAL_LOG", "FILE_COPY"])
def test_verify_divides_copies_of_one_relation_into_passes(start_server, create_database, strategy):
    memory_mib = 48
    server = start_server()
    script = "CREATE TABLE orders WITH (fillfactor = 10) AS SELECT generate_series(1, 55000) id"
    server.run_sql(script, "template1")  # 20 MB
    database = create_database(Recording.start(server), shard_count=2, stripe_size=64)
    for index in range(12):
        template = "copy_0" if index % 2 else "template1"
        server.run_sql(f"CREATE DATABASE copy_{index} TEMPLATE {template} STRATEGY {strategy}")
        server.run_sql(f"DELETE FROM orders WHERE ctid = '({index},1)'", f"copy_{index}")
    lsn = server.mark_lsn()
    database.append()

    report = database.verify(lsn, f"--memory-mib={memory_mib}")
    assert report["page_count"] * 8192 / report["pass_count"] <= memory_mib * 2**20


def test_verify_spills_a_relation_that_exceeds_its_memory(start_server, create_database, cluster):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=2, stripe_size=64)
    server.run_sql(
        "CREATE TABLE orders WITH (fillfactor = 10) AS "
        "SELECT generate_series(1, 50000) id, repeat('x', 700) note"  # 400 MB
    )
    server.run_sql("DELETE FROM orders WHERE id % 3 = 0 OR id > 45000")
    server.run_sql("VACUUM orders")
    server.mark_lsn()
    database.append()

    command = [cluster.program, "verify", database.name, "--memory-mib=48"]
    output = subprocess.check_output(
        [sys.executable, "-c", PEAK_MEMORY_PROGRAM, *command], env=cluster.environment
    )
    assert int(output) < 400 * 1024
