"""A merge keeps the objects of its parents while these publish newer manifests."""

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.support.cluster import wait_until
from tests.support.stored_objects import parse_object_id
from tests.support.wal_generator import WalGenerator, count_wrong_pages


def test_collection_keeps_the_inputs_of_a_merge(start_small_cluster, create_client):
    cluster = start_small_cluster(FAST_RETENTION_OPTION, shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=2", "--stripe-size=1")
    database = create_client(cluster, 60).open_database("db")
    writer, wal = database.open_writer(), WalGenerator()
    directory = cluster.directory / "objects/databases/1/shards"
    seen_paths = set()

    def append_until_published(manifest_count):
        seen_paths.update(directory.glob("1-*.manifest"))
        expected_count = len(seen_paths) + manifest_count

        def append_and_count():
            writer.append(wal.make_chunk(256))
            seen_paths.update(directory.glob("1-*.manifest"))
            return len(seen_paths)

        wait_until(lambda: append_and_count() >= expected_count, "shard 1 has published", 120)

    append_until_published(2)
    with cluster.hold_at_hook("hold.merge.planned"):
        merge = cluster.start_command("shard", "merge", "db", "--shard=1", "--with=2")
        cluster.wait_for_hook("hold.merge.planned")
        input_path = max(directory.glob("1-*.manifest"), key=parse_object_id)
        append_until_published(8)
        assert input_path.exists()
    _, errors = merge.communicate(timeout=120)
    assert merge.returncode == 0, errors
    writer.append(wal.make_chunk())
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
