"""A repair routes the log again, and can see a creation that the first cursor had not seen."""

import pytest
from pagestore import Fork, ForkId, PageKey, Relation

from tests.faults.generated_database import FAST_RETENTION_OPTION
from tests.faults.test_repair_after_merge import append_noop
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn
from tests.support.stored_objects import list_objects
from tests.support.wal_generator import RELATION, WalGenerator, make_key


@pytest.mark.parametrize("copies_database", [False, True])
def test_drop_still_hides_fsm_pieces_of_a_truncation(
    start_small_cluster, create_client, copies_database
):
    def append_and_expire():
        append_noop(wal)  # A barrier expires only below the retention LSN.
        writer.append(wal.take_chunk())
        cluster.run("database", "set-retention", "db", "--retention=0")
        wait_until(
            lambda: parse_lsn(cluster.show_database("db")["retention_lsn"]) == wal.end_lsn,
            "retention reaches the commit LSN",
        )

    def find_owner_id(key):
        return database.get_route().map.find_owner(key, wal.end_lsn).id

    cluster = start_small_cluster(FAST_RETENTION_OPTION, shard_server_count=1)
    cluster.run("database", "create", "db", "--shards=8")
    database, wal = create_client(cluster).open_database("db"), WalGenerator()
    fsm_key = PageKey(RELATION, Fork.FSM, 0)
    assert find_owner_id(fsm_key) != find_owner_id(make_key(0))
    other_keys = (make_key(0, Relation(1663, 5, number)) for number in range(20000, 21000))
    kept_key = next(key for key in other_keys if find_owner_id(key) == find_owner_id(fsm_key))
    writer = database.open_writer()
    wal.append_page_image(kept_key)
    wal.append_fork_creation(RELATION)
    database.get_page(kept_key, writer.append(wal.take_chunk()))
    log_names = [node.name for node in cluster.list_nodes("log-server")]
    cluster.kill_node(*log_names)
    for name in log_names:
        cluster.start_node(name)
    wal.append_truncation(RELATION, 0)
    wal.append_commit(1000, [RELATION])
    append_and_expire()
    metric_name = "pagestore_router_broadcast_barriers_total"
    assert any(cluster.read_metrics(name)[metric_name] for name in log_names)

    cluster.kill_node("shard-1")
    for path in list_objects(cluster, "layer"):
        path.unlink(missing_ok=True)
    cluster.erase_disk("shard-1")
    cluster.start_node("shard-1")
    assert database.get_page(kept_key, wal.end_lsn).content == wal.pages[kept_key]

    if copies_database:
        wal.append_database_copy(5, 6)
        append_and_expire()
    assert database.get_block_count(ForkId(RELATION, Fork.FSM), wal.end_lsn) is None
    assert not database.get_page(fsm_key, wal.end_lsn).is_present
