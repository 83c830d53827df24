"""State that PostgreSQL leaves to a checkpoint, and that the WAL lacks."""

import struct
from contextlib import contextmanager

import psycopg2
import pytest

from tests.compute.test_wal_serve import format_conninfo, password_path, start_wal_server
from tests.mount.mounting import Mount
from tests.oracle.database import OracleDatabase
from tests.oracle.sources import wait_for_replay, wait_for_result
from tests.support import postgres
from tests.support.compute import Compute
from tests.support.open_bugs import check_promise, open_bug
from tests.support.postgres import PostgresServer

__all__ = ["password_path", "start_wal_server"]

SETTINGS = {"autovacuum": "off", "max_prepared_transactions": 2}

# Each sequence is logged with log_cnt > 0 by the statement, or else by the copy of its database.
SEQUENCES = {
    "copied": ("", ""),
    "descending": ("INCREMENT -7 CACHE 5", ""),
    "large": (f"START {2**63 - 40 * 2**40} INCREMENT {2**40}", ""),
    "restarted": ("", "ALTER SEQUENCE restarted START WITH 2"),
    "retyped": ("MAXVALUE 1000 INCREMENT 3", "ALTER SEQUENCE retyped AS int"),
    "relogged": ("", "ALTER SEQUENCE relogged SET UNLOGGED; ALTER SEQUENCE relogged SET LOGGED"),
    "aborted": ("INCREMENT 5", "BEGIN; ALTER SEQUENCE aborted INCREMENT 1; ROLLBACK"),
    "prepared": ("", ""),
    # Both of its catalog rows get a multixact with an aborted update.
    "locked": (
        "",
        """BEGIN; SELECT FROM pg_class JOIN pg_sequence ON oid = seqrelid
        WHERE relname = 'locked' FOR UPDATE; SAVEPOINT first; ALTER SEQUENCE locked INCREMENT 9;
        ROLLBACK""",
    ),
}
REPEATED_VALUES = "SELECT name FROM drawn GROUP BY name, value HAVING count(*) > 1 ORDER BY 1"


def format_draw(name, count):
    return f"INSERT INTO drawn SELECT '{name}', nextval('{name}') FROM generate_series(1, {count})"


def run_script(server, script, database="tenant"):
    """Runs a psql script on a compute or a stock server."""
    arguments = ["-XAtq", f"--dbname={server.conninfo} dbname={database}", "--set=ON_ERROR_STOP=1"]
    return postgres.run_program("psql", *arguments, input_text=script)[0].strip()


def draw_unlogged_values(server):
    run_script(server, "CREATE DATABASE seed", "postgres")
    statements = ["CREATE TABLE drawn (name text, value bigint)"]
    for name, (options, _) in SEQUENCES.items():
        statements += [f"CREATE SEQUENCE {name} {options}", format_draw(name, 1)]
    statements += ["CREATE SEQUENCE bounded MAXVALUE 5", "SELECT nextval('bounded')"]
    statements += ["CREATE SEQUENCE dropped", "SELECT nextval('dropped')"]
    statements += ["VACUUM FULL pg_class, pg_sequence"]
    run_script(server, ";".join(statements), "seed")
    run_script(server, "CREATE DATABASE tenant TEMPLATE seed", "postgres")
    statements = [statement for _, statement in SEQUENCES.values()]
    statements += [format_draw(name, 10) for name in SEQUENCES]
    statements += ["DROP SEQUENCE dropped", "CHECKPOINT", "BEGIN", "SAVEPOINT first"]
    statements += ["ALTER SEQUENCE prepared INCREMENT 100", format_draw("prepared", 1)]
    statements += ["ALTER SEQUENCE prepared START WITH 2", format_draw("prepared", 10)]
    run_script(server, ";".join([*statements, "PREPARE TRANSACTION 'first'", "CHECKPOINT"]))


def check_sequences(server):
    statements = ["COMMIT PREPARED 'first'", *(format_draw(name, 5) for name in SEQUENCES)]
    assert run_script(server, ";".join([*statements, REPEATED_VALUES])) == ""
    assert run_script(server, "SELECT last_value FROM bounded") == "5"


@contextmanager
def start_restored_server(cluster, directory):
    cluster.run("restore", "db", f"--output-directory={directory}")
    postgres.grant_to_server_user(directory)
    with PostgresServer(directory) as server:
        server.start("--listen_addresses=", "--fsync=off")
        yield server


def check_each_successor(cluster, start_compute, scratch_directory, check_server, *options):
    """Calls check_server with a restore, a mount, a branch's compute and the next compute."""
    with start_restored_server(cluster, scratch_directory / "restored") as server:
        check_server(server)
    database = OracleDatabase(cluster, "db", None)
    with Mount(database, "--read-timeout=30", scratch_directory) as mount:
        mount.start()
        with PostgresServer(mount.mount_point) as server:
            server.start("--listen_addresses=", "--fsync=off")
            check_server(server)
    cluster.run("database", "branch", "copy", "--from=db")
    with Compute(cluster, "copy", scratch_directory / "branch") as branch:
        branch.start(settings=SETTINGS)
        check_server(branch)
    successor = start_compute(*options, **SETTINGS)
    check_server(successor)
    successor.stop()
    cluster.run("verify", "db")


def import_source(cluster, source):
    cluster.run("database", "create", "db", "--shards=2", f"--source={source.conninfo}")


def stop_source(cluster, source):
    source.stop()
    cluster.run("wal", "append", "db", *source.get_wal_options())


def test_no_successor_repeats_values_of_sequences(
    cluster, create_database, start_compute, scratch_directory
):
    create_database("--data-checksums")
    compute = start_compute(**SETTINGS)
    draw_unlogged_values(compute)
    compute.kill()
    check_each_successor(cluster, start_compute, scratch_directory, check_sequences)


def test_moved_source_repeats_no_values_and_skips_none_of_its_backup(
    cluster, start_server, start_compute
):
    source = start_server()
    source.run_sql("CREATE SEQUENCE idle; SELECT nextval('idle')")
    import_source(cluster, source)
    draw_unlogged_values(source)
    stop_source(cluster, source)
    compute = start_compute(source.get_move_in_option())
    assert compute.run_sql("SELECT nextval('idle')") == [(2,)]
    last_values = compute.run_sql("SELECT last_value FROM copied", database="tenant")
    compute.stop()
    compute.start()
    assert compute.run_sql("SELECT last_value FROM copied", database="tenant") == last_values
    check_sequences(compute)


def count_by_index(server, source):
    script = (
        f"SET enable_seqscan = off; EXPLAIN SELECT FROM {source}; SELECT count(*) FROM {source}"
    )
    output = run_script(server, script)
    assert "Index" in output
    return int(output.splitlines()[-1])


def check_brin_index(server):
    # The second range map page displaces the first page of summaries.
    run_script(
        server,
        """UPDATE event SET value = -value WHERE value % 100 = 0;
        INSERT INTO event SELECT generate_series(20001, 32000);
        VACUUM event""",
    )
    assert count_by_index(server, "event WHERE value < 0") == 200


def test_copied_brin_index_finds_all_rows_on_each_successor(
    cluster, create_database, start_compute, scratch_directory
):
    create_database("--data-checksums")
    compute = start_compute(**SETTINGS)
    compute.run_sql("CREATE DATABASE seed")
    compute.run_sql(
        "CREATE TABLE event (value int) WITH (fillfactor = 10)",
        "INSERT INTO event SELECT generate_series(1, 20000)",
        "CREATE INDEX event_range ON event USING brin (value) WITH (pages_per_range = 1)",
        "CREATE INDEX dropped ON event USING brin (value)",
        database="seed",
    )
    compute.run_sql("CREATE DATABASE tenant TEMPLATE seed")
    compute.run_sql("DROP INDEX dropped", "CHECKPOINT", database="tenant")
    compute.stop()
    check_each_successor(cluster, start_compute, scratch_directory, check_brin_index)
    compute = start_compute(**SETTINGS)
    assert "index_repaired" not in compute.read_log()
    for database in ("seed", "tenant"):
        query = "SELECT brin_summarize_new_values('event_range')"
        assert compute.run_sql(query, database=database) == [(0,)]


def create_indexes_of_version_10(source):
    """Their metapages have pd_lower=24, so an image as a standard page omits the metadata."""
    source.run_sql("CREATE DATABASE seed")
    script = ""
    for table, persistence in (("item", ""), ("draft", "UNLOGGED")):
        script += f"""CREATE {persistence} TABLE {table} (id int, tags int[], name text);
            CREATE INDEX ON {table} USING brin (id) WITH (pages_per_range = 2);
            CREATE INDEX ON {table} USING gin (tags);
            CREATE INDEX ON {table} USING spgist (name);"""
    script += """INSERT INTO item SELECT id, ARRAY[id % 10], id % 10
            FROM generate_series(1, 2000) id;
        SELECT pg_relation_filepath(indexrelid) || CASE WHEN indrelid = 'draft'::regclass
            THEN '_init' ELSE '' END FROM pg_index WHERE indexrelid >= 16384"""
    paths = source.run_sql(script, "seed").split()
    source.stop()
    for path in paths:
        with (source.data_directory / path).open("r+b") as file:
            file.seek(12)
            file.write(struct.pack("<H", 24))
    source.start()


def check_indexes_of_version_10(server):
    assert count_by_index(server, "item WHERE tags @> '{5}'") == 200
    for table, row_count in (("item", 201), ("draft", 1)):
        run_script(server, f"INSERT INTO {table} VALUES (0, '{{5}}', '5')")
        for _ in range(2):
            assert count_by_index(server, f"{table} WHERE tags @> '{{5}}'") == row_count
            assert count_by_index(server, f"{table} WHERE name = '5'") == row_count
            assert count_by_index(server, f"{table} WHERE id = 0") == 1
            run_script(server, f"VACUUM {table}")


def test_copied_indexes_of_version_10_find_all_rows_on_each_successor(
    cluster, start_server, start_compute, scratch_directory
):
    source = start_server()
    create_indexes_of_version_10(source)
    import_source(cluster, source)
    source.run_sql("CREATE DATABASE tenant TEMPLATE seed")
    stop_source(cluster, source)
    check_each_successor(
        cluster,
        start_compute,
        scratch_directory,
        check_indexes_of_version_10,
        source.get_move_in_option(),
    )

    # A compute's own copies are logged completely.
    start_compute().run_sql("DROP DATABASE tenant", "CREATE DATABASE tenant TEMPLATE seed")
    replica = start_compute("--read-only")
    assert count_by_index(replica, "item WHERE tags @> '{5}'") == 200
    assert count_by_index(replica, "item WHERE name = '5'") == 200


def convert_to_uncompressed_posting_page(page):
    """Returns a leaf of a posting tree in the format of PostgreSQL 9.3."""
    items, offset = [], 32
    while offset < struct.unpack_from("<H", page, 12)[0]:
        high, low, item, size = struct.unpack_from("<4H", page, offset)
        items.append((high << 16 | low) << 11 | item)
        delta = shift = 0
        for byte in page[offset + 8 : offset + 8 + size]:
            delta, shift = delta | (byte & 127) << shift, shift + 7
            if byte < 128:
                items.append(items[-1] + delta)
                delta = shift = 0
        offset += 8 + size + size % 2
    content = b"".join(struct.pack("<3H", 0, item >> 11, item & 2047) for item in items)
    header = page[:12] + struct.pack("<H", 24) + page[14:32]
    special = page[-8:-4] + struct.pack("<2H", len(items), 3)
    return header + content.ljust(8152, b"\0") + special


def test_posting_trees_of_version_9_3_are_copied_whole_or_unreadable(
    cluster, start_server, start_compute, scratch_directory
):
    source = start_server({"autovacuum": "off"})
    source.run_sql("CREATE DATABASE seed")
    script = """CREATE TABLE item WITH (fillfactor = 10) AS
            SELECT id, ARRAY[id % 8] tags FROM generate_series(1, 16000) id;
        CREATE INDEX item_tags ON item USING gin (tags);
        DELETE FROM item WHERE id > 1600; VACUUM item;
        SELECT pg_relation_filepath('item_tags')"""
    path = source.data_directory / source.run_sql(script, "seed")
    source.stop()
    content = bytearray(path.read_bytes())
    offsets = [x for x in range(0, len(content), 8192) if content[x + 8190] == 0x83]
    assert offsets
    for offset in offsets:
        page = content[offset : offset + 8192]
        content[offset : offset + 8192] = convert_to_uncompressed_posting_page(page)
    struct.pack_into("<i", content, 72, 1)  # ginVersion
    path.write_bytes(content)
    source.start()
    import_source(cluster, source)
    source.run_sql("CREATE DATABASE tenant TEMPLATE seed")
    query = "item WHERE tags @> '{5}'"
    assert count_by_index(source, query) == 200
    stop_source(cluster, source)

    def check_server(server):
        with pytest.raises((RuntimeError, psycopg2.Error), match="invalid page in block"):
            assert count_by_index(server, query) == 200
        run_script(server, "REINDEX INDEX item_tags")
        assert count_by_index(server, query) == 200

    check_each_successor(
        cluster, start_compute, scratch_directory, check_server, source.get_move_in_option()
    )
    start_compute().run_sql("DROP DATABASE tenant", "CREATE DATABASE tenant TEMPLATE seed")
    assert count_by_index(start_compute(), query) == 200


@open_bug("bug-copied-index-misses-rows-after-restart")
def test_copy_keeps_data_between_the_bounds_of_a_page(cluster, start_server, start_compute):
    source = start_server()
    source.run_sql("CREATE DATABASE seed")
    script = "CREATE TABLE item AS SELECT 1; SELECT pg_relation_filepath('item')"
    relation_path = source.run_sql(script, "seed")
    source.stop()
    # The table stands for a relation of an extension with a nonstandard page layout.
    with (source.data_directory / relation_path).open("r+b") as file:
        file.seek(4096)
        file.write(b"extension data")
    source.start()
    import_source(cluster, source)
    stop_source(cluster, source)
    compute = start_compute(source.get_move_in_option())
    compute.run_sql("CREATE DATABASE tenant TEMPLATE seed", "CHECKPOINT")
    query = "SELECT pg_read_binary_file(pg_relation_filepath('item'), 4096, 14)::text"
    expected_rows = compute.run_sql(query, database="seed")
    assert compute.run_sql(query, database="tenant") == expected_rows
    compute.stop()
    rows = start_compute().run_sql(query, database="tenant")
    check_promise(rows == expected_rows, f"the copy has {rows}")


@pytest.fixture
def start_standby(start_wal_server, scratch_directory):
    directory = scratch_directory / "standby"

    @contextmanager
    def start(compute, *options):
        compute.run_client("pg_basebackup", "-cfast", "--no-sync", "-D", directory)
        (directory / "standby.signal").touch()
        with PostgresServer(directory) as standby:
            conninfo = format_conninfo(start_wal_server()).replace("'", "''")
            standby.add_settings(
                {"primary_conninfo": conninfo, "listen_addresses": "", "shared_buffers": "1MB"}
            )
            standby.start("--fsync=off", *options, ready_message="started streaming WAL")
            yield standby

    return start


@pytest.mark.parametrize(
    ("template_statement", "copy_statement"),
    [("SELECT", "CREATE TABLE other (); VACUUM pg_class"), ("VACUUM FULL pg_conversion", "SELECT")],
)
def test_standby_keeps_no_frozen_bit_that_its_primary_has_lost(
    create_database, start_compute, start_standby, template_statement, copy_statement
):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql("CREATE DATABASE seed")
    compute.run_sql(
        "CREATE EXTENSION pg_visibility",
        "CREATE TABLE item AS SELECT generate_series(1, 1000) id",
        "VACUUM FREEZE item",
        template_statement,
        database="seed",
    )
    compute.run_sql("CREATE DATABASE tenant TEMPLATE seed")
    with start_standby(compute) as standby:
        run_script(compute, copy_statement)
        compute.kill()
        compute = start_compute(autovacuum="off")
        run_script(compute, "SELECT FROM item WHERE id < 10 FOR KEY SHARE; CREATE TABLE marker ()")
        wait_for_replay(standby, compute.run_sql("SELECT pg_current_wal_flush_lsn()")[0][0])
        assert run_script(standby, "SELECT count(*) FROM pg_check_frozen('item')") == "0"
        for name in ("pg_class", "pg_conversion"):
            assert run_script(standby, f"SELECT count(*) FROM pg_check_visible('{name}')") == "0"


def test_standby_recovers_a_torn_page(create_database, start_compute, start_standby):
    create_database()
    compute = start_compute(autovacuum="off")
    compute.run_sql(
        "CREATE TABLE account AS SELECT id, 100 balance FROM generate_series(1, 150) id"
    )
    [(relative_path,)] = compute.run_sql("SELECT pg_relation_filepath('account')")
    with start_standby(compute) as standby:
        path = standby.data_directory / relative_path
        synced_page = path.read_bytes()
        compute.run_sql("UPDATE account SET balance = balance + 50 WHERE id <= 10")
        # The replay of these rows evicts the page.
        compute.run_sql("CREATE TABLE filler AS SELECT repeat('x', 1000), generate_series(1, 9999)")
        wait_for_replay(standby, compute.run_sql("SELECT pg_current_wal_flush_lsn()")[0][0])
        standby.crash()
        assert path.read_bytes() != synced_page
        with path.open("r+b") as file:
            file.seek(4096)
            file.write(synced_page[4096:])
        standby.start("--fsync=off", ready_message="started streaming WAL")
        wait_for_result(standby, "SELECT to_regclass('filler')", "filler")
        assert standby.run_sql("SELECT count(*), sum(balance) FROM account") == "150|15500"
