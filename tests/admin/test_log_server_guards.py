"""Mistakes of an operator that must not take intact disks from a log."""

from pagestore import PagestoreError

from tests.faults.recovering import create_loaded_database
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS, wait_for_log_servers
from tests.support.open_bugs import check_promise, open_bug, wait_for_promise


@open_bug("bug-second-mark-lost-stops-log")
def test_log_with_three_intact_disks_survives_a_second_mark_lost(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    wal = create_loaded_database(cluster, "db")
    wait_for_log_servers(cluster)
    cluster.kill_node("log-1", "log-2")

    def is_down(name):
        nodes = cluster.run_json("node", "list")["nodes"]
        return not next(node["is_up"] for node in nodes if node["name"] == name)

    wait_until(lambda: is_down("log-1") and is_down("log-2"), "both servers are down")
    cluster.run("node", "mark-lost", "log-1")
    cluster.run("node", "mark-lost", "log-2", check=False)
    cluster.start_node("log-1")
    cluster.start_node("log-2")

    def can_append():
        try:
            create_client(cluster, 3).open_database("db").open_writer().append(chunk)
        except PagestoreError:
            return False
        return True

    chunk = wal.make_chunk()
    wait_for_promise(can_append, "the log accepts an append", 15)


@open_bug("bug-duplicate-name-displaces-server")
def test_new_server_does_not_displace_a_running_one_of_its_name(start_cluster, tmp_path):
    cluster = start_cluster(*SIZE_OPTIONS)
    wait_for_log_servers(cluster)
    node = cluster.get_node("log-2")
    process = cluster.start_extra_node(node, node.name, f"--data-directory={tmp_path}")

    def is_displaced():
        nodes = cluster.run_json("node", "list")["nodes"]
        return node.address not in [entry["address"] for entry in nodes]

    wait_until(lambda: process.poll() is not None or is_displaced(), "the new server has started")
    check_promise(not is_displaced(), "the running server has lost its registration")
