"""Checks a history of transactions on three computes with --standby, under random faults.

PAGESTORE_HISTORY_SEED=N runs each fault 20 times, in an order that depends on N.
"""

import contextlib
import itertools
import os
import random
import signal
import time

import pytest

from tests.compute.faults import SETTINGS
from tests.compute.history import CREATE_TABLES, History
from tests.support.cluster import wait_until
from tests.support.compute import Compute
from tests.support.network import FIRST_GROUP_ID

# A fault of up to this duration can end before, during or after a takeover.
MAX_FAULT_SECONDS = 5


@pytest.fixture
def cluster(network, start_cluster):
    return start_cluster("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=1024")


class ComputeGroup:
    """After each fault, some compute must come to commit without further help."""

    def __init__(self, cluster, network, directory, exit_stack, history, generator):
        self.cluster, self.network, self.directory = cluster, network, directory
        self.exit_stack, self.history, self.generator = exit_stack, history, generator
        self.indexes = itertools.count()
        self.group_ids = {}
        self.writer = self.start_compute()
        self.writer.wait_for_server(1)
        self.writer.run_sql(CREATE_TABLES)
        for compute in [self.writer, self.start_compute(), self.start_compute()]:
            history.start_clients(compute)

    def start_compute(self):
        index = next(self.indexes)
        compute = Compute(self.cluster, "db", self.directory / f"compute_{index}")
        self.group_ids[compute] = FIRST_GROUP_ID + index
        self.exit_stack.enter_context(compute).start(
            "--standby", cache_mib=8, settings=SETTINGS, group_id=self.group_ids[compute]
        )
        return compute

    def replace_compute(self, compute):
        del self.group_ids[compute]
        self.history.start_clients(self.start_compute())

    def wait_for_commits(self):
        counts = {compute: self.history.count_commits(compute) for compute in self.group_ids}

        def has_committed():
            for compute, count in counts.items():
                assert compute.is_running(), compute.read_log()[-2000:]
                if self.history.count_commits(compute) >= count + 30:
                    self.writer = compute
                    return True
            return False

        wait_until(has_committed, "a compute commits", 120)

    def sleep_during_fault(self):
        time.sleep(self.generator.uniform(0, MAX_FAULT_SECONDS))

    def choose_standby(self):
        return self.generator.choice([each for each in self.group_ids if each is not self.writer])

    def get_leader_name(self):
        return self.cluster.show_database("db")["log"]["leader"]

    def kill_writer(self):
        self.writer.kill()
        self.replace_compute(self.writer)

    def stop_writer(self):
        self.writer.stop()
        self.replace_compute(self.writer)

    def kill_postmaster(self):
        os.kill(self.writer.get_postmaster_pid(), signal.SIGKILL)

    def pause_writer(self):
        self.writer.send_signal(signal.SIGSTOP)
        self.sleep_during_fault()
        self.writer.send_signal(signal.SIGCONT)

    def partition_writer(self):
        self.network.drop_packets(f"meta skgid {self.group_ids[self.writer]}")
        self.sleep_during_fault()
        self.network.remove_rules()

    def partition_writer_and_kill_leader(self):
        name = self.get_leader_name()
        self.network.drop_packets(f"meta skgid {self.group_ids[self.writer]}")
        self.sleep_during_fault()
        self.cluster.kill_node(name)
        self.sleep_during_fault()
        self.network.remove_rules()
        self.cluster.start_node(name)

    def kill_writer_and_pause_standby(self):
        standby = self.choose_standby()
        self.writer.kill()
        self.sleep_during_fault()
        standby.send_signal(signal.SIGSTOP)
        self.sleep_during_fault()
        standby.send_signal(signal.SIGCONT)
        self.replace_compute(self.writer)

    def kill_standby(self):
        standby = self.choose_standby()
        standby.kill()
        self.replace_compute(standby)

    def pause_leader(self):
        name = self.get_leader_name()
        self.cluster.pause_node(name)
        self.sleep_during_fault()
        self.cluster.resume_node(name)

    def kill_shard_server(self):
        name = self.cluster.show_database("db")["shards"][-1]["server"]
        self.cluster.kill_node(name)
        self.sleep_during_fault()
        self.cluster.start_node(name)


FAULTS = [
    ComputeGroup.kill_writer,
    ComputeGroup.pause_leader,
    ComputeGroup.partition_writer,
    ComputeGroup.stop_writer,
    ComputeGroup.kill_shard_server,
    ComputeGroup.pause_writer,
    ComputeGroup.kill_standby,
    ComputeGroup.partition_writer_and_kill_leader,
    ComputeGroup.kill_postmaster,
    ComputeGroup.kill_writer_and_pause_standby,
]


def test_history_with_standbys_has_no_violation(
    network, cluster, create_database, scratch_directory
):
    create_database("--data-checksums")
    seed = int(os.environ.get("PAGESTORE_HISTORY_SEED", "0"))
    generator = random.Random(seed)
    faults = generator.sample(FAULTS * 20, len(FAULTS) * 20) if seed else FAULTS
    with contextlib.ExitStack() as stack:
        with History() as history:
            group = ComputeGroup(cluster, network, scratch_directory, stack, history, generator)
            group.wait_for_commits()
            for inject_fault in faults:
                previous_writer = group.writer
                inject_fault(group)
                group.wait_for_commits()
                print(inject_fault.__name__, f"is_replaced={group.writer is not previous_writer}")
        # A compute without a standby survives any stall of the checks.
        for compute in group.group_ids:
            compute.send_signal(signal.SIGTERM)
        assert [compute.wait_for_exit() for compute in group.group_ids] == [0, 0, 0]
        compute = stack.enter_context(Compute(cluster, "db", scratch_directory / "checker"))
        compute.start()
        assert history.find_violations(compute)[:10] == []
        compute.check_relations()
    print(f"operation_count={len(history.operations)}")
    cluster.verify_database("db")
