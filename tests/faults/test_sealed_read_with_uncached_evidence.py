"""In an outage of the object store, a sealed shard serves a cached page after its later image."""

import time

import pytest
from pagestore import Fork, PageKey, PagestoreError, Relation

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.faults.test_quarantine import (
    create_database,
    get_shard,
    move_shards,
    source,
    split_first_shard,
)
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn

__all__ = ["create_database", "source"]

READ_LEASE_SECONDS = 10


@pytest.mark.parametrize(
    "has_images",
    [False, pytest.param(True, marks=open_bug("bug-sealed-shard-ignores-idle-successor"))],
)
def test_cached_page_below_a_split_is_readable(
    minio, monkeypatch, source, create_database, create_client, has_images
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    database = create_database(
        f"--object-store={minio.bucket_url}",
        "--shard-server-options=disk-cache-mib=1",
        f"{FAST_RETENTION_OPTION},shard-failover-delay=120",
        server_count=2,
    )
    cluster = database.cluster
    source.run_sql("""
        CREATE TABLE item (note text);
        INSERT INTO item SELECT (
            SELECT string_agg(md5((id * 28 + part)::text), '') FROM generate_series(1, 28) part
        ) FROM generate_series(1, 8000) id""")
    database.select_page("item")
    relation = Relation(*map(int, database.relation.split("/")))
    lsn = parse_lsn(database.append_wal())
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == lsn, "the flush")
    cluster.run("database", "set-retention", "db", "--retention=3600")
    split_first_shard(database)
    database.append_wal()
    parent_server_name = get_shard(cluster, 1)["server"]
    [other_name] = {"shard-1", "shard-2"} - {parent_server_name}
    move_shards(cluster, other_name, 2, 3)
    # Neither disk cache can then hold the layers, and only the parent has the pages in memory.
    cluster.erase_disk(parent_server_name)
    cluster.start_node(parent_server_name)
    keys = [PageKey(relation, Fork.MAIN, block) for block in range(1000)]
    pages = create_client(cluster, 60).open_database("db").get_pages(keys, lsn)

    minio.begin_outage("kill")
    source.run_sql("CHECKPOINT")
    if has_images:
        source.run_sql("SELECT count(*) FROM item")
    database.append_wal()
    time.sleep(READ_LEASE_SECONDS)  # No lease from before the images remains.
    reader = create_client(cluster, 8 if has_images else 60).open_database("db")
    try:
        assert reader.get_pages(keys, lsn) == pages
    except PagestoreError as error:
        check_promise(False, f"a cached page is unreadable: {error}")
