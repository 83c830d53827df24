"""Evidence in an ancestor's log reaches a branch."""

import contextlib
import fcntl
import signal
import subprocess
import time

import pytest
from pagestore import PagestoreError

from tests.security.test_branch_evidence import append_hint_image
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import list_objects
from tests.support.wal_generator import WalGenerator, make_key

KEY = make_key(0)
LOG_ACTIVITY_SECONDS = 3  # For which a leader reports its log after a commit.


class Family:
    """The databases parent and child, which share a version of KEY. Their shards are closed."""

    def __init__(self, cluster, client):
        self.cluster, self.wal = cluster, WalGenerator()
        cluster.run("database", "create", "parent", "--shards=1")
        self.wal.append_page_image(KEY)
        self.wal.append_page_delta(KEY)
        self.parent = client.open_database("parent")
        self.writer = self.parent.open_writer()
        self.lsn = self.writer.append(self.wal.take_chunk())
        cluster.run("database", "branch", "child", "--from=parent")
        self.child = client.open_database("child")
        wait_until(
            lambda: cluster.sum_metric("pagestore_shard_closed_replicas") == 2,
            "all shards are closed",
        )

    def append_evidence(self):
        page = self.wal.pages[KEY]
        append_hint_image(self.wal, KEY, page[:4000] + b"mismatch" + page[4008:])
        self.writer.append(self.wal.take_chunk())

    def is_refused(self, database):
        try:
            database.get_page(KEY, self.lsn)
        except PagestoreError as error:
            return "evidence=hint_image" in str(error)
        return False


@pytest.fixture
def family(start_cluster, create_client):
    sizes = ("--controllers=1", "--shard-servers=1", "--memory-mib=256")
    cluster = start_cluster(*sizes, "--shard-server-options=idle-timeout=1")
    return Family(cluster, create_client(cluster, retry_seconds=5))


@contextlib.contextmanager
def delay_opens(paths):
    """Another process that opens one of paths waits until the end of the context."""
    with contextlib.ExitStack() as stack:
        for path in paths:
            file = stack.enter_context(path.open("rb"))
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)  # Is ignored by default.
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        yield


def test_branch_refuses_a_version_that_its_idle_parent_contradicts(family):
    family.append_evidence()
    wait_until(lambda: family.is_refused(family.child), "the branch refuses the version", 15)


def test_next_controller_has_the_idle_parent_check_its_evidence(family):
    family.cluster.kill_node("controller-1")
    family.append_evidence()
    family.cluster.kill_all_nodes()
    family.cluster.start()
    wait_until(lambda: family.is_refused(family.child), "the branch refuses the version")


def test_paused_controller_has_the_idle_parent_check_its_evidence(family):
    time.sleep(LOG_ACTIVITY_SECONDS)  # The check after the branch's creation is due earlier.
    family.cluster.pause_node("controller-1")
    family.append_evidence()
    time.sleep(LOG_ACTIVITY_SECONDS + 0.2)
    family.cluster.resume_node("controller-1")
    wait_until(lambda: family.is_refused(family.child), "the branch refuses the version", 30)


def test_deletion_waits_for_a_check_whose_layers_are_slow(family):
    cluster = family.cluster
    cluster.kill_node("shard-1")
    cluster.erase_disk("shard-1")
    family.append_evidence()
    with delay_opens(list_objects(cluster, "layer")):
        cluster.start_node("shard-1")
        deletion = cluster.start_command("database", "delete", "parent", "--force")
        # The shard answers after 2 s that its check is incomplete.
        with pytest.raises(subprocess.TimeoutExpired):
            deletion.wait(6)
    assert deletion.wait() == 0
    wait_until(lambda: family.is_refused(family.child), "the branch refuses the version")


@open_bug("bug-failed-page-is-served-until-final")
def test_branch_refuses_a_version_whose_finding_is_pending(family):
    family.child.get_page(KEY, family.lsn)
    family.cluster.kill_node("controller-1")
    family.append_evidence()
    wait_until(lambda: family.is_refused(family.parent), "the parent refuses the version")
    check_promise(family.is_refused(family.child), "the branch serves the version")
