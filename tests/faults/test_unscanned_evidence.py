"""After a restart, a read waits for the stored evidence of other pages that can affect it."""

from tests.faults.test_quarantine import (
    append_altered_prune,
    create_database,
    kill_shard_servers,
    read_fsm_leaf,
    source,
    split_first_shard,
    wait_for_publication,
)

__all__ = ["create_database", "source"]


def restart_with_stored_evidence(database):
    """Returns an LSN after the evidence. The verifier must be held."""
    evidence_lsn = database.append_evidence()
    database.source.run_sql("CREATE TABLE later AS SELECT 1")
    database.append_wal()
    split_first_shard(database)
    wait_for_publication(database.cluster, evidence_lsn)
    database.source.run_sql("INSERT INTO later VALUES (2)")
    lsn = database.append_wal()
    kill_shard_servers(database.cluster)
    database.cluster.start()
    return lsn


def test_copy_is_refused_before_the_scan_reaches_the_image_of_its_source(create_database, source):
    database = create_database(holds_verifier=True)
    database.append_altered_record()
    source.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
    lsn = restart_with_stored_evidence(database)
    copied_relation = database.relation.replace("/5/", "/50000/")
    assert database.read_page_state(lsn, copied_relation) == "quarantined"


def test_fsm_leaf_is_refused_before_the_scan_reaches_the_image_of_a_heap_page(create_database):
    database = create_database(holds_verifier=True)
    append_altered_prune(database)
    lsn = restart_with_stored_evidence(database)
    assert b"is quarantined" in read_fsm_leaf(database, lsn).stderr
