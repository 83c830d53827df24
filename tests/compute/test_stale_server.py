"""No server answers a query after its successor has started to accept connections."""

import copy
import itertools
import os
import re
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

from tests.compute.test_fencing import has_stopped_serving
from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.network import FIRST_GROUP_ID

WAIT_EVENT = "waiting_for_predecessor"


@pytest.fixture
def start_remote_compute(cluster, scratch_directory):
    """Returns a function that starts a compute with a boot ID of its own, as on a new machine."""
    remote_cluster = copy.copy(cluster)
    remote_cluster.program = scratch_directory / "pagestore_with_own_boot_id"
    remote_cluster.program.write_text(
        "#!/bin/sh\n"
        f"boot_id=$(mktemp -p {scratch_directory})\n"
        'cat /proc/sys/kernel/random/uuid > "$boot_id"\n'
        'exec unshare --mount sh -c \'mount --bind "$0" /proc/sys/kernel/random/boot_id'
        f' && exec "$@"\' "$boot_id" {cluster.program} "$@"\n'
    )
    remote_cluster.program.chmod(0o755)
    addresses = ",".join(node.address for node in cluster.list_nodes("controller"))
    indexes = itertools.count()
    with ExitStack() as stack:

        def start(*options):
            directory = scratch_directory / f"remote_{next(indexes)}"
            compute = stack.enter_context(Compute(remote_cluster, "db", directory))
            compute.start(f"--controller={addresses}", *options)
            return compute

        yield start


def test_successor_waits_for_a_partitioned_server(network, create_database, start_compute):
    create_database()
    old_compute = start_compute("--store-timeout=8", group_id=FIRST_GROUP_ID)
    with old_compute.open_session() as session:
        session.run_sql("create table t as select 1 id", "table t")
        network.drop_packets(f"meta skgid {FIRST_GROUP_ID}")
        new_compute = start_compute("--store-timeout=4")
        assert has_stopped_serving(session)
    assert new_compute.run_sql("update t set id = id + 1 returning id") == [(2,)]


def test_wait_for_a_paused_server_outlasts_the_leader_and_a_successor(
    cluster, create_database, start_compute, scratch_directory
):
    create_database()
    old_compute = start_compute("--store-timeout=10")
    with old_compute.open_session() as session:
        session.run_sql("select 1")
        old_compute.send_signal(signal.SIGSTOP)
        cluster.restart_node(cluster.show_database("db")["log"]["leader"])
        with ThreadPoolExecutor() as executor:
            starts = [executor.submit(start_compute)]
            log_path = scratch_directory / "compute_1" / "compute.log"
            wait_until(
                lambda: (
                    starts[0].done() or (log_path.exists() and WAIT_EVENT in log_path.read_text())
                ),
                "the first successor waits",
            )
            start_compute()
        assert has_stopped_serving(session)


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_only_a_reported_exit_on_another_machine_ends_the_wait(
    create_database, start_remote_compute
):
    create_database()
    first_compute = start_remote_compute("--store-timeout=30")
    with first_compute.open_session() as session:
        compute = start_remote_compute("--store-timeout=30")
        assert has_stopped_serving(session)
    assert read_wait_outcome(compute) == ["reported_exit"]
    compute.stop()
    compute = start_remote_compute("--store-timeout=5")
    assert read_wait_outcome(compute) == []
    compute.kill()
    assert read_wait_outcome(start_remote_compute()) == ["timeout"]


def test_kill_on_the_same_machine_needs_no_wait(create_database, start_compute):
    create_database()
    start_compute("--store-timeout=30").kill()
    assert read_wait_outcome(start_compute()) == ["local_exit"]


def read_wait_outcome(compute):
    return re.findall(r"predecessor_ended.*proof\W+(\w+)", compute.read_log())
