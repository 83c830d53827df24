"""The quarantine of pages that CREATE DATABASE ... STRATEGY FILE_COPY has copied."""

import pytest

from tests.faults.test_quarantine import (
    advance_retention,
    create_database,
    kill_shard_servers,
    source,
    wait_for_stored_failure,
)
from tests.support.cluster import wait_until

__all__ = ["create_database", "source"]


@pytest.mark.parametrize("evidence_state", ["verified", "pending", "materialized"])
def test_version_that_fails_in_a_copy_is_refused_everywhere(
    create_database, source, evidence_state
):
    database = create_database(holds_verifier=evidence_state == "pending")
    database.append_altered_record()
    source.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
    source.run_sql("CREATE DATABASE other TEMPLATE postgres STRATEGY FILE_COPY OID 50001")
    lsn = database.append_wal()
    if evidence_state == "materialized":
        advance_retention(database, lsn)
        database.cluster.run("database", "set-retention", "db", "--retention=3600")
    source.run_sql("CHECKPOINT; SELECT count(*) FROM account", "clone")
    end_lsn = database.append_wal()
    relations = [database.relation.replace("/5/", f"/{oid}/") for oid in (50001, 5, 50000)]
    assert database.read_page_state(end_lsn, relations[-1]) == "intact"
    if evidence_state != "pending":
        wait_for_stored_failure(database.cluster)
    assert [database.read_page_state(lsn, name) for name in relations] == ["quarantined"] * 3


@pytest.mark.parametrize("drops_table", [False, True], ids=["quarantined", "table_dropped"])
def test_failed_page_of_a_copy_stops_neither_retention_nor_export(
    create_database, source, drops_table, tmp_path
):
    database = create_database("--controller-options=collection-interval=1", shard_count=2)
    cluster = database.cluster
    for number in range(24):  # Some of these have their heap and FSM pages in different shards.
        source.run_sql(f"CREATE TABLE t{number} (id int); INSERT INTO t{number} VALUES (1), (2)")
    database.append_altered_record()
    source.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
    database.append_evidence()
    wait_for_stored_failure(cluster, "[12]")
    advance_retention(database, database.append_wal())
    kill_shard_servers(cluster)  # Empties the page cache.
    cluster.start()
    if drops_table:
        source.run_sql("DROP TABLE account", "clone")
    source.run_sql("CREATE TABLE later AS SELECT 1")
    lsn = database.append_wal()
    advance_retention(database, lsn)
    if drops_table:
        cluster.run("export", "db", f"--lsn={lsn}", f"--output-directory={tmp_path / 'export'}")


def test_entry_is_removed_after_a_series_of_copies_is_dropped_source_first(create_database, source):
    database = create_database(
        "--shard-server-options=compaction-fanout=2", "--controller-options=collection-interval=1"
    )
    database.append_altered_record()
    source.run_sql("CREATE DATABASE a TEMPLATE postgres STRATEGY FILE_COPY")
    source.run_sql("CREATE DATABASE b TEMPLATE a STRATEGY FILE_COPY")
    for name in "ab":
        source.run_sql(f"DROP DATABASE {name}")
    database.append_evidence()
    wait_for_stored_failure(database.cluster)

    def is_entry_removed():
        source.run_sql("""
            DROP TABLE IF EXISTS filler;
            CREATE TABLE filler AS SELECT gen_random_uuid() FROM generate_series(1, 120000)""")
        advance_retention(database, database.append_wal())
        return database.cluster.sum_metric("pagestore_storage_quarantine_entries") == 0

    wait_until(is_entry_removed, "compaction has passed both drops", 180)
