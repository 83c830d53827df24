"""Pages from summary layers, and from the layers below them, compared with stock recovery."""

import shutil

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), has_hooks=True) as cluster:
        cluster.activate_hook("force.storage.summaries")
        yield cluster


def start_cluster(cluster, *options):
    cluster.start(
        *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
        *("--plaintext", "--controller-options=collection-interval=1", *options),
    )


def list_summary_objects(cluster):
    return sorted((cluster.directory / "objects").glob("databases/*/shards/*.summary"))


def test_summaries_and_their_loss_give_no_wrong_page(cluster, start_server):
    start_cluster(cluster)
    server = start_server({"autovacuum": "off"})
    server.run_sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    server.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE template0")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=256, keeps_history=True)
    insert = "INSERT INTO t SELECT g, repeat('{}', 900) FROM generate_series({}, {}) g"
    server.run_sql(insert.format("a", 1, 8000))
    old_lsn = server.mark_lsn()
    server.run_sql("DELETE FROM t WHERE id > 900")
    server.run_sql("VACUUM t")
    server.run_sql("DROP DATABASE copy")
    server.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE postgres STRATEGY FILE_COPY")
    server.run_sql(insert.format("b", 901, 12000))
    last_lsn = server.mark_lsn()
    database.append(last_lsn)
    wait_until(lambda: list_summary_objects(cluster), "a merge has written a summary layer")
    for lsn in (old_lsn, last_lsn):
        database.compare_with_recovery(lsn)

    cluster.kill_node("shard-1")
    for path in list_summary_objects(cluster):
        path.unlink(missing_ok=True)
    cluster.start_node("shard-1")
    for lsn in (old_lsn, last_lsn):
        database.compare_with_recovery(lsn)


def insert_summarized_rows(database, server, text):
    """Fills the table t, and returns an LSN up to which merges have written new summaries."""
    earlier_objects = set(list_summary_objects(database.cluster))
    server.run_sql(
        f"INSERT INTO t SELECT g, repeat('{text}', 900) FROM generate_series(1, 20000) g"
    )
    lsn = server.mark_lsn()
    database.append(lsn)
    wait_until(
        lambda: set(list_summary_objects(database.cluster)) - earlier_objects,
        "a merge has written a summary layer",
    )
    database.verify(lsn)
    return lsn


@pytest.mark.parametrize("keeps_later_objects", [False, True])
def test_reverted_cluster_uses_no_summary_of_its_abandoned_history(
    cluster, start_server, tmp_path, keeps_later_objects
):
    # The shard server then keeps its own copies, which are not reverted.
    start_cluster(cluster, "--shard-server-options=copy-local-objects")
    server = start_server({"autovacuum": "off"})
    server.run_sql("CREATE TABLE t (id int, body text)")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=256, keeps_history=True)
    database.append(server.mark_lsn())
    server.stop()
    other_server = PostgresServer.copy_from(
        server.data_directory, server.data_directory.with_suffix(".other")
    )
    server.start()
    object_directory = cluster.directory / "objects"
    shard_directory = cluster.get_node("shard-1").data_directory
    reverted_directories = [object_directory] + [
        node.data_directory
        for node in cluster.list_nodes()
        if node.data_directory != shard_directory
    ]
    cluster.stop()
    for index, directory in enumerate(reverted_directories):
        shutil.copytree(directory, tmp_path / str(index))
    cluster.start()
    insert_summarized_rows(database, server, "a")
    server.stop()
    cluster.stop()
    for index, directory in enumerate(reverted_directories):
        if not (keeps_later_objects and directory == object_directory):
            shutil.rmtree(directory)
        shutil.copytree(tmp_path / str(index), directory, dirs_exist_ok=True)
    if keeps_later_objects:
        with pytest.raises(RuntimeError, match="log disks are rolled back"):
            cluster.run("metadata", "recover", "--force")
        for prefix in ("databases", "metadata"):
            shutil.rmtree(object_directory / prefix)
            shutil.copytree(tmp_path / "0" / prefix, object_directory / prefix)
    cluster.run("metadata", "recover", "--force")
    cluster.start()

    with other_server:
        other_server.start()
        database.recording = Recording(
            database.recording.backup_directory, other_server.wal_directory
        )
        database.compare_with_recovery(insert_summarized_rows(database, other_server, "b"))
