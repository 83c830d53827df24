"""Successions in which some processes of the earlier computes are paused."""

import contextlib
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import psycopg2
import pytest

from tests.compute.test_stale_server import WAIT_EVENT, read_wait_outcome, start_remote_compute
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug

__all__ = ["start_remote_compute"]


def find_child_pid(argument):
    """Returns the child of this process whose command line has argument."""
    paths = Path("/proc/self/task").glob("*/children")
    pids = [int(text) for path in paths for text in path.read_text().split()]
    [pid] = [pid for pid in pids if argument in Path(f"/proc/{pid}/cmdline").read_text()]
    return pid


@contextlib.contextmanager
def pause_processes(*pids):
    def is_stopped(pid):
        return "State:\tT" in Path(f"/proc/{pid}/status").read_text()

    with ExitStack() as stack:
        for pid in pids:
            stack.callback(os.kill, pid, signal.SIGCONT)
            os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: all(map(is_stopped, pids)), f"pids={pids} have stopped")
        yield


@open_bug("bug-compute-answers-after-its-successor")
def test_resumed_machine_answers_no_query_from_before_its_successor(create_database, start_compute):
    """After the pause of a virtual machine, a backend can run before the watchdog does."""
    create_database()
    old_compute = start_compute("--store-timeout=10", autovacuum="off", enable_seqscan="off")
    with old_compute.open_session() as session:
        # An index scan with a cached plan makes no call to the file system.
        session.run_sql(
            "create table t (id int primary key, value int)",
            "insert into t values (1, 1)",
            "set enable_bitmapscan = off",
            "prepare get_value as select value from t where id = 1",
            *["execute get_value"] * 2,
        )
        stat_text = Path(f"/proc/{old_compute.get_postmaster_pid()}/stat").read_text()
        watchdog_pid = int(stat_text.rpartition(")")[2].split()[1])
        with (
            ThreadPoolExecutor() as executor,
            pause_processes(old_compute.process.pid, watchdog_pid),
        ):
            start_compute().run_sql("update t set value = 2")
            query = executor.submit(session.run_sql, "execute get_value")
            with contextlib.suppress(psycopg2.Error, TimeoutError):
                rows = query.result(timeout=60)
                check_promise(rows == [(2,)], f"the predecessor has answered rows={rows}")


@pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace needs root")
def test_report_of_a_fenced_successor_keeps_that_of_the_predecessor(
    create_database, start_compute, start_remote_compute, scratch_directory
):
    """The loser finds that the server has exited before it finds that it is fenced."""

    def start_and_pause(start_function, directory_name, stack):
        """Returns the future of a compute that is paused while it waits for its predecessor."""
        directory = scratch_directory / directory_name
        start = executor.submit(start_function)
        log_path = directory / "compute.log"
        wait_until(
            lambda: log_path.exists() and WAIT_EVENT in log_path.read_text(), "the successor waits"
        )
        stack.enter_context(pause_processes(find_child_pid(f"--mount-point={directory}/data")))
        return start

    create_database()
    # On a loaded machine, the loser's report can time out in one round.
    for index in range(3):
        compute = start_compute("--store-timeout=15")
        with ThreadPoolExecutor() as executor, ExitStack() as loser, ExitStack() as winner:
            with pause_processes(compute.process.pid):
                loser_start = start_and_pause(start_compute, f"compute_{2 * index + 1}", loser)
                winner_start = start_and_pause(start_remote_compute, f"remote_{index}", winner)
            assert compute.wait_for_exit() == 1
            loser.close()
            assert isinstance(loser_start.exception(), RuntimeError)
        [proof] = read_wait_outcome(winner_start.result())
        assert proof == "reported_exit"
