"""A log replica on a replaced disk is rebuilt while another member has no replacement."""

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS


@pytest.mark.parametrize(
    ("draining_index", "erased_index"),
    [(2, 0), (0, 2)],
)
def test_empty_disk_is_rebuilt_during_drain(
    start_cluster, create_client, draining_index, erased_index
):
    cluster = start_cluster(*SIZE_OPTIONS)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    member_names = cluster.show_database("db")["log"]["members"]
    # With three log servers, a drain moves only the leaderships.
    cluster.start_command("node", "drain", member_names[draining_index])
    wait_until(
        lambda: any(node["is_draining"] for node in cluster.run_json("node", "list")["nodes"]),
        "the server is draining",
    )

    erased_name = member_names[erased_index]
    cluster.erase_disk(erased_name)
    cluster.start_node(erased_name)
    database.append_pages()

    result = cluster.run("node", "wait", erased_name, "--timeout=10", check=False)
    assert result.returncode == 0, result.stderr.decode()


@pytest.mark.parametrize("is_marked_lost", [False, True])
def test_new_disk_of_the_draining_server_is_rebuilt(start_cluster, create_client, is_marked_lost):
    cluster = start_cluster(*SIZE_OPTIONS)
    database = GeneratedDatabase(cluster, create_client(cluster))
    database.append_pages()
    cluster.run("node", "drain", "log-1")
    cluster.erase_disk("log-1")
    if is_marked_lost:
        wait_until(
            lambda: cluster.run("node", "mark-lost", "log-1", check=False).returncode == 0,
            "the controller has noticed the stop",
        )
    cluster.start_node("log-1")
    cluster.run("node", "wait", "log-1", "--timeout=40")

    nodes = cluster.run_json("node", "list")["nodes"]
    assert [node["name"] for node in nodes if node["is_draining"]] == ["log-1"]
    cluster.kill_node("log-2")
    database.append_pages()
    database.check_pages()
