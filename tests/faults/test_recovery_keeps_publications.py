"""`metadata recover` keeps what the shards have published since the database's last backup."""

import pytest

from tests.faults.generated_database import GeneratedDatabase
from tests.faults.recovering import SMALL_CLUSTER, flip_last_bit
from tests.faults.test_recovery_with_damage import flush_shard, recover_metadata
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import list_objects, parse_object_id


@pytest.mark.parametrize("extension", ["pointer", "manifest", "layer"])
def test_recovery_skips_a_publication_with_a_lost_object(start_cluster, create_client, extension):
    cluster = start_cluster(*SMALL_CLUSTER, "--memory-mib=256")
    database = GeneratedDatabase(cluster, create_client(cluster), retention_seconds=86400)
    for _ in range(2):
        database.append_pages()
        database.check_pages()
        flush_shard(cluster, parse_lsn(cluster.show_database("db")["commit_lsn"]))
    cluster.kill_all_nodes()
    path = max(list_objects(cluster, extension), key=parse_object_id)
    if extension == "layer":
        path.unlink()
    else:
        flip_last_bit(path)
    recover_metadata(cluster)
    database.check_pages()
