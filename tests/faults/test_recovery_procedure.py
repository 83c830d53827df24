"""Mistakes and further failures during `metadata recover`."""

import contextlib
import shutil

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    call_etcd,
    create_loaded_database,
    encode_key,
    make_recovery_arguments,
    read_command_lines,
    run_process,
)
from tests.support.cluster import wait_until


def test_log_server_with_an_unreadable_journal_can_be_declared_lost(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    for name in ("log-1", "log-2"):
        cluster.run("node", "wait", name)
    command_lines = read_command_lines(cluster)
    cluster.kill_node(*(name for name in command_lines if name != "shard-2"))
    # A running node keeps the cluster on its ports.
    cluster.pause_node("shard-2")
    cluster.erase_disk("etcd-1")
    cluster.start_node("etcd-1")
    cluster.kill_node("shard-2")
    # Each access to the journal then fails, with ELOOP in place of EIO.
    journal_directory = cluster.directory / "data/log-3/worker-0/journal"
    shutil.rmtree(journal_directory)
    journal_directory.symlink_to("journal")
    recover = make_recovery_arguments(cluster)
    assert (
        b"waiting for the log servers" in cluster.run(*recover, "--timeout=0", check=False).stderr
    )

    with contextlib.ExitStack() as stack:
        processes = {
            name: stack.enter_context(run_process(line)) for name, line in command_lines.items()
        }
        node_key = {"key": encode_key("pagestore/nodes/log-3")}
        wait_until(lambda: "kvs" in call_etcd(cluster, "range", [node_key]), "log-3 has registered")
        wait_until(
            lambda: (
                b"servers log-3 for" in cluster.run(*recover, "--timeout=0", check=False).stderr
            ),
            "the other log servers have reported",
        )
        assert b"--lost names log-1" in cluster.run(*recover, "--lost=log-1", check=False).stderr
        shard_key = {"key": encode_key("pagestore/nodes/shard-1")}
        wait_until(lambda: "kvs" in call_etcd(cluster, "range", [shard_key]), "shard-1 registers")
        result = cluster.run(*recover, "--lost=log-3,shard-1", check=False)
        assert b"--lost names shard-1" in result.stderr
        processes["log-3"].kill()
        assert cluster.run_json(*recover, "--lost=log-3")["databases"][0]["log_copy_count"] == 2
        append_pages(cluster, "db", wal)
        assert_pages_match(cluster, "db", wal)


def test_failed_recovery_into_another_etcd_stops_no_node(start_cluster):
    other = start_cluster(*SMALL_CLUSTER, "--plaintext")
    other.kill_all_nodes()
    other.erase_disk("etcd-1")
    other.start_node("etcd-1")
    cluster = start_cluster(*SMALL_CLUSTER, "--plaintext")
    wal = create_loaded_database(cluster, "db")
    recover = make_recovery_arguments(cluster, other.get_node("etcd-1").address)
    assert (
        b"waiting for the log servers" in cluster.run(*recover, "--timeout=1", check=False).stderr
    )

    # Each of these compares etcd with the object store.
    cluster.run("database", "set-retention", "db", "--retention=7200")
    cluster.restart_node("shard-1")
    append_pages(cluster, "db", wal)
    assert all(node.pid for node in cluster.list_nodes())
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)


def test_local_recovery_replaces_an_etcd_that_has_lost_its_quorum(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER, "--etcd-members=3")
    wal = create_loaded_database(cluster, "db")
    cluster.erase_disk("etcd-2")
    cluster.erase_disk("etcd-3")
    cluster.run("metadata", "recover")
    assert_pages_match(cluster, "db", wal)
    assert len(list(cluster.directory.glob("data/etcd-1.retired-*/member/wal"))) == 1
