"""`compute --standby`: takeovers, switchovers, and the faults that must cause neither."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg2
import pytest

from tests.compute.test_fencing import has_stopped_serving
from tests.compute.test_stale_server import WAIT_EVENT, read_wait_outcome, start_remote_compute
from tests.support.cluster import wait_until
from tests.support.compute import Compute, Session, act_as_server_user
from tests.support.network import FIRST_GROUP_ID

__all__ = ["start_remote_compute"]

# No load of the test's machine makes this lease expire.
LONG_LEASE = ["--writer-lease=30", "--store-timeout=30"]


def wait_for_event(compute, event, count=1):
    wait_until(lambda: compute.read_log().count(event) >= count, f"{event} is logged", 120)


def count_takeovers(*computes):
    return sum(compute.read_log().count("standby_took_over") for compute in computes)


def run_on_writer(computes, statement):
    hosts = ",".join(str(compute.directory) for compute in computes)
    with act_as_server_user():
        session = Session(f"host={hosts} port=5432 user=postgres target_session_attrs=primary")
    try:
        return session.run_sql(statement)
    finally:
        session.connection.close()


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_one_of_two_standbys_replaces_a_lost_machine(
    create_database, start_compute, start_remote_compute
):
    create_database()
    writer = start_remote_compute()
    writer.run_sql("create table t as select 1 id")
    replica = start_compute("--read-only")
    standbys = [start_compute("--standby", *LONG_LEASE) for _ in range(2)]
    computes = [replica, *standbys, writer]
    wait_for_event(writer, "writer_lease_shortened")
    assert run_on_writer(computes, "update t set id = id + 1 returning id") == [(2,)]
    assert [standby.read_metric("standby") for standby in standbys] == [1, 1]
    writer.kill()
    wait_until(lambda: count_takeovers(*standbys) > 0, "a standby takes over")
    winner, loser = sorted(standbys, key=count_takeovers, reverse=True)
    winner.wait_for_server(1)
    # The leader has waited for the lease, so the successor does not.
    assert read_wait_outcome(winner) == ["timeout"]
    assert WAIT_EVENT not in winner.read_log()
    assert run_on_writer(computes, "update t set id = id + 1 returning id") == [(3,)]
    wait_for_event(loser, "standby_waiting", 2)
    assert count_takeovers(*standbys) == 1


def test_clean_stop_hands_over_without_a_wait_and_a_restart_fences_nobody(
    create_database, start_compute
):
    create_database()
    first = start_compute("--standby", *LONG_LEASE)
    first.wait_for_server(1)
    first.run_sql("create unlogged table t as select 1 id")
    second = start_compute("--standby", *LONG_LEASE)
    first.stop()
    wait_until(lambda: count_takeovers(second) == 1, "the standby takes over", 25)
    second.wait_for_server(1)
    assert read_wait_outcome(second) == []
    with second.open_session() as session:
        first.start("--standby")
        time.sleep(4)
        assert session.run_sql("update t set id = id + 1 returning id") == [(2,)]
    assert count_takeovers(first, second) == 2


def test_replaced_or_crashed_writer_becomes_a_standby(create_database, start_compute):
    create_database()
    compute = start_compute("--standby", *LONG_LEASE)
    compute.wait_for_server(1)
    compute.run_sql("create table t as select 1 id")
    os.kill(compute.get_postmaster_pid(), signal.SIGKILL)
    compute.wait_for_server(2)
    successor = start_compute(*LONG_LEASE)
    wait_until(lambda: compute.read_metric("standby") == 1, "the fenced compute is a standby")
    successor.run_sql("update t set id = id + 1")
    successor.stop()
    compute.wait_for_server(3)
    assert compute.run_sql("table t") == [(2,)]


def test_partitioned_writer_answers_nothing_after_the_takeover(
    network, create_database, start_compute
):
    create_database()
    writer = start_compute("--standby", "--store-timeout=30", group_id=FIRST_GROUP_ID)
    writer.wait_for_server(1)
    standby = start_compute("--standby", *LONG_LEASE)
    with writer.open_session() as session, ThreadPoolExecutor() as executor:
        session.run_sql("create table t as select 1 id", "table t")
        network.drop_packets(f"meta skgid {FIRST_GROUP_ID}")
        standby.wait_for_server(1)
        has_stopped = executor.submit(has_stopped_serving, session)
        standby.run_sql("update t set id = id + 1")
        network.remove_rules()
        assert has_stopped.result()
    wait_until(lambda: writer.read_metric("standby") == 1, "the old writer is a standby", 120)
    assert standby.run_sql("table t") == [(2,)]
    assert count_takeovers(writer, standby) == 2


def test_expired_lease_suspends_sessions_and_ends_none(network, create_database, start_compute):
    create_database()
    compute = start_compute("--writer-lease=1", "--store-timeout=30", group_id=FIRST_GROUP_ID)
    with compute.open_session() as session, ThreadPoolExecutor() as executor:
        session.run_sql("begin", "create table t as select 1 id")
        network.drop_packets(f"meta skgid {FIRST_GROUP_ID}")
        with open(f"/proc/{session.connection.get_backend_pid()}/status") as status:
            wait_until(lambda: not status.seek(0) and "State:\tT" in status.read(), "it is stopped")
        query = executor.submit(session.run_sql, "select 1")
        with pytest.raises(TimeoutError):
            query.result(timeout=1)
        wait_for_event(compute, "writer_lease_expired")
        network.remove_rules()
        assert query.result() == [(1,)]
        assert session.run_sql("commit", "table t") == [(1,)]
    assert compute.read_metric("replacements_total") == 0


def test_failovers_of_servers_cause_no_takeover(cluster, create_database, start_compute):
    create_database()
    writer = start_compute("--writer-lease=8", "--store-timeout=30")
    standby = start_compute("--standby")
    with writer.open_session() as session:
        session.run_sql("create table t as select 0 id")
        database = cluster.show_database("db")
        log_servers = [node.name for node in cluster.list_nodes("log-server")]
        for names in [[database["log"]["leader"]], [database["shards"][0]["server"]], log_servers]:
            cluster.kill_node(*names)
            if names == log_servers:
                time.sleep(10)  # Exceeds the lease.
            else:
                session.run_sql("update t set id = id + 1")
            for name in names:
                cluster.start_node(name)
        assert session.run_sql("update t set id = id + 1 returning id") == [(3,)]
    assert count_takeovers(standby) == 0


def test_standby_checks_its_configuration_at_its_start(create_database, start_compute):
    create_database()
    with pytest.raises(RuntimeError, match="missing_library"):
        start_compute("--standby", shared_preload_libraries="missing_library")
    with pytest.raises(RuntimeError, match="--standby excludes"):
        start_compute("--standby", "--read-only")
    with pytest.raises(RuntimeError, match="must not exceed --store-timeout"):
        start_compute("--writer-lease=21")


def test_printed_connection_string_reaches_the_server(create_database, start_compute):
    create_database()
    connection_string = start_compute().result["connection_string"]
    with act_as_server_user():
        psycopg2.connect(f"{connection_string} user=postgres").close()


@pytest.mark.parametrize("initdb_options", [(), ("--data-checksums",)], ids=["plain", "checksums"])
def test_standby_serves_the_writers_pages_except_the_changed_ones(
    create_database, start_compute, initdb_options
):
    create_database(*initdb_options)
    writer = start_compute(*LONG_LEASE, autovacuum="off")
    fill = "insert into {} select id, {} from generate_series(1, 226 * 300) id"
    names = ["unchanged", "updated", "truncated", "rewritten"]
    for name in names:
        writer.run_sql(f"create table {name} (id int, value int)", fill.format(name, 1))
    writer.run_sql("vacuum freeze", "checkpoint")
    standby = start_compute("--standby", *LONG_LEASE, cache_mib=32, autovacuum="off")
    wait_until(lambda: standby.read_metric("warm_pages") >= 1200, "the standby is warm", 120)
    warm_count = standby.read_metric("warm_pages")
    # The standby learns of these only after its takeover, or just before.
    standby.send_signal(signal.SIGSTOP)
    writer.run_sql("update updated set value = 2 where id % 1000 = 0")
    writer.run_sql("delete from truncated where id > 100", "vacuum truncated")
    writer.stop()
    standby.send_signal(signal.SIGCONT)
    standby.wait_for_server(1)
    standby.run_sql(fill.format("truncated", 3))
    # The eviction of these pages must not uncover their warm versions.
    standby.run_sql("delete from rewritten", "vacuum rewritten", fill.format("rewritten", 4))
    used_count = standby.read_metric("used_warm_pages_total")
    assert standby.run_sql("select sum(value) from unchanged") == [(67800,)]
    assert 300 <= standby.read_metric("used_warm_pages_total") - used_count <= warm_count
    assert standby.run_sql("select sum(value) from updated") == [(67800 + 67,)]
    standby.run_sql("create table filler as select generate_series(1, 226 * 5000)", "checkpoint")
    standby.drop_kernel_cache()
    assert standby.run_sql("select sum(value) from truncated") == [(3 * 67800 + 100,)]
    assert standby.run_sql("select sum(value) from rewritten") == [(4 * 67800,)]
    standby.check_relations()


def test_standby_of_a_branch_outlasts_a_rename_and_exits_after_a_deletion(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    writer = start_compute(*LONG_LEASE)
    writer.run_sql("create table t as select 1 id")
    cluster.run("database", "branch", "copy", "--from=db")
    with ExitStack() as stack:
        first, second, third = (
            stack.enter_context(Compute(cluster, "copy", scratch_directory / f"copy_{index}"))
            for index in range(3)
        )
        first.start("--standby", *LONG_LEASE)
        first.wait_for_server(1)
        first.run_sql("update t set id = 2")
        second.start("--standby", *LONG_LEASE)
        cluster.run("database", "rename", "copy", "renamed")
        first.stop()
        second.wait_for_server(1)
        assert second.run_sql("table t") == [(2,)]
        third.database_name = "renamed"
        third.start("--standby")
        cluster.run("database", "delete", "renamed", "--force")
        assert third.wait_for_exit() == 1
    assert writer.run_sql("table t") == [(1,)]


def test_suspended_server_ends_with_its_watchdog(network, create_database, start_compute):
    create_database()
    compute = start_compute("--writer-lease=1", "--store-timeout=30", group_id=FIRST_GROUP_ID)
    postmaster_pid = compute.get_postmaster_pid()
    stat_path = Path(f"/proc/{postmaster_pid}/stat")
    with compute.open_session() as session:
        backend_path = Path(f"/proc/{session.connection.get_backend_pid()}/status")
        network.drop_packets(f"meta skgid {FIRST_GROUP_ID}")
        wait_until(lambda: "State:\tT" in backend_path.read_text(), "the backend is stopped")
        os.kill(int(stat_path.read_text().rpartition(")")[2].split()[1]), signal.SIGKILL)
        assert has_stopped_serving(session)
    network.remove_rules()
    compute.wait_for_server(2)
