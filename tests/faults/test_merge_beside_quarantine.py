"""Two shards without quarantined keys merge, whatever a third shard has quarantined."""

import struct

import pytest
from pagestore import PagestoreError

from tests.support.log_servers import SIZE_OPTIONS
from tests.support.wal_generator import (
    PAGE_SIZE,
    XLOG_MANAGER,
    WalGenerator,
    make_key,
    pack_relation,
)


def append_contradicting_hint_image(wal, key):
    page = wal.pages[key][:4000] + b"mismatch" + wal.pages[key][4008:]
    reference = struct.pack("<BBHHHB", 0, 0x10, 0, PAGE_SIZE, 0, 2) + pack_relation(key.relation)
    wal.append_record(XLOG_MANAGER, 0xA0, reference + struct.pack("<I", key.block) + page)


@pytest.mark.parametrize(
    "failed_key_count",
    [100, 250],
)
def test_healthy_shards_merge(start_cluster, create_client, failed_key_count):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=3", "--stripe-size=1")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    shard_map = database.get_route().map
    keys = [key for key in map(make_key, range(1500)) if shard_map.find_owner(key, 1).id == 3]
    failed_lsns = {}
    for key in keys[:failed_key_count]:
        wal.append_page_image(key)
        failed_lsns[key] = wal.append_page_delta(key)
        append_contradicting_hint_image(wal, key)
    lsn = database.open_writer().append(wal.take_chunk())
    database.get_page(keys[0], lsn)
    for key, failed_lsn in failed_lsns.items():
        with pytest.raises(PagestoreError, match="corruption"):
            database.get_page(key, failed_lsn)

    result = cluster.run("shard", "merge", "db", "--shard=1", "--with=2", check=False)

    assert result.returncode == 0, result.stderr.decode()
