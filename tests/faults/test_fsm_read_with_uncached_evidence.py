"""In an outage of the object store, an FSM leaf needs no version before its heap page's image."""

import pytest
from pagestore import Fork, PageKey, PagestoreError, Relation

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.faults.test_quarantine import create_database, source
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import parse_lsn

__all__ = ["create_database", "source"]


@pytest.mark.parametrize(
    ("has_outage", "updates_slots"),
    [
        (False, True),
        (True, True),
        pytest.param(True, False, marks=open_bug("bug-sealed-shard-ignores-idle-successor")),
    ],
)
def test_leaf_is_readable_after_a_hint_image(
    minio, monkeypatch, source, create_database, create_client, has_outage, updates_slots
):
    for name, value in CREDENTIALS.items():
        monkeypatch.setenv(name, value)
    database = create_database(
        f"--object-store={minio.bucket_url}",
        "--shard-server-options=disk-cache-mib=1",
        FAST_RETENTION_OPTION,
    )
    cluster = database.cluster
    source.run_sql("""
        CREATE TABLE item (note text);
        INSERT INTO item SELECT (
            SELECT string_agg(md5((id * 28 + part)::text), '') FROM generate_series(1, 28) part
        ) FROM generate_series(1, 8000) id;
        CREATE TABLE filler AS SELECT md5(id::text) FROM generate_series(1, 200000) id""")
    database.select_page("item")
    relation = Relation(*map(int, database.relation.split("/")))
    leaf_key = PageKey(relation, Fork.FSM, 2)
    lsn = parse_lsn(database.append_wal())
    reader = create_client(cluster).open_database("db")
    reader.get_page(leaf_key, lsn)
    cluster.run("database", "set-retention", "db", "--retention=0")
    wait_until(lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == lsn, "the flush")
    cluster.run("database", "set-retention", "db", "--retention=3600")
    cluster.erase_disk("shard-1")
    cluster.start_node("shard-1")
    reader.get_page(leaf_key, lsn)

    if has_outage:
        minio.begin_outage("kill")
    source.run_sql("CHECKPOINT")
    # Each pruning follows the page's hint image, and updates its slot. Without a pruning, the slots
    # depend on the earlier versions of more pages than the disk cache holds.
    for block in (499, 500) if updates_slots else range(50, 1000, 50):
        deletion = f"DELETE FROM item WHERE ctid = '({block},1)';" if updates_slots else ""
        source.run_sql(f"""
            {deletion}
            SELECT count(*) FROM item WHERE ctid >= '({block},1)' AND ctid < '({block},9)'""")
    lsn = parse_lsn(database.append_wal())
    reader = create_client(cluster, 8).open_database("db")
    assert reader.get_page(PageKey(relation, Fork.MAIN, 500), lsn).is_present
    try:
        assert reader.get_page(leaf_key, lsn).is_present
    except PagestoreError as error:
        check_promise(False, f"the cached leaf is unreadable: {error}")
