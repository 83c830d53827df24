"""The memory of servers with the least budget, under more appends than they can take."""

import contextlib
import time

from tests.faults.test_memory_outside_budget import MEMORY_OPTIONS, check_peak_memory
from tests.security import wire
from tests.security.conftest import SecuredCluster
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import WalGenerator

APPEND = 101
WORKLOAD = """
duration_seconds = 15
warmup_seconds = 0
floor_seconds = 0
busy_poll = false
[[databases]]
name = "db"
size_mib = 128
shards = 8
log_mb_per_s = 60
reads = { cache_miss = 1000, fsm_page = 20 }
"""


def test_shard_server_fits_the_memory_budget(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    (tmp_path / "workload.toml").write_text(WORKLOAD)
    # Reads and appends may time out.
    result = cluster.run("bench", "--workload", tmp_path / "workload.toml", check=False)
    assert b"preloaded" in result.stderr, result.stderr
    assert cluster.sum_metric("pagestore_storage_written_bytes_total") > 0
    check_peak_memory(cluster, "shard-server")


def test_small_waiting_appends_fit_the_memory_budget(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, *MEMORY_OPTIONS)
    with contextlib.ExitStack() as stack:
        secured = SecuredCluster(cluster, stack)
        leader = cluster.get_node(cluster.show_database("a")["log"]["leader"])
        secured.addresses["leader"], token = leader.address, secured.create_token("write", "a")
        connections = [secured.connect("leader", token) for _ in range(12)]
        create_client(cluster).open_database("a").open_writer()
        wal = WalGenerator()
        wal.append_commit(1000, [])
        chunk = wal.take_chunk()
        # Every repetition waits for the commit of the first, which lacks a majority.
        payload = wire.encode(secured.ids["a"], 0, 1, 1, 0, chunk.start_lsn, chunk.content, b"")
        requests = wire.make_frame(APPEND, payload) * 16_000
        others = [node.name for node in cluster.list_nodes("log-server") if node != leader]
        cluster.pause_node("controller-1", *others)
        for connection in connections:
            connection.socket.sendall(requests)
        time.sleep(3)  # The leader reads the requests, unless load delays it.
        cluster.resume_node("controller-1", *others)
        check_peak_memory(cluster, "log-server")
