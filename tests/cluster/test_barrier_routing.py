"""A barrier should reach only the shards that own a key of its relation or database."""

import pytest
from pagestore import Fork, PageKey, parse_lsn

from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.open_bugs import check_promise, open_bug
from tests.support.wal_generator import RELATION, WalGenerator, make_key


@open_bug("bug-barriers-reach-every-shard")
@pytest.mark.parametrize("drops_database", [False, True])
def test_drop_reaches_only_the_owners(start_cluster, create_client, drops_database):
    # The piece counts of a replica end when it closes.
    options = ["--memory-mib=256", "--shard-server-options=idle-timeout=3600"]
    cluster = start_cluster(*SIZE_OPTIONS, *options)
    cluster.run("database", "create", "db", "--shards=8")
    database, wal = create_client(cluster, 120).open_database("db"), WalGenerator()
    wal.append_page_image(make_key(0))
    lsn = wal.append_database_drop(5) if drops_database else wal.append_commit(1000, [RELATION])
    database.open_writer().append(wal.take_chunk())

    def list_current_replicas():
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        is_current = all(parse_lsn(replica["replayed_lsn"] or "0/0") >= lsn for replica in replicas)
        return replicas if is_current else []

    receiver_ids = {
        replica["id"]
        for replica in wait_until(list_current_replicas, "all shards have replayed the drop")
        if any(kind.startswith("drop") for kind in replica["piece_counts"])
    }
    shard_map = database.get_route().map
    # A fork's size key is hashed with its block 0.
    owner_ids = {shard_map.find_owner(PageKey(RELATION, fork, 0), lsn).id for fork in Fork}
    assert shard_map.find_owner(make_key(0), lsn).id in receiver_ids
    check_promise(receiver_ids <= owner_ids, f"{receiver_ids=} {owner_ids=}")
