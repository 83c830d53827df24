"""The copy of a page with an intact image stays readable while an earlier version is damaged."""

import pytest
from pagestore import Fork, PageKey, PagestoreError, Relation

from tests.faults.test_damaged_earlier_version import (
    append_wal,
    create_released_page,
    damage_layers,
    list_layers_with_row,
    server,
)
from tests.support.cluster import Cluster
from tests.support.open_bugs import check_promise

__all__ = ["server"]


@pytest.mark.parametrize("is_damaged", [False, True], ids=["control", "damaged"])
def test_split_keeps_a_copied_page_readable(server, tmp_path, create_client, is_damaged):
    with Cluster(tmp_path / "cluster") as cluster:
        key = create_released_page(cluster, server, create_client)
        cluster.stop()
        damage_layers(cluster, list_layers_with_row(cluster) if is_damaged else [])
        cluster.start()
        server.run_sql("CHECKPOINT; INSERT INTO items VALUES ('second')")
        server.run_sql("CREATE DATABASE clone TEMPLATE postgres STRATEGY FILE_COPY OID 50000")
        lsn = append_wal(cluster, server)
        number = int(server.run_sql("SELECT pg_relation_filenode('items')"))
        copied_key = PageKey(Relation(1663, 50000, number), Fork.MAIN, 0)
        database = create_client(cluster, 10).open_database("db")
        expected_page = database.get_page(key, lsn)
        assert database.get_page(copied_key, lsn) == expected_page
        cluster.run("shard", "split", "db", "--shard=1")
        assert database.get_page(key, lsn) == expected_page
        try:
            assert database.get_page(copied_key, lsn) == expected_page
        except PagestoreError as error:
            check_promise(False, str(error))
