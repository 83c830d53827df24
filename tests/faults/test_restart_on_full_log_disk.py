"""A log server restarts while other data fills its disk and archive uploads fail."""

import contextlib

import pytest

from tests.faults.test_full_log_disk import SmallDiskCluster
from tests.support.cluster import wait_until


def restart_follower_and_append(setup):
    """Returns when the new process of log-2 has written to its journal, or has found no space."""

    def count_preparation_failures():
        text = (setup.cluster.directory / "logs/log-2.log").read_text()
        return text.count("journal_segment_preparation_failed")

    def has_used_journal():
        with contextlib.suppress(OSError):
            return setup.read_written_mib() > 0 or count_preparation_failures() > failure_count

    setup.cluster.kill_node("log-2")
    failure_count = count_preparation_failures()
    # start_node would wait until the server is healthy.
    setup.cluster.start_command("cluster", "start-node", "log-2")
    setup.writer.append(setup.wal.make_chunk())
    wait_until(lambda: setup.cluster.get_node("log-2").pid, "log-2 runs")
    wait_until(has_used_journal, "log-2 has used its journal")


@pytest.mark.parametrize(("appended_mib", "restart_count"), [(0, 6), (64, 2)])
def test_journal_is_recycled_after_restarts(
    disks, start_cluster, create_client, appended_mib, restart_count
):
    setup = SmallDiskCluster(disks, start_cluster, create_client)
    setup.fill_disk()
    for _ in range(appended_mib):
        setup.append_paced(1)
    for _ in range(restart_count):
        restart_follower_and_append(setup)
    setup.archive_path.unlink()
    wait_until(setup.is_follower_up, "log-2 recycles its archived segments", 25)
    setup.cluster.run("node", "wait", "log-2")  # Until then, an election needs all three votes.
    setup.cluster.kill_node("log-3")  # So log-2 must store the append.
    setup.writer.append(setup.wal.make_chunk())
    setup.check_pages()
