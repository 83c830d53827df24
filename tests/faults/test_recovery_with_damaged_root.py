"""A recovery keeps a publication whose layer is damaged in the store, but intact in a cache."""

import pytest

from tests.faults import test_unflushed_tails as tails
from tests.faults.generated_database import GeneratedDatabase
from tests.support.log_servers import move_data_directory
from tests.support.stored_objects import flip_bit


@pytest.mark.parametrize("damaged_block", ["data", "root"])
def test_recovery_keeps_a_repairable_layer(disks, start_cluster, create_client, damaged_block):
    cluster = tails.start_small_journals(disks, start_cluster)
    move_data_directory(cluster, "shard-1", disks.mount_ext4("cache", 512))
    database = tails.create_closed_database(cluster, create_client(cluster, 15))
    busy_database = GeneratedDatabase(cluster, create_client(cluster), "busy")
    for _ in range(2):  # The first cycle causes the flush, and the second drops the tail.
        for _ in range(32):
            busy_database.append_pages(256)
        tails.wait_for_flush(cluster)
    tails.damage_archive(cluster, "flipped_bit")
    cluster.kill_all_nodes()
    [path] = cluster.directory.glob("objects/databases/1/shards/*.layer")
    root_offset = len(path.read_bytes().rstrip(b"\0")) - 1
    flip_bit(path, root_offset if damaged_block == "root" else 100)
    cluster.erase_disk("etcd-1")
    cluster.run("metadata", "recover")
    database.check_pages()
