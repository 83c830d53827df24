"""One connection to etcd closes after etcd has committed a store marker, before the reply."""

import base64
import contextlib
import json
from pathlib import Path

import pytest

from tests.faults.http_proxies import HttpProxy
from tests.faults.recovering import SMALL_CLUSTER, assert_pages_match, create_loaded_database
from tests.faults.test_unrecorded_store_marker import read_recorded_sequence
from tests.support.cluster import wait_until

MARKER_KEY = base64.b64encode(b"pagestore/store-marker").decode()


def writes_marker(value):
    if isinstance(value, list):
        return any(map(writes_marker, value))
    return isinstance(value, dict) and any(
        child.get("key") == MARKER_KEY if name.lower().endswith("put") else writes_marker(child)
        for name, child in value.items()
    )


class ReplyDroppingProxy(HttpProxy):
    """Closes one connection instead of forwarding the reply to a marker's transaction."""

    def __init__(self, cluster, drops_reply):
        self.directory = cluster.directory
        self.marker_paths = []
        self.drops_reply = drops_reply
        self.marker_transactions = set()
        super().__init__(cluster.get_node("etcd-1").address)

    def forward_request(self, _path, body, send):
        response = send(body)
        if body and writes_marker(json.loads(body)):
            if not self.marker_paths:
                self.marker_paths = list(self.directory.glob("*/metadata/markers/*"))
            self.marker_transactions.add(body)
            if self.drops_reply:
                self.drops_reply = False
                raise ConnectionResetError
        return response

    def handle_error(self, *_arguments):
        pass


@pytest.mark.parametrize("drops_reply", [True, False])
def test_cluster_survives_lost_reply_to_marker_transaction(start_cluster, drops_reply):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    wait_until(lambda: read_recorded_sequence(cluster) >= 2, "an advance has a marker to remove")
    proxy = ReplyDroppingProxy(cluster, drops_reply)
    with contextlib.closing(proxy):
        template = cluster.get_node("controller-1")
        process = cluster.start_extra_node(template, "proxied", f"--etcd={proxy.address}")
        cluster.kill_node("controller-1")  # The new term's backup is followed by a marker.
        wait_until(lambda: proxy.marker_transactions, "a marker is recorded")
        # The controller removes either an earlier marker or, wrongly, the recorded one.
        wait_until(
            lambda: (
                not all(map(Path.exists, proxy.marker_paths)) or len(proxy.marker_transactions) > 1
            ),
            "the controller has handled the outcome",
        )
        process.kill()
    cluster.stop()
    cluster.start()
    assert_pages_match(cluster, "db", wal)
