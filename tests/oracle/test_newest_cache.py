"""Damaged and outdated files of the newest-version cache, compared with stock recovery."""

import base64
import itertools
import random
import shutil

import pytest

from tests.faults.recovering import call_etcd, encode_key
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import Cluster, wait_until
from tests.support.postgres import PostgresServer

SERVED_READS = 'pagestore_storage_newest_cache_reads_total{outcome="served"}'


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), has_hooks=True) as cluster:
        cluster.activate_hook("force.storage.newest_cache")
        cluster.start(
            *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
            "--plaintext",
            "--controller-options=collection-interval=1",
        )
        yield cluster


def list_run_files(cluster):
    return sorted(cluster.directory.glob("**/cache-newest/*.run"))


def wait_for_markers(cluster):
    file_ids = [int(path.stem.split("-")[1], 16) for path in list_run_files(cluster)]
    prefix = "pagestore/cache-markers"
    request = {"key": encode_key(prefix + "/"), "range_end": encode_key(prefix + "0")}

    def are_confirmed():
        response = call_etcd(cluster, "range", [request])
        markers = [int(base64.b64decode(entry["value"])) for entry in response.get("kvs", [])]
        return all(any(0 <= m - file_id < 2**24 for m in markers) for file_id in file_ids)

    wait_until(are_confirmed, "a marker confirms each run file")


def import_empty_table(cluster, server):
    server.run_sql("CREATE TABLE t (id int, body text)")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=256, keeps_history=False)
    return database


def insert_cached_rows(database, server, text):
    """Fills the table t, and returns an LSN at which the cache serves it."""
    cluster = database.cluster
    server.run_sql(f"INSERT INTO t SELECT g, repeat('{text}', 900) FROM generate_series(1, 8000) g")
    lsn = server.mark_lsn()
    database.append(lsn)
    relation = "1663/5/" + server.run_sql("SELECT pg_relation_filenode('t')").strip()
    first_blocks = itertools.cycle(range(200))

    def is_served():
        count = cluster.read_metrics("shard-1")[SERVED_READS]
        # Each attempt reads other blocks, because the page cache keeps those of earlier attempts.
        for block in range(next(first_blocks), 1000, 200):
            database.get_page(relation, "main", block, lsn)
        return cluster.read_metrics("shard-1")[SERVED_READS] > count

    wait_until(is_served, "the cache serves the table")
    # Requests the builds of about 900 stripes, which must not precede those of the table.
    database.verify(lsn)
    wait_for_markers(cluster)
    return lsn


@pytest.mark.parametrize("keeps_later_objects", [False, True])
def test_reverted_cluster_uses_no_file_of_its_abandoned_history(
    cluster, start_server, tmp_path, keeps_later_objects
):
    server = start_server({"autovacuum": "off"})
    database = import_empty_table(cluster, server)
    database.append(server.mark_lsn())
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
    insert_cached_rows(database, server, "a")
    server.stop()
    cluster.stop()
    for index, directory in enumerate(reverted_directories):
        if not (keeps_later_objects and directory == cluster.directory / "objects"):
            shutil.rmtree(directory)
        shutil.copytree(tmp_path / str(index), directory, dirs_exist_ok=True)
    if keeps_later_objects:
        with pytest.raises(RuntimeError, match="log disks are rolled back"):
            cluster.run("metadata", "recover", "--force")
        for prefix in ("databases", "metadata"):
            shutil.rmtree(cluster.directory / "objects" / prefix)
            shutil.copytree(tmp_path / "0" / prefix, cluster.directory / "objects" / prefix)
    cluster.run("metadata", "recover", "--force")
    cluster.start()

    with other_server:
        other_server.start()
        database.recording = Recording(
            database.recording.backup_directory, other_server.wal_directory
        )
        database.compare_with_recovery(insert_cached_rows(database, other_server, "b"))


def test_damaged_swapped_and_outdated_files_give_no_wrong_page(cluster, start_server):
    server = start_server({"autovacuum": "off"})
    server.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE template0")
    database = import_empty_table(cluster, server)
    lsn = insert_cached_rows(database, server, "a")
    cluster.kill_node("shard-1")
    contents = {path: path.read_bytes() for path in list_run_files(cluster)}
    cluster.start_node("shard-1")
    generator = random.Random(0)
    for path, content in contents.items():
        offset = generator.randrange(len(content) + 1)
        zeroed = content[:offset] + bytes(16) + content[offset + 16 :]
        other = generator.choice(list(contents.values()))
        path.write_bytes(generator.choice([zeroed, content[:offset], other]))
    database.compare_with_recovery(lsn)
    assert cluster.sum_metric("pagestore_storage_newest_cache_failures_total") > 0

    server.run_sql("DELETE FROM t WHERE id > 900; VACUUM t")
    server.run_sql("INSERT INTO t SELECT g, repeat('b', 900) FROM generate_series(1, 3000) g")
    server.run_sql("DROP DATABASE copy")
    server.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE postgres STRATEGY FILE_COPY")
    lsn = server.mark_lsn()
    database.append(lsn)
    database.wait_for_retention()
    cluster.kill_node("shard-1")
    for path in list_run_files(cluster):
        path.unlink()
    for path, content in contents.items():
        path.write_bytes(content)
    cluster.start_node("shard-1")
    database.compare_with_recovery(lsn)

    database.run_command("database", "delete", "--force")
    wait_until(lambda: not list_run_files(cluster), "the run files are erased", 180)
