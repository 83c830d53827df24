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
