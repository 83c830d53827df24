"""wal follow and the follower service with faults outside the followed source."""

import contextlib
import os
import resource
import signal
import socket
import subprocess
import time

import pytest

from tests.oracle.sources import DATABASE_NAME, insert_note, read_failure, wait_for_result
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


def test_replaced_follower_does_not_fence_its_successor_after_a_timeout(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    follower = sources.start_follower(primary)
    sources.wait_for_log(follower, insert_note(primary, "first"))
    log_names = [node.name for node in sources.cluster.list_nodes("log-server")]
    sources.cluster.pause_node(*log_names)
    insert_note(primary, "second")
    assert any("streaming_retried" in line for line in follower.stderr)
    follower.send_signal(signal.SIGSTOP)
    sources.cluster.resume_node(*log_names)
    successor = sources.start_follower(primary, "--slot=successor", "--startup-timeout=120")
    sources.wait_for_log(successor, insert_note(primary, "third"))

    successor.send_signal(signal.SIGSTOP)
    lsn = insert_note(primary, "fourth")
    follower.send_signal(signal.SIGCONT)
    assert "fenced" in read_failure(follower)
    successor.send_signal(signal.SIGCONT)
    sources.wait_for_log(successor, lsn)


def test_follow_starts_an_empty_log_at_the_slot(sources):
    primary = sources.start_primary()
    primary.stop()
    primary.start("-csynchronous_standby_names=pagestore")
    primary.run_sql("SELECT pg_create_physical_replication_slot('pagestore_shop', true)")
    sources.run_command("database create", "--shards=2")
    commit = sources.start_synchronous_commit(primary)
    primary.run_sql("SELECT pg_switch_wal(); CHECKPOINT")
    sources.start_follower(primary)
    assert commit.wait(120) == 0
    relation = primary.run_sql("SELECT '1663/5/' || pg_relation_filenode('event')")
    assert (
        b"synchronous"
        in sources.run_command("page get", f"--relation={relation}", "--block=0").stdout
    )


def test_follow_obeys_its_startup_timeout_while_the_log_is_unavailable(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    log_names = [node.name for node in sources.cluster.list_nodes("log-server")]
    sources.cluster.pause_node(*log_names)
    errors = read_failure(sources.start_follower(primary, "--startup-timeout=1"))
    sources.cluster.resume_node(*log_names)
    assert "the cluster has not returned the end of the log" in errors


def test_follow_waits_for_the_controller_until_a_signal(sources):
    primary = sources.start_primary()
    sources.import_server(primary)
    controller = sources.cluster.list_nodes("controller")[0]
    sources.cluster.pause_node(controller.name)
    options = [f"--controller={controller.address}", "--startup-timeout=300"]
    follower = sources.start_follower(primary, *options)
    has_retried = any("streaming_retried" in line for line in follower.stderr)
    follower.terminate()
    exit_status = follower.wait(120)
    sources.cluster.resume_node(controller.name)
    assert has_retried and exit_status == 0


def test_service_raises_its_descriptor_limit(cluster, tmp_path):
    """Each database takes about 9 descriptors, and a login shell allows 1,024."""
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        service = FollowerService(cluster, [{"name": DATABASE_NAME, "source": f"host={tmp_path}"}])
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert resource.prlimit(service.process.pid, resource.RLIMIT_NOFILE)[0] >= min(4096, limits[1])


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
