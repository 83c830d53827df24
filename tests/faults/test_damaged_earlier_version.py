"""A page with an intact full-page image stays readable while its earlier version is damaged."""

import random

import pytest
from pagestore import Fork, PageKey, Relation

from tests.support import postgres
from tests.support.cluster import Cluster, wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit, list_objects, wait_for_log_removal

ROW_BYTES = random.Random(0).randbytes(600)
# Exceeds the tail with which an idle shard closes without a flush.
FILLER = (
    "SELECT count(pg_logical_emit_message(true, '', repeat('x', 99999))) "
    "FROM generate_series(1, 200)"
)


@pytest.fixture
def server():
    with (
        postgres.create_scratch_directory() as directory,
        postgres.PostgresServer.initialize(directory / "source", {}) as server,
    ):
        server.start()
        yield server


def append_wal(cluster, server):
    server.mark_lsn()
    cluster.run("wal", "append", "db", *server.get_wal_options())
    return parse_lsn(cluster.show_database("db")["commit_lsn"])


def create_released_page(cluster, server, create_client):
    """Returns the key of a page that is only in a layer, because the log has released it."""
    options = [
        "--log-server-options=memory-mib=128",
        "--shard-server-options=idle-timeout=1",
        "--controller-options=collection-interval=1",
    ]
    cluster.start(*SIZE_OPTIONS, "--memory-mib=512", *options)
    server.run_sql(f"CREATE TABLE items AS SELECT '\\x{ROW_BYTES.hex()}'::bytea content")
    backup = server.take_base_backup(server.data_directory.parent / "backup")
    cluster.run(
        "database", "create", "db", "--shards=1", "--retention=0", f"--from-base-backup={backup}"
    )
    database = create_client(cluster).open_database("db")
    import_index = database.get_log_status().commit_position.index
    server.run_sql(FILLER)
    lsn = append_wal(cluster, server)
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) >= lsn,
        "retention has passed the import",
    )
    wait_until(
        lambda: database.get_log_status().first_index > import_index, "the import is released", 180
    )
    wait_for_log_removal(cluster, database.get_log_status().first_index)
    cluster.run("database", "set-retention", "db", "--retention=86400")
    number = int(server.run_sql("SELECT pg_relation_filenode('items')"))
    return PageKey(Relation(1663, 5, number), Fork.MAIN, 0)


def list_layers_with_row(cluster):
    return [
        path for path in list_objects(cluster, "layer") if ROW_BYTES[300:332] in path.read_bytes()
    ]


def damage_layers(cluster, paths):
    """Flips one bit in the row, and empties the shard server's cache."""
    cluster.erase_disk("shard-1")
    for path in paths:
        flip_bit(path, path.read_bytes().find(ROW_BYTES[300:332]))


def test_split_keeps_the_page_readable_in_the_sealed_shard(server, tmp_path, create_client):
    with Cluster(tmp_path / "cluster") as cluster:
        key = create_released_page(cluster, server, create_client)
        cluster.stop()
        damage_layers(cluster, list_layers_with_row(cluster))
        cluster.start()
        server.run_sql("CHECKPOINT; INSERT INTO items VALUES ('second')")
        lsn = append_wal(cluster, server)
        database = create_client(cluster).open_database("db")
        page = database.get_page(key, lsn)
        cluster.run("shard", "split", "db", "--shard=1")
        assert database.get_page(key, lsn) == page
