"""Memory and stack use under many database copies and dropped relations."""

import contextlib

from pagestore import Fork, ForkId, PageKey, PagestoreError, Relation

from tests.support.cluster import MEMORY_CAP_FACTOR, read_peak_memory_ratio, wait_until
from tests.support.postgres import format_lsn
from tests.support.stored_objects import list_objects, parse_object_id
from tests.support.wal_generator import RELATION, TABLESPACE_OID, WalGenerator, make_key

SIZE_OPTIONS = ("--controllers=1", "--shard-servers=2", "--workers=1")


def get_peak_memory_ratio(cluster):
    ratios = [read_peak_memory_ratio(node.pid) for node in cluster.list_nodes("shard-server")]
    print(f"peak memory over budget: {ratios}")
    return max(ratios)


def test_timed_out_read_of_a_chain_of_copies_stops_no_server(start_cluster, create_client):
    copy_count = 200_000
    generator = WalGenerator()
    for block in range(5):
        for item_number in range(1, 201):
            generator.append_heap_insert(RELATION, block, item_number)
    for source_oid in range(5, 5 + copy_count):
        generator.append_database_copy(source_oid, source_oid + 1)
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=2048")
    cluster.run("database", "create", "db", "--shards=1")
    database = create_client(cluster).open_database("db")
    lsn = database.open_writer().append(generator.take_chunk())
    expected_page = database.get_page(make_key(0), lsn)

    relation = Relation(TABLESPACE_OID, 5 + copy_count, RELATION.relation_number)
    keys = [PageKey(relation, Fork.FSM, block) for block in (2, 10)]
    for _ in range(2):
        with contextlib.suppress(PagestoreError):
            create_client(cluster, retry_seconds=0.1).open_database("db").get_pages(keys, lsn)
    assert database.get_page(make_key(0, relation), lsn).content == expected_page.content
    assert all(node.pid for node in cluster.list_nodes())


def test_export_does_not_expand_dropped_copies(start_cluster, create_client):
    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=8")
    generator, writer = WalGenerator(), create_client(cluster).open_database("db").open_writer()
    for index in range(3000):
        generator.append_fork_creation(Relation(TABLESPACE_OID, 5, 16384 + index))
    for index in range(8640):
        if index % 100 == 0:
            writer.append(generator.take_chunk())
        generator.append_database_copy(5, 100_000 + index)
        generator.append_database_drop(100_000 + index)
    lsn = writer.append(generator.take_chunk())

    output_directory = cluster.directory / "export"
    cluster.run(
        "export", "db", f"--lsn={format_lsn(lsn)}", f"--output-directory={output_directory}"
    )
    assert len(list(output_directory.glob("base/*/[0-9]*"))) == 3000
    assert get_peak_memory_ratio(cluster) <= MEMORY_CAP_FACTOR


def test_day_of_broadcast_drops_fits_the_memory_budget(start_cluster, create_client):
    def list_relations(index):
        return [Relation(TABLESPACE_OID, 5, 16384 + 4 * index + offset) for offset in range(4)]

    def check_all_shards():
        fork_ids = [ForkId(list_relations(index)[0], Fork.INIT) for index in range(1000)]
        database = create_client(cluster, retry_seconds=120).open_database("db")
        assert not any(database.get_block_counts(fork_ids, lsn))
        assert get_peak_memory_ratio(cluster) <= 1.5

    cluster = start_cluster(*SIZE_OPTIONS, "--memory-mib=256")
    cluster.run("database", "create", "db", "--shards=64")
    generator = WalGenerator()
    writer = create_client(cluster, retry_seconds=120).open_database("db").open_writer()
    # TRUNCATE of an unlogged table every 2 s. The creation of its main forks is not logged.
    for index in range(1, 43_201):
        for relation in list_relations(index):
            generator.append_fork_creation(relation, Fork.INIT)
        generator.append_commit(1000 + index, list_relations(index - 1))
        if index % 100 == 0:
            lsn = writer.append(generator.take_chunk())
    check_all_shards()
    cluster.stop()
    cluster.start()
    check_all_shards()


def test_scrub_reclaims_dropped_relation_of_idle_database(start_cluster, create_client):
    def get_stored_bytes():
        return cluster.run_json("shard", "status", "db")["replicas"][0]["stored_bytes"]

    def is_compacted():
        return all(parse_object_id(path)[2] > 0 for path in list_objects(cluster, "layer"))

    def expire_chunk(chunk):
        lsn = format_lsn(writer.append(chunk))
        wait_until(
            lambda: cluster.show_database("db")["retention_lsn"] == lsn, "retention advances"
        )

    cluster = start_cluster(
        *SIZE_OPTIONS, "--memory-mib=256", "--controller-options=collection-interval=0.5"
    )
    cluster.run("database", "create", "db", "--shards=1", "--retention=0")
    generator, writer = WalGenerator(), create_client(cluster).open_database("db").open_writer()
    expire_chunk(generator.make_chunk(200, 200))
    wait_until(is_compacted, "the first layer is replaced")
    generator.append_commit(1000, [RELATION])
    expire_chunk(generator.take_chunk())
    assert get_stored_bytes() > 500_000

    cluster.run("scrub")  # As each worker does every 24 h.
    wait_until(lambda: (get_stored_bytes() or 0) < 100_000, "the relation is reclaimed")
