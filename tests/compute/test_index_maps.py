"""The free pages of indexes across a clean restart."""

import pytest


@pytest.mark.parametrize("initdb_options", [(), ("--data-checksums",)], ids=["plain", "checksums"])
def test_index_reuses_its_free_pages_after_each_restart(
    cluster, create_database, start_compute, initdb_options
):
    create_database(*initdb_options)
    compute = start_compute(autovacuum="off")
    compute.run_sql("create table post (tags int[])", "create index tags on post using gin (tags)")
    page_counts = []
    for _ in range(3):
        [(page_count,)] = compute.run_sql(
            "insert into post select array[1, 2, 3, g % 5] from generate_series(1, 20000) g",
            "select gin_clean_pending_list('tags')",
            "select pg_relation_size('tags') / 8192",
        )
        page_counts.append(page_count)
        compute.stop()
        assert "index_maps_not_saved" not in compute.read_log()
        compute = start_compute(autovacuum="off")
    assert page_counts[-1] < 1.3 * page_counts[0]
    query = "select count(*) from post where tags @> array[4]"
    assert compute.run_sql("set enable_seqscan = off", query) == [(12_000,)]
    cluster.verify_database("db")


def test_pages_that_an_index_has_reused_are_not_free_after_a_restart(
    create_database, start_compute
):
    """The first page split after each start would read every page that the map lists."""
    create_database()
    insert = "insert into post select array[1, 2, 3, g % 5] from generate_series(1, {}) g"
    free_count_query = "select count(*) from pg_freespace('tags') where avail > 0"
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "create extension pg_freespacemap",
        "create table post (tags int[])",
        "create index tags on post using gin (tags)",
        insert.format(10_000),
        "select gin_clean_pending_list('tags')",
    )
    compute.stop()
    compute = start_compute(autovacuum="off")
    assert compute.run_sql(free_count_query) > [(50,)]
    assert compute.run_sql(insert.format(20_000), free_count_query) == [(0,)]
    compute.stop()
    assert start_compute(autovacuum="off").run_sql(free_count_query) == [(0,)]
