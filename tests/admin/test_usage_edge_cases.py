"""Usage and limits across a planned stop, and with an append that exceeds the rate limit."""

import os
import random
import select
import signal

from pagestore import ErrorCode, PagestoreError

from tests.faults.recovering import SMALL_CLUSTER, create_loaded_database
from tests.faults.test_log_limits import XLOG_NOOP
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, wait_for_promise
from tests.support.wal_generator import XLOG_MANAGER, WalGenerator


def test_rate_limit_only_delays_a_large_append(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=1")
    cluster.run("database", "set-limits", "db", "--log-rate-mib=1")
    writer, wal = create_client(cluster, 15).open_database("db").open_writer(), WalGenerator()

    def is_limit_in_effect():
        writer.append(wal.make_chunk(page_count=128))
        metrics = [cluster.read_metrics(node.name) for node in cluster.list_nodes("log-server")]
        return any(samples["pagestore_log_rate_limited_appends_total"] for samples in metrics)

    wait_until(is_limit_in_effect, "the leader applies the limit")
    wal.append_main_data(XLOG_MANAGER, XLOG_NOOP, random.Random(1).randbytes(45 << 20))
    try:
        writer.append(wal.take_chunk())
    except PagestoreError as error:
        check_promise(error.code != ErrorCode.TIMEOUT, str(error))
        raise


def test_read_count_includes_the_reads_before_a_planned_stop(start_cluster, create_client):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db")
    database, read_count = create_client(cluster, 120).open_database("db"), 0

    def read_pages():
        return sum(len(database.get_pages(list(wal.pages), wal.end_lsn)) for _ in range(50))

    for _ in range(3):
        node = cluster.get_node(cluster.show_database("db")["shards"][0]["server"])
        with os.fdopen(os.pidfd_open(node.pid), "rb") as process_file:
            read_count += read_pages()
            os.kill(node.pid, signal.SIGTERM)
            # The reads continue until the exit, so some follow the server's last periodic sample.
            while not select.select([process_file], [], [], 0)[0]:
                read_count += read_pages()
        cluster.start_node(node.name)
        cluster.run("node", "wait", node.name)
    wait_for_promise(
        lambda: cluster.run_json("database", "usage", "db")["read_count"] >= read_count,
        f"the usage has read_count={read_count}",
        5,
    )
