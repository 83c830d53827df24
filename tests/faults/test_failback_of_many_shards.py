"""The former primary of many shards returns during an outage of the object store."""

from pagestore import PagestoreError

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.minio import CREDENTIALS
from tests.support.cluster import wait_until
from tests.support.open_bugs import check_promise
from tests.support.postgres import parse_lsn
from tests.support.wal_generator import WalGenerator, count_wrong_pages, make_key


def test_returning_server_serves_cached_layers_of_all_shards(
    minio, start_small_cluster, create_client
):
    def list_primaries():
        return {shard["server"] for shard in cluster.show_database("db")["shards"]}

    cluster = start_small_cluster(
        f"--object-store={minio.bucket_url}",
        f"{FAST_RETENTION_OPTION},rebalance-moves=0",
        environment=CREDENTIALS,
    )
    cluster.run("database", "create", "db", "--shards=24", "--stripe-size=1", "--retention=0")
    cluster.kill_node("shard-2")
    wait_until(lambda: list_primaries() == {"shard-1"}, "shard-1 has all shards")
    database, wal = create_client(cluster, 60).open_database("db"), WalGenerator()
    for block in range(256):
        wal.append_page_image(make_key(block))
    database.open_writer().append(wal.take_chunk())
    wait_until(
        lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) >= wal.end_lsn,
        "all pages are in published layers",
    )
    assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
    minio.begin_outage("kill")
    cluster.start_node("shard-2")
    cluster.kill_node("shard-1")
    wait_until(lambda: list_primaries() == {"shard-2"}, "all shards fail over")
    cluster.start_node("shard-1")
    database = create_client(cluster, 15).open_database("db")
    try:
        assert count_wrong_pages(database, wal.pages, wal.end_lsn) == 0
    except PagestoreError as error:
        check_promise(False, f"a read fails with primaries={list_primaries()}: {error}")
