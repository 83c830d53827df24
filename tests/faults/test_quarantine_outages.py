"""Across outages and restarts, failed pages stay refused and healthy pages stay readable."""

import time

import pytest
from pagestore import Fork, PageKey, Relation

from tests.faults.test_quarantine import (
    create_database,
    kill_shard_servers,
    source,
    split_first_shard,
    wait_for_stored_failure,
)
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn

__all__ = ["create_database", "source"]


def wait_for_idle_flush(cluster, lsn):
    def is_published():
        time.sleep(2.5)  # `shard status` restarts the idle timeout of 1 s.
        status = cluster.run_json("shard", "status", "db")["replicas"][0]
        return parse_lsn(status.get("published_lsn") or "0/0") >= parse_lsn(lsn)

    wait_until(is_published, f"shard 1 has published lsn={lsn}")


@pytest.mark.parametrize("service", ["object_store", "etcd"])
def test_failure_with_unflushed_evidence_survives_a_restart(create_database, source, service):
    database = create_database(
        "--shard-server-options=copy-local-objects=true", "--shard-server-options=idle-timeout=1"
    )
    cluster = database.cluster
    lsn = database.append_altered_record()
    wait_for_idle_flush(cluster, lsn)
    assert database.read_page_state(lsn) == "altered"
    store_directory, moved_directory = cluster.directory / "objects", cluster.directory / "moved"
    if service == "etcd":
        cluster.kill_node("etcd-1")
    else:
        store_directory.rename(moved_directory)
    source.run_sql("CREATE TABLE filler AS SELECT generate_series(1, 300000)")
    database.read_page_state(database.append_evidence())
    database.wait_for_quarantine(lsn)
    kill_shard_servers(cluster)
    if service == "object_store":
        moved_directory.rename(store_directory)
    start_process = cluster.start_command("cluster", "up")
    states = []

    def has_answer():
        states.append(database.read_page_state(lsn))  # The client retries while the server starts.
        return states[-1] in ("quarantined", "altered", "intact")

    wait_until(has_answer, "the restarted server has answered")
    start_process.communicate()
    assert states[-1] == "quarantined"


def test_sealed_shard_serves_healthy_pages_without_etcd(create_database, source, create_client):
    database = create_database()
    cluster = database.cluster
    database.append_altered_record()
    source.run_sql("INSERT INTO account SELECT repeat('x', 1000) FROM generate_series(1, 10)")
    lsn = database.append_wal()
    split_first_shard(database)
    child_lsn = database.append_wal()
    database.append_evidence()
    database.wait_for_quarantine(child_lsn)
    wait_for_stored_failure(cluster, "[23]")
    cluster.stop()
    cluster.start()
    reader = create_client(cluster).open_database("db")
    reader.get_commit_lsn()
    metric_names = [f"pagestore_shard_{state}_replicas" for state in ("open", "closed")]
    wait_until(lambda: sum(map(cluster.sum_metric, metric_names)) == 3, "all shards are attached")
    cluster.kill_node("etcd-1")
    relation = Relation(*map(int, database.relation.split("/")))
    assert reader.get_page(PageKey(relation, Fork.MAIN, 1), parse_lsn(lsn))
