"""wal follow and the follower service with faults outside the followed source."""

import contextlib
import os
import socket
import subprocess
import time

import pytest

from tests.oracle.sources import DATABASE_NAME, insert_note, wait_for_result
from tests.support.cluster import wait_until
from tests.support.follower import FollowerService

PROGRESS_INTERVAL_SECONDS = 2


@pytest.mark.parametrize("output_kind", ["closed_terminal", "full_disk"])
def test_follow_continues_without_standard_error(sources, output_kind):
    primary = sources.start_primary()
    sources.import_server(primary)
    cluster = sources.cluster
    command = [cluster.program, "wal", "follow", DATABASE_NAME, f"--source={primary.conninfo}"]
    with contextlib.ExitStack() as stack:
        terminal, output = (stack.enter_context(open(number, "wb")) for number in os.openpty())
        if output_kind == "full_disk":
            output = stack.enter_context(open("/dev/full", "wb"))
        follower = subprocess.Popen(command, env=cluster.environment, stderr=output)
        stack.enter_context(follower)
        stack.callback(follower.kill)
        sources.wait_for_log(follower, insert_note(primary, "first"))
        terminal.close()
        time.sleep(PROGRESS_INTERVAL_SECONDS)  # The next append prints a line.
        for note in ("second", "third"):
            sources.wait_for_log(follower, insert_note(primary, note))
        follower.terminate()
        assert follower.wait(120) == 0


def test_service_waits_for_the_import_of_its_database(sources):
    primary = sources.start_primary()
    proxy = sources.start_proxy(primary, pause_byte_count=10_000_000)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    databases = [{"name": DATABASE_NAME, "source": primary.conninfo}]
    service = FollowerService(sources.cluster, databases)
    assert any("unfinished" in line for line in service.process.stderr)
    proxy.may_resume.set()
    assert command.wait(120) == 0, command.stderr.read()
    sources.wait_for_log(service.process, insert_note(primary, "first"))


def test_unresponsive_sources_do_not_stall_a_healthy_database(sources):
    # The thread pool has one thread for each CPU.
    source_count = min(255, max(8, os.cpu_count() + 1))
    primary = sources.start_primary()
    sources.import_server(primary)
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        listener.settimeout(120)
        # Without a timeout, an attempt to connect blocks its thread until the end of the test.
        conninfo = f"host=127.0.0.1 port={listener.getsockname()[1]} connect_timeout=0"
        databases = [{"name": f"failed{n}", "source": conninfo} for n in range(source_count)]
        for database in databases:
            sources.cluster.run("database", "create", database["name"], "--shards=1")
        databases.append({"name": DATABASE_NAME, "source": primary.conninfo})
        service = FollowerService(sources.cluster, databases)
        stack.callback(service.process.kill)
        for _ in range(source_count):
            stack.enter_context(listener.accept()[0])

        primary.run_sql("ALTER SYSTEM SET synchronous_standby_names = 'pagestore'")
        primary.run_sql("SELECT pg_reload_conf()")
        wait_for_result(primary, "SELECT sync_state FROM pg_stat_replication", "sync")
        sql = "INSERT INTO event SELECT repeat('x', 1000) FROM generate_series(1, 10000)"
        commit = sources.start_sql(primary, sql)
        wait_until(lambda: commit.poll() == 0, "the synchronous commit returns")
