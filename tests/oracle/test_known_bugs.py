"""Scenarios that have broken other page stores. Each also compares every page with recovery."""

import re

import pytest

from tests.oracle.comparison import PAGE_HEADER_SIZE, PAGE_SIZE, ZERO_PAGE
from tests.oracle.database import OracleDatabase
from tests.oracle.recording import Recording
from tests.support import postgres

ALL_VISIBLE, ALL_FROZEN = 1, 2
HEAP_BLOCKS_PER_VM_PAGE = 32672
FSM_FIRST_SLOT_OFFSET = 28 + 4095


class Scenario:
    """A server, and a database of 8 shards that starts from its base backup."""

    def __init__(self, server, create_database, stripe_size=1, keeps_history=True):
        self.server = server
        self.run_sql = server.run_sql
        self.database = create_database(Recording.start(server), 8, stripe_size, keeps_history)

    def create_table(self, page_count):
        """Creates the table items with one row on each page; id is the block number."""
        self.run_sql("CREATE TABLE items (id int, body text) WITH (fillfactor = 10)")
        self.insert_rows(0, page_count)

    def insert_rows(self, first_id, end_id):
        rows = f"SELECT id, repeat('x', 400) FROM generate_series({first_id}, {end_id - 1}) id"
        self.run_sql(f"INSERT INTO items {rows}")

    def truncate_table(self, page_count):
        self.run_sql(f"DELETE FROM items WHERE ctid >= '({page_count},0)'; VACUUM items")
        assert int(self.run_sql("SELECT pg_relation_size('items')")) == page_count * PAGE_SIZE

    def compare_now(self):
        """Appends the new WAL during a split, compares the result, and returns its LSN."""
        lsn = self.server.mark_lsn()
        self.database.ingest_and_compare([lsn])
        return lsn

    def get_page(self, fork, block, lsn, relation_name="items"):
        path = self.run_sql(f"SELECT pg_relation_filepath('{relation_name}')")
        return self.database.get_page(path.replace("base", "1663"), fork, block, lsn)

    def get_vm_bits(self, heap_block, lsn):
        vm_block, index = divmod(heap_block, HEAP_BLOCKS_PER_VM_PAGE)
        return (
            self.get_page("vm", vm_block, lsn)[PAGE_HEADER_SIZE + index // 4] >> index % 4 * 2 & 3
        )


@pytest.fixture
def scenario(start_server, create_database):
    return Scenario(start_server(), create_database)


def test_one_abort_record_drops_thousands_of_tables(scenario):
    scenario.create_table(300)
    creations = "SELECT format('CREATE TABLE t%s (id int)', id) FROM generate_series(1, 3000) id"
    scenario.run_sql(f"VACUUM items; BEGIN; {creations} \\gexec\nPREPARE TRANSACTION 'tables'")
    scenario.run_sql("UPDATE items SET id = id")
    before_lsn = scenario.compare_now()
    scenario.run_sql("ROLLBACK PREPARED 'tables'")
    after_lsn = scenario.compare_now()
    before, after = (scenario.database.verify(lsn)["fork_count"] for lsn in (before_lsn, after_lsn))
    assert before - after == 3000


def test_row_locks_clear_only_the_all_frozen_bit(scenario):
    scenario.create_table(10)
    scenario.run_sql("VACUUM FREEZE items; SELECT id FROM items WHERE id = 2 FOR UPDATE")
    scenario.run_sql("BEGIN; UPDATE items SET body = '' WHERE id = 5; PREPARE TRANSACTION 'open'")
    scenario.run_sql("SELECT id FROM items WHERE id = 5 FOR KEY SHARE")
    lsn = scenario.compare_now()
    bits = [scenario.get_vm_bits(block, lsn) for block in (1, 2, 5)]
    assert bits == [ALL_VISIBLE | ALL_FROZEN, ALL_VISIBLE, 0]
    assert scenario.database.verify(lsn)["record_counts"]["Heap2/LOCK_UPDATED"] == 1


def test_truncation_keeps_the_vm_bits_before_the_cut(scenario):
    scenario.create_table(1000)
    scenario.run_sql("VACUUM items")
    for page_count in (504, 501):
        scenario.truncate_table(page_count)
        scenario.run_sql("UPDATE items SET body = '' WHERE id = 3")
        lsn = scenario.compare_now()
        bits = [scenario.get_vm_bits(block, lsn) for block in (3, page_count - 1, page_count)]
        assert bits == [0, ALL_VISIBLE, 0]
    scenario.insert_rows(501, 800)
    scenario.compare_now()


def test_map_forks_of_a_large_table_are_truncated_exactly(start_server, create_database):
    scenario = Scenario(
        start_server({"full_page_writes": "off"}), create_database, keeps_history=False
    )
    scenario.create_table(HEAP_BLOCKS_PER_VM_PAGE + 4000)
    scenario.run_sql("VACUUM items")
    for page_count in (HEAP_BLOCKS_PER_VM_PAGE + 1500, HEAP_BLOCKS_PER_VM_PAGE):
        scenario.truncate_table(page_count)
        scenario.run_sql("UPDATE items SET body = body WHERE id % 1000 = 0; VACUUM items")
        lsn = scenario.compare_now()
    scenario.database.wait_for_retention()
    scenario.database.restart_cluster()
    scenario.database.compare_with_recovery(lsn)


def test_vm_clear_keeps_the_page_lsn_and_is_not_lost(scenario):
    scenario.create_table(10)
    scenario.run_sql("VACUUM items")
    set_lsn = scenario.compare_now()
    scenario.run_sql("UPDATE items SET body = '' WHERE id = 4")
    clear_lsn = scenario.compare_now()
    lsns = (clear_lsn, set_lsn, clear_lsn)
    assert [scenario.get_vm_bits(4, lsn) for lsn in lsns] == [0, ALL_VISIBLE, 0]
    assert scenario.get_page("vm", 0, set_lsn)[:8] == scenario.get_page("vm", 0, clear_lsn)[:8]


def test_vm_bit_does_not_reappear_at_a_lagging_shard_with_the_page_lsn_as_hint(
    start_server, start_cluster
):
    cluster = start_cluster("--shard-servers=1", "--memory-mib=1024", has_hooks=True)
    server = start_server()
    database = OracleDatabase(cluster, "lagging", Recording.start(server))
    database.create(shard_count=1, stripe_size=1, keeps_history=True)
    server.run_sql("CREATE TABLE items AS SELECT 1 id; CREATE TABLE others AS SELECT 1 id; VACUUM")
    set_lsn = server.mark_lsn()
    database.append(set_lsn)

    def read_page(relation_name, fork, lsn, hint):
        path = server.run_sql(f"SELECT pg_relation_filepath('{relation_name}')")
        hint_option = f"--not-modified-since={postgres.format_lsn(hint)}"
        return database.get_page(path.replace("base", "1663"), fork, 0, lsn, hint_option)

    vm_page = read_page("items", "vm", set_lsn, 0)
    other_page = read_page("others", "main", set_lsn, 0)
    assert vm_page[PAGE_HEADER_SIZE] & ALL_VISIBLE
    page_lsn = int.from_bytes(vm_page[:4], "little") << 32 | int.from_bytes(vm_page[4:8], "little")
    with cluster.hold_at_hook("hold.shard.replay.1"):
        # The shard subscribes again in the log's next epoch, which is where the hook holds it.
        for node in cluster.list_nodes("log-server"):
            cluster.restart_node(node.name)
        cluster.wait_for_hook("hold.shard.replay.1")
        server.run_sql("UPDATE items SET id = 2")
        clear_lsn = server.mark_lsn()
        database.append(clear_lsn)
        assert read_page("others", "main", clear_lsn, set_lsn) == other_page
        with pytest.raises(RuntimeError, match="did not reach"):
            read_page("items", "vm", clear_lsn, page_lsn)
    assert read_page("items", "vm", clear_lsn, page_lsn)[PAGE_HEADER_SIZE] == 0
    database.compare_with_recovery(clear_lsn)


def test_image_is_visible_only_from_the_end_of_its_record(scenario):
    scenario.create_table(1)
    scenario.run_sql("CHECKPOINT")
    before_lsn = scenario.server.mark_lsn()
    scenario.run_sql("DELETE FROM items")
    after_lsn = scenario.compare_now()
    start_lsn, line = postgres.find_record(scenario.server.wal_directory, before_lsn, "--rmgr=Heap")
    assert re.search("DELETE.*FPW", line)
    old_page, new_page = (scenario.get_page("main", 0, lsn) for lsn in (before_lsn, after_lsn))
    end_lsn = int.from_bytes(new_page[:4], "little") << 32 | int.from_bytes(new_page[4:8], "little")
    assert start_lsn < end_lsn and old_page != new_page
    pages = [scenario.get_page("main", 0, lsn) for lsn in (start_lsn, end_lsn - 1, end_lsn)]
    assert pages == [old_page, old_page, new_page]


def test_update_across_pages_clears_both_vm_bits(scenario):
    scenario.run_sql(
        """CREATE TABLE items AS SELECT id, repeat('x', 1000) body FROM generate_series(1, 70) id;
        DELETE FROM items WHERE ctid >= '(6,0)' AND ctid < '(6,5)';
        VACUUM items;
        CHECKPOINT"""
    )
    new_ctid = scenario.run_sql("UPDATE items SET body = body WHERE id = 1 RETURNING ctid")
    assert new_ctid.startswith("(6,")
    lsn = scenario.compare_now()
    assert [scenario.get_vm_bits(block, lsn) for block in (0, 1, 6)] == [0, ALL_VISIBLE, 0]


@pytest.mark.parametrize("wal_log_hints", ["off", "on"])
def test_fsm_has_no_space_past_a_truncation(start_server, create_database, wal_log_hints):
    scenario = Scenario(start_server({"wal_log_hints": wal_log_hints}), create_database)
    scenario.create_table(600)
    scenario.run_sql("VACUUM items; CHECKPOINT")
    scenario.truncate_table(200)
    scenario.run_sql("CHECKPOINT")
    scenario.server.crash()
    scenario.server.start()
    slots = scenario.get_page("fsm", 2, scenario.compare_now())[FSM_FIRST_SLOT_OFFSET:]
    assert all(slots[:200]) and not any(slots[200:])
    scenario.insert_rows(200, 300)
    scenario.compare_now()


def test_skipped_blocks_read_as_zeros_also_after_a_truncation(scenario):
    # A hash index allocates buckets by logging only the last new page. TRUNCATE within the creating
    # transaction keeps the relation number.
    scenario.run_sql(
        """BEGIN;
        CREATE TABLE items (id int);
        CREATE INDEX buckets ON items USING hash (id);
        INSERT INTO items SELECT generate_series(1, 30000);
        TRUNCATE items;
        INSERT INTO items SELECT generate_series(1, 11000);
        COMMIT"""
    )
    lsn = scenario.compare_now()
    block_count = int(scenario.run_sql("SELECT pg_relation_size('buckets')")) // PAGE_SIZE
    assert scenario.get_page("main", block_count - 2, lsn, "buckets") == ZERO_PAGE


def test_historical_reads_do_not_change_later_sizes(scenario):
    scenario.create_table(100)
    lsns = [scenario.server.mark_lsn()]
    scenario.insert_rows(100, 300)
    lsns.append(scenario.server.mark_lsn())
    scenario.truncate_table(50)
    lsns.append(scenario.server.mark_lsn())
    scenario.run_sql("DROP TABLE items")
    lsns.append(scenario.server.mark_lsn())
    scenario.database.ingest_and_compare(lsns)
    scenario.database.restart_cluster()
    for lsn in (*lsns, *reversed(lsns)):
        scenario.database.verify(lsn)


def test_init_forks_survive_a_split_and_a_restart(start_server, create_database):
    server = start_server()
    script = "CREATE UNLOGGED TABLE {0} (id int PRIMARY KEY); CREATE INDEX ON {0} USING hash (id);"
    server.run_sql(script.format("imported") + "INSERT INTO imported VALUES (1)")
    scenario = Scenario(server, create_database)
    server.run_sql("".join(script.format(f"logged_{index}") for index in range(5)))
    lsn = scenario.compare_now()
    scenario.database.restart_cluster()
    scenario.database.compare_with_recovery(lsn)
    for name in ("imported_pkey", "logged_4_pkey"):
        assert scenario.get_page("init", 0, lsn, name) != ZERO_PAGE


def test_database_copies_keep_the_template_as_of_their_creation(scenario):
    scenario.run_sql("CREATE DATABASE origin")
    scenario.run_sql("CREATE TABLE items AS SELECT generate_series(1, 30000) id", "origin")
    for strategy in ("file_copy", "wal_log"):
        scenario.run_sql(f"CREATE DATABASE {strategy} TEMPLATE origin STRATEGY {strategy}")
        scenario.run_sql("DELETE FROM items WHERE id > 9000; UPDATE items SET id = -id", "origin")
        scenario.run_sql("VACUUM items", "origin")
        scenario.compare_now()
    scenario.run_sql("DROP DATABASE origin")
    scenario.database.restart_cluster()
    scenario.compare_now()


def test_relation_numbers_at_the_sign_bit_are_reused_without_old_content(scenario):
    # Binary upgrade mode lets a session choose relation numbers. Only recent minor releases also
    # require the attribute versions.
    scenario.server.stop()
    scenario.server.start("-b")
    for row_count in (5000, 300):
        for index, number in enumerate((2**23, 2**31, 2**32 - 1)):
            oid = 100000 + 10 * index
            scenario.run_sql(
                f"""DROP TABLE IF EXISTS items_{index};
                CHECKPOINT;
                SELECT binary_upgrade_set_next_heap_pg_class_oid({oid}),
                    binary_upgrade_set_next_pg_type_oid({oid + 1}),
                    binary_upgrade_set_next_array_pg_type_oid({oid + 2}),
                    binary_upgrade_set_next_heap_relfilenode('{number}');
                SELECT format('SELECT %s(%L)', proname, '{{}}') FROM pg_proc
                    WHERE proname = 'binary_upgrade_set_next_attribute_versions' \\gexec
                CREATE TABLE items_{index} ();
                INSERT INTO items_{index} SELECT FROM generate_series(1, {row_count})"""
            )
            assert scenario.run_sql(f"SELECT pg_relation_filenode('items_{index}')") == str(number)
        if row_count == 5000:
            scenario.run_sql("VACUUM")
        scenario.compare_now()


def test_relation_over_one_gigabyte(start_server, create_database):
    server = start_server({"full_page_writes": "off"})
    scenario = Scenario(server, create_database, stripe_size=2048)
    scenario.create_table(140000)
    scenario.compare_now()
    scenario.truncate_table(131000)
    scenario.compare_now()
