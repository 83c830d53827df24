"""The repair of a merged shard's layer from the log keeps a dropped relation dropped."""

import pytest
from pagestore import Fork, ForkId, Relation

from tests.faults import actions
from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.support.cluster import wait_until
from tests.support.log_servers import SIZE_OPTIONS
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import flip_bit, list_objects, parse_object_id
from tests.support.wal_generator import XLOG_MANAGER, WalGenerator, make_key


def append_noop(wal):
    wal.append_main_data(XLOG_MANAGER, 0x20, bytes(8))


@pytest.mark.parametrize(
    ("merges_shards", "damages_layer"),
    [
        (False, True),
        (True, False),
        (True, True),
    ],
)
def test_dropped_relation_stays_dropped(start_cluster, create_client, merges_shards, damages_layer):
    cluster = start_cluster(*SIZE_OPTIONS, FAST_RETENTION_OPTION, has_hooks=True)
    cluster.activate_hook("hold.retention.backup")  # The repair needs the expired log.
    cluster.run("database", "create", "db", "--shards=4", "--retention=0")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    relations_by_shard_id = {
        database.get_route().map.find_owner(make_key(0, relation), wal.end_lsn).id: relation
        for relation in (Relation(1663, 5, number) for number in range(16384, 16400))
    }
    kept_key, dropped_key = (make_key(0, relations_by_shard_id[shard_id]) for shard_id in (1, 2))
    writer = database.open_writer()
    for key in (kept_key, dropped_key):
        wal.append_fork_creation(key.relation)
        wal.append_page_image(key)
    writer.append(wal.take_chunk())
    wal.append_commit(1000, [dropped_key.relation])
    append_noop(wal)  # A barrier expires only below the retention LSN.
    lsn = writer.append(wal.take_chunk())

    def has_only_layer_of(shard_id):
        shard_ids = [parse_object_id(path)[0] for path in list_objects(cluster, "layer")]
        retention_lsn = parse_lsn(cluster.show_database("db")["retention_lsn"])
        return retention_lsn == lsn and shard_ids.count(shard_id) == 1 and 2 not in shard_ids

    wait_until(lambda: has_only_layer_of(1), "retention has emptied shard 2")
    if merges_shards:
        cluster.run("shard", "merge", "db", "--shard=1", "--with=2")
    append_noop(wal)  # The merged shard owns its LSN.
    lsn = writer.append(wal.take_chunk())
    assert not database.get_page(dropped_key, lsn).is_present
    shard_id = 5 if merges_shards else 1
    wait_until(lambda: has_only_layer_of(shard_id), "retention reaches the commit LSN")

    if damages_layer:
        flip_bit(max(list_objects(cluster, "layer"), key=parse_object_id), 100)
    actions.erase_shard_caches(cluster)

    assert database.get_page(kept_key, lsn).content == wal.pages[kept_key]
    is_present = database.get_page(dropped_key, lsn).is_present
    block_count = database.get_block_count(ForkId(dropped_key.relation, Fork.MAIN), lsn)
    assert not is_present and block_count is None, (
        f"the dropped relation has is_present={is_present} block_count={block_count}"
    )
