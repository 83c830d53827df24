"""Pages from summary layers, and from the layers below them, compared with stock recovery."""

import pytest

from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support.cluster import Cluster, wait_until


@pytest.fixture
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), has_hooks=True) as cluster:
        cluster.activate_hook("force.storage.summaries")
        cluster.start(
            *("--controllers=1", "--shard-servers=1", "--workers=1", "--memory-mib=512"),
            "--plaintext",
            "--controller-options=collection-interval=1",
        )
        yield cluster


def list_summary_objects(cluster):
    return sorted((cluster.directory / "objects").glob("databases/*/shards/*.summary"))


def test_summaries_and_their_loss_give_no_wrong_page(cluster, start_server):
    server = start_server({"autovacuum": "off"})
    server.run_sql("CREATE TABLE t (id int PRIMARY KEY, body text)")
    server.run_sql("CREATE DATABASE copy OID 30000 TEMPLATE template0")
    database = OracleDatabase(cluster, "db", Recording.start(server))
    database.create(shard_count=2, stripe_size=256)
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
