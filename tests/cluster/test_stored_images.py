"""The images that warm replicas and merged shards must have."""

from pagestore import Fork, ForkId, PageKey, Relation

from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn
from tests.support.wal_generator import RELATION, TABLESPACE_OID, WalGenerator

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=2", "--workers=1", "--memory-mib=256")


def test_warm_replica_serves_fsm_images_of_retention(start_cluster, create_client):
    def has_warm_replica():
        database.get_block_counts([ForkId(RELATION)], lsn)
        replicas = cluster.run_json("shard", "status", "db")["replicas"]
        return sum(replica["replayed_lsn"] == format_lsn(lsn) for replica in replicas) == 2

    def has_passed_retention():
        return has_warm_replica() and cluster.show_database("db")["retention_lsn"] == format_lsn(
            lsn
        )

    cluster = start_cluster(
        *SIZE_OPTIONS,
        "--controller-options=warm-replica-reads=1,collection-interval=1",
        "--shard-server-options=copy-local-objects=true",
    )
    cluster.run("database", "create", "db", "--shards=1")
    generator, database = WalGenerator(), create_client(cluster).open_database("db")
    for block in range(4):
        generator.append_heap_insert(RELATION, block, 1, bytes(7000))
    generator.append_database_copy(5, 6)
    generator.append_heap_insert(RELATION, 4, 1, bytes(7000))
    lsn = database.open_writer().append(generator.take_chunk())
    wait_until(has_warm_replica, "the shard has a warm replica")
    cluster.run("database", "set-retention", "db", "--retention=1")
    wait_until(has_passed_retention, "retention has passed the copy")

    database = create_client(cluster).open_database("db")
    cluster.kill_node("controller-1", cluster.show_database("db")["shards"][0]["server"])
    key = PageKey(Relation(TABLESPACE_OID, 6, RELATION.relation_number), Fork.FSM, 2)
    assert database.get_page(key, lsn).is_present


def test_merged_layer_has_at_most_512_deltas_after_an_image(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS)
    cluster.run("database", "create", "db", "--shards=2")
    generator, writer = WalGenerator(), create_client(cluster).open_database("db").open_writer()
    generator.append_heap_insert(RELATION, 0, 1)
    for _ in range(7):
        for _ in range(250):
            generator.append_row_lock(RELATION, 0, 1)
        writer.append(generator.take_chunk())
        for shard_id in (1, 2):  # A migration flushes.
            cluster.run("shard", "migrate", "db", f"--shard={shard_id}")
    cluster.run("shard", "merge", "db", "--shard=1", "--with=2")
    generator.append_fork_creation(Relation(TABLESPACE_OID, 5, 16385))
    writer.append(generator.take_chunk())

    history = cluster.run_json("page", "explain", "db", f"--relation={RELATION}", "--block=0")
    assert len(history["versions"]) <= 513
