"""A log server with a replaced disk is not ready while its replicas are rebuilt elsewhere."""

import contextlib
import os
import signal

import pytest

from tests.faults.recovering import (
    append_pages,
    create_loaded_database,
    read_command_lines,
    run_process,
)
from tests.faults.test_readiness_with_empty_disk import wait_for_readiness
from tests.support.admin_api import HttpClient
from tests.support.log_servers import SIZE_OPTIONS


@pytest.mark.parametrize("log_server_count", [4, 3])
def test_log_survives_two_disk_replacements(start_cluster, create_client, log_server_count):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256", f"--log-servers={log_server_count}")
    wal = create_loaded_database(cluster, "db")
    append_pages(cluster, "db", wal, chunk_count=120)  # A rebuild then outlasts a poll.
    log = cluster.show_database("db")["log"]
    nodes = [cluster.get_node(name) for name in log["members"] if name != log["leader"]]
    clients = [HttpClient.connect(cluster, node.name) for node in nodes]
    command_lines = read_command_lines(cluster)
    with contextlib.ExitStack() as stack:
        for index, node in enumerate(nodes):
            if index > 0:
                wait_for_readiness(clients[index - 1])
            os.kill(node.pid, signal.SIGSTOP)  # erase_disk first runs `cluster status`.
            cluster.erase_disk(node.name)
            stack.enter_context(run_process(command_lines[node.name]))
        writer = create_client(cluster).open_database("db").open_writer()
        assert writer.append(wal.make_chunk()) == wal.end_lsn
