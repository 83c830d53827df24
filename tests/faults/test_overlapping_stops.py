"""SIGTERM at a log server while another is down (journal/bugs/bug-dense-restart-fails-reads.md)."""

import signal
from pathlib import Path

from tests.support.cluster import wait_until


def test_log_server_stops_after_its_peer_has_returned(start_small_cluster):
    cluster = start_small_cluster()
    cluster.run("database", "create", "db", "--shards=1")
    log_path = Path(cluster.get_node("log-2").log_file)
    cluster.signal_nodes(signal.SIGKILL, "log-1")
    wait_until(lambda: not cluster.get_node("log-1").pid, "log-1 has exited")

    cluster.signal_nodes(signal.SIGTERM, "log-2")
    wait_until(
        lambda: "hand_over_pending" in log_path.read_text() or not cluster.get_node("log-2").pid,
        "log-2 waits or has exited",
    )
    assert "hand_over_pending" in log_path.read_text()

    cluster.start_node("log-1")
    wait_until(lambda: not cluster.get_node("log-2").pid, "log-2 has exited")
    assert "leadership_handed_over" in log_path.read_text()
