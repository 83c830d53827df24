"""`metadata recover` with a log that has had only one copy since before the loss of etcd."""

import contextlib

from tests.faults.recovering import (
    SMALL_CLUSTER,
    assert_pages_match,
    create_loaded_database,
    make_recovery_arguments,
    read_command_lines,
    run_process,
)
from tests.faults.test_recovery_sources import lose_etcd
from tests.support.open_bugs import check_promise, open_bug


def start_cluster_with_one_log_copy(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256", "--plaintext")
    wal = create_loaded_database(cluster, "db")
    assert_pages_match(cluster, "db", wal)
    cluster.start("--log-servers=4")
    cluster.kill_all_nodes()
    for name in ("log-1", "log-2"):
        cluster.erase_disk(name)
    cluster.start()
    cluster.run("database", "set-retention", "db", "--retention=86400")  # Stores both backups.
    return cluster


@open_bug("bug-former-disks-block-recovery")
def test_empty_disk_of_another_server_does_not_block_the_recovery(start_cluster):
    cluster = start_cluster_with_one_log_copy(start_cluster)
    lose_etcd(cluster)
    cluster.erase_disk("log-4")
    result = cluster.run("metadata", "recover", "--timeout=10", check=False)
    check_promise(result.returncode == 0, result.stderr.decode()[-300:])


def test_recovery_keeps_the_last_copy_if_the_other_server_is_declared_lost(start_cluster):
    cluster = start_cluster_with_one_log_copy(start_cluster)
    command_lines = read_command_lines(cluster)
    cluster.kill_node(*(name for name in command_lines if name != "shard-2"))
    cluster.pause_node("shard-2")  # A running node keeps the cluster on its ports.
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    cluster.kill_node("shard-2")
    recover = [*make_recovery_arguments(cluster), "--lost=log-4"]
    cluster.run(*recover, "--timeout=0", check=False)
    with contextlib.ExitStack() as stack:
        for name in ("log-1", "log-2", "log-3"):
            stack.enter_context(run_process(command_lines[name]))
        assert cluster.run_json(*recover)["databases"][0]["log_copy_count"] == 1
