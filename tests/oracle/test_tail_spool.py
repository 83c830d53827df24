"""Shards that restart from their spool of unflushed frames, compared with stock recovery."""

import shutil

import pytest

from tests.faults.test_branch_faults import flush_database
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer

REPLAYED_BYTES = "pagestore_shard_spool_replayed_bytes_total"


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster")) as cluster:
        cluster.start(
            *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
            "--plaintext",
        )
        yield cluster


def list_spool_files(cluster):
    return sorted(cluster.directory.glob("data/shard-1/*/tail-spool/[0-9]*"))


def import_empty_table(cluster, server):
    server.run_sql("CREATE TABLE t (id int, body text)")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=256, keeps_history=True)
    database.append(server.mark_lsn())
    flush_database(cluster, "db")
    cluster.restart_node("shard-1")  # The import has suspended the spool for 30 s.
    return database


def insert_spooled_rows(database, server, text):
    """Adds rows to the table t, and returns their LSN after the spool has grown."""

    def get_written_bytes():
        return database.cluster.read_metrics("shard-1")["pagestore_shard_spool_written_bytes_total"]

    previous_bytes = get_written_bytes()
    server.run_sql(f"INSERT INTO t SELECT g, repeat('{text}', 900) FROM generate_series(1, 1200) g")
    lsn = server.mark_lsn()
    database.append(lsn)
    wait_until(lambda: get_written_bytes() > previous_bytes, "the spool has grown")
    return lsn


@pytest.mark.parametrize("recovers_metadata", [False, True])
def test_reverted_cluster_replays_no_frame_of_its_abandoned_history(
    cluster, start_server, tmp_path, recovers_metadata
):
    server = start_server({"autovacuum": "off"})
    database = import_empty_table(cluster, server)
    server.stop()
    other_server = PostgresServer.copy_from(
        server.data_directory, server.data_directory.with_suffix(".other")
    )
    server.start()
    shard_directory = cluster.get_node("shard-1").data_directory
    reverted_directories = [cluster.directory / "objects"] + [
        node.data_directory
        for node in cluster.list_nodes()
        if node.data_directory != shard_directory
    ]
    cluster.stop()
    for index, directory in enumerate(reverted_directories):
        shutil.copytree(directory, tmp_path / str(index))
    cluster.start()
    insert_spooled_rows(database, server, "a")
    server.stop()
    cluster.stop()
    contents = {path: path.read_bytes() for path in list_spool_files(cluster)}
    assert contents
    for index, directory in enumerate(reverted_directories):
        shutil.rmtree(directory)
        shutil.copytree(tmp_path / str(index), directory)
    if recovers_metadata:
        cluster.run("metadata", "recover", "--force")
    cluster.start()

    with other_server:
        other_server.start()
        database.recording = Recording(
            database.recording.backup_directory, other_server.wal_directory
        )
        lsn = insert_spooled_rows(database, other_server, "b")
        database.compare_with_recovery(lsn)

        # The spool files are rolled back, but etcd-position is not.
        cluster.kill_node("shard-1")
        for path, content in contents.items():
            path.write_bytes(content)
        cluster.start_node("shard-1")
        database.compare_with_recovery(lsn)


def test_restarts_after_damage_split_and_merge_give_no_wrong_page(cluster, start_server):
    server = start_server({"autovacuum": "off"})
    database = import_empty_table(cluster, server)
    lsn = insert_spooled_rows(database, server, "a")
    cluster.kill_node("shard-1")
    contents = {path: path.read_bytes() for path in list_spool_files(cluster)}
    cluster.start_node("shard-1")
    database.compare_with_recovery(lsn)
    assert cluster.read_metrics("shard-1")[REPLAYED_BYTES] > 0

    database.run_command("shard", "split", "--shard=1")
    lsn = insert_spooled_rows(database, server, "b")
    cluster.kill_node("shard-1")
    for path in list_spool_files(cluster):
        path.write_bytes(path.read_bytes().replace(b"b" * 900, b"x" * 900, 1))
    cluster.start_node("shard-1")
    database.compare_with_recovery(lsn)

    database.run_command("shard", "merge", "--shard=3", "--with=4")
    lsn = insert_spooled_rows(database, server, "c")
    cluster.kill_node("shard-1")
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start_node("shard-1")
    database.compare_with_recovery(lsn)

    cluster.kill_node("shard-1")
    assert list_spool_files(cluster)
    database.run_command("database", "delete", "--force")
    cluster.start_node("shard-1")
    wait_until(lambda: not list_spool_files(cluster), "the spool files are removed")
