"""A move of the object store after which one node still uses the other copy."""

import shutil

from tests.faults.recovering import (
    SMALL_CLUSTER,
    append_pages,
    assert_pages_match,
    create_loaded_database,
)
from tests.support.cluster import wait_until


def copy_object_store(cluster):
    cluster.stop()
    copy_directory = shutil.copytree(cluster.directory / "objects", cluster.directory / "copy")
    cluster.start()
    cluster.run("database", "set-retention", "db", "--retention=7200")  # Waits for a backup.
    return copy_directory


def test_server_on_the_other_copy_publishes_nothing(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    wal = create_loaded_database(cluster, "db", "--stripe-size=4")
    copy_directory = copy_object_store(cluster)
    copied_paths = set(copy_directory.rglob("*"))
    process = cluster.start_extra_node(
        cluster.get_node("shard-1"), "stray", f"--object-store={copy_directory}"
    )
    cluster.run("node", "wait", "stray")
    cluster.kill_node("shard-1", "shard-2")
    append_pages(cluster, "db", wal)
    assert_pages_match(cluster, "db", wal)
    cluster.run("shard", "split", "db", "--shard=1")  # Flushes the parent.
    log_path = cluster.directory / "logs/stray.extra"
    wait_until(
        lambda: (
            "outdated copy" in log_path.read_text()
            or set(copy_directory.rglob("*")) != copied_paths
        ),
        "the server has attempted an upload",
    )
    assert set(copy_directory.rglob("*")) == copied_paths
    process.kill()
    cluster.start()
    assert_pages_match(cluster, "db", wal)


def test_controller_on_the_other_copy_exits_when_it_takes_over(start_cluster):
    cluster = start_cluster(*SMALL_CLUSTER)
    create_loaded_database(cluster, "db")
    option = f"--object-store={copy_object_store(cluster)}"
    process = cluster.start_extra_node(cluster.get_node("controller-1"), "stray", option)
    cluster.kill_node("controller-1")
    assert process.wait(60) == 1
    assert "outdated copy" in (cluster.directory / "logs/stray.extra").read_text()
