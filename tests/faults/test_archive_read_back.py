"""A journal trims entries only after their archive object has been read back."""

from pathlib import Path

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import open_client
from tests.faults.test_unflushed_tails import (
    archive_tail,
    damage_archive,
    list_archive_objects,
    start_small_journals,
)
from tests.faults.test_unrecorded_store_marker import (
    copy_store,
    has_refused_store,
    read_recorded_sequence,
    replace_store,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.stored_objects import run_scrub


def append_archive_object(cluster, database):
    object_count = len(list_archive_objects(cluster))
    database.append_pages(256)
    wait_until(lambda: len(list_archive_objects(cluster)) > object_count, "the entry is archived")


def recycle_journals(database):
    for _ in range(40):
        database.append_pages(256)


@pytest.mark.parametrize("fault", ["flipped_bit", "missing_object"])
def test_long_tail_of_a_shard_that_is_down_survives_damage_of_the_archive(
    disks, start_cluster, create_client, fault
):
    cluster = start_small_journals(disks, start_cluster)
    database = GeneratedDatabase(cluster, create_client(cluster, 15), retention_seconds=86400)
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")
    cluster.kill_node("shard-1")
    database.append_pages(256)  # Too long to be copied forward in the journal.
    archive_tail(cluster)
    damage_archive(cluster, fault)
    recycle_journals(busy_database)
    cluster.start()
    database.check_pages()


@pytest.mark.parametrize(
    "trims", [False, pytest.param(True, marks=open_bug("bug-nodes-on-two-copies-of-the-store"))]
)
def test_journals_restore_the_uploads_that_an_accepted_copy_of_the_store_lacks(
    disks, start_cluster, request, trims
):
    cluster = start_small_journals(
        disks, start_cluster, "--plaintext", "--log-server-options=memory-mib=256"
    )
    client = open_client(cluster)
    request.addfinalizer(client.close)
    database = GeneratedDatabase(cluster, client, retention_seconds=3600)
    append_archive_object(cluster, database)
    wait_until(lambda: read_recorded_sequence(cluster), "etcd has a marker")
    cluster.kill_node("etcd-1")
    append_archive_object(cluster, database)
    copy_directory = copy_store(cluster)
    for _ in range(3):  # Too few for a trim, after which an object would have no other source.
        append_archive_object(cluster, database)
    if trims:
        recycle_journals(database)
    cluster.kill_all_nodes()
    replace_store(cluster, copy_directory)
    current_paths = list(cluster.directory.glob("current/databases/1/log/*/0*"))
    assert len(list_archive_objects(cluster)) < len(current_paths)
    # As with the loss of the uploaders' disks, but the log keeps its quorum.
    for node in cluster.list_nodes():
        for path in Path(node.data_directory).glob("worker-*/store-marker"):
            path.unlink()
    cluster.start()
    recycle_journals(database)
    assert not has_refused_store(cluster)
    check_promise(run_scrub(cluster)["unrepaired_count"] == 0, "archived entries are lost")
    database.wait_until_readable()
