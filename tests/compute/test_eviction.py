"""Each state of a page that the WAL lacks must survive the page's eviction."""

import ctypes
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support import postgres
from tests.support.cluster import wait_until

SETTINGS = {"shared_buffers": "1MB", "autovacuum": "off", "wal_writer_delay": "10s"}
INDEX_SCANS_ONLY = "set enable_seqscan = off; set enable_bitmapscan = off"
FILLER_PAGE_COUNT = 400


@pytest.fixture(params=[(), ("--data-checksums",)], ids=["plain", "checksums"])
def compute(request, create_database, start_compute):
    create_database(*request.param)
    compute = start_compute(cache_mib=1, **SETTINGS)
    create_filler(compute)
    yield compute
    compute.check_relations("--schema=public")
    assert compute.read_metric("replacements_total") == 0


def create_filler(compute):
    compute.run_sql(
        "create extension pg_prewarm; create extension pg_visibility",
        f"create table filler as select generate_series(1, 226 * {FILLER_PAGE_COUNT})",
        "vacuum (freeze, analyze)",
        "checkpoint",
    )


def get_file_path(compute, relation):
    return compute.mount_point / compute.run_sql(f"select pg_relation_filepath('{relation}')")[0][0]


def evict_pages(compute, drops_kernel_cache=True):
    """Empties shared_buffers, the kernel's cache and the page cache, and writes no WAL record."""
    filler_path = get_file_path(compute, "filler")
    compute.run_sql("select pg_prewarm('filler') from generate_series(1, 3)")
    if drops_kernel_cache:
        compute.drop_kernel_cache()
    rewrite_file(filler_path)


def rewrite_file(path):
    content = path.read_bytes()
    with path.open("r+b") as file:
        file.write(content)


def count_created_residuals(compute, cause):
    return compute.read_metric(f'residuals_created_total{{cause="{cause}"}}')


def check_cursor_ignores_later_commands(compute, before_fetch=lambda: None):
    with compute.open_session() as session:
        insert = "insert into t select generate_series(1, 30000)"
        session.run_sql("create table t(id int)", "begin", insert, "savepoint s", insert)
        session.run_sql("declare c cursor for select count(*) from t", insert, "delete from t")
        evict_pages(compute)
        assert compute.read_metric('residuals{cause="command_id"}') > 0
        before_fetch()
        assert session.run_sql("fetch c") == [(60000,)]
        session.run_sql("commit")


def test_command_ids(compute):
    check_cursor_ignores_later_commands(compute)
    wait_until(
        lambda: compute.read_metric('residuals{cause="command_id"}') == 0, "residuals end", 200
    )


def test_command_ids_across_a_transaction_id_wraparound(
    cluster, start_server, start_compute, scratch_directory
):
    server = start_server()
    server.run_sql("alter database template0 allow_connections true")
    for next_id in (2**31 - 2**27, 2**31 + 2**30, 2**32 - 2**15):
        postgres.run_program("vacuumdb", "--all", "--freeze", f"--maintenance-db={server.conninfo}")
        [oldest_id] = server.run_sql(
            "select min(datfrozenxid::text::bigint) from pg_database"
        ).split()
        server.stop()
        postgres.run_program(
            "pg_resetwal", "-x", next_id - 2**15, "-u", oldest_id, server.data_directory
        )
        server.start()
    postgres.run_program("vacuumdb", "--all", "--freeze", f"--maintenance-db={server.conninfo}")
    backup = server.take_base_backup(scratch_directory / "backup", "--wal-method=stream")
    cluster.run("database", "create", "db", "--shards=2", f"--from-base-backup={backup}")
    cluster.run("wal", "append", "db", f"--wal-directory={backup / 'pg_wal'}")
    compute = start_compute("--replace-writer", cache_mib=1, **SETTINGS)
    create_filler(compute)
    compute.run_sql(
        "set synchronous_commit = off",
        f"do $$ begin while txid_current() < {2**32 - 3} loop commit; end loop; end $$",
    )
    check_cursor_ignores_later_commands(compute)
    assert compute.run_sql("insert into t values (1) returning txid_current() - 2 ^ 32") == [(4,)]
    wait_until(
        lambda: compute.read_metric('residuals{cause="command_id"}') == 0, "residuals end", 200
    )
    compute.kill()
    compute = start_compute()
    assert compute.run_sql("select id, txid_current() >> 32 from t") == [(1, 1)]
    compute.check_relations()
    cluster.verify_database("db")


def test_lease_keeps_residuals_readable_without_retention(cluster, create_database, start_compute):
    create_database(options=["--retention=0"])
    compute = start_compute(cache_mib=1, **SETTINGS)
    create_filler(compute)

    def check_lease():
        [(lsn,)] = compute.run_sql("select pg_current_wal_flush_lsn()")
        compute.run_sql("create table later()")

        def has_lease():
            return any(
                lease["holder"] == "compute"
                and postgres.parse_lsn(lease["lsn"]) <= postgres.parse_lsn(lsn)
                for lease in cluster.run_json("database", "retention", "db")["leases"]
            )

        wait_until(has_lease, "the compute has a lease")

    check_cursor_ignores_later_commands(compute, check_lease)


def test_speculative_insertion(compute):
    """The second index holds an insertion between its heap tuple and its confirmation."""
    compute.run_sql(
        "create table t(id int primary key, value int)",
        "create function make_key(id int) returns int immutable language plpgsql as "
        "$$ begin perform pg_advisory_xact_lock(1); return id; end $$",
        "create index on t(make_key(id))",
    )
    upsert = "insert into t values (1, 1) on conflict (id) do update set value = t.value + 1"

    def wait_for_lock(lock_type):
        query = f"select from pg_locks where not granted and locktype = '{lock_type}'"
        wait_until(lambda: compute.run_sql(query), f"a session waits for a {lock_type} lock")

    with ThreadPoolExecutor() as executor, compute.open_session() as session:
        session.run_sql("select pg_advisory_lock(1)")
        executor.submit(compute.run_sql, upsert)
        wait_for_lock("advisory")
        evict_pages(compute)
        assert count_created_residuals(compute, "speculative_insertion") > 0
        executor.submit(compute.run_sql, upsert)
        wait_for_lock("spectoken")
    assert compute.run_sql("table t") == [(1, 2)]


@pytest.mark.parametrize("modifier", ["", "concurrently"])
def test_index_builds(compute, modifier):
    compute.run_sql(
        "create extension bloom",
        "create table t as select id, array[id % 997, id + 1000] tags, int4range(id, id + 1) span, "
        "point(id % 100, id / 100) location from generate_series(1, 20000) id",
    )
    for method, column, condition in [
        ("btree", "id", "id < 9000"),
        ("hash", "id", "id = 77"),
        ("brin", "id", "id < 9000"),
        ("bloom", "id", "id = 77"),
        ("gin", "tags", "tags && array[5, 9000]"),
        ("gist", "location", "location <@ box '(0,0),(50,150)'"),
        ("gist", "span", "span && '[1,15000)'"),
        ("spgist", "location", "location <@ box '(0,0),(50,150)'"),
    ]:
        query = f"select count(*), '{method}' from t where {condition}"
        expected = compute.run_sql(query)
        with ThreadPoolExecutor() as executor:
            build = executor.submit(
                compute.run_sql, f"create index {modifier} i on t using {method} ({column})"
            )
            while not build.done():
                evict_pages(compute)
            build.result()
        evict_pages(compute)
        assert compute.run_sql("set enable_seqscan = off", query) == expected
        compute.run_sql("drop index i")


def test_sequence(compute):
    compute.run_sql("create sequence s", "select nextval('s')")
    evict_pages(compute)
    assert count_created_residuals(compute, "sequence") > 0
    assert compute.run_sql("select nextval('s')") == [(2,)]


def test_all_visible_flag(compute):
    """Without checksums, VACUUM sets PD_ALL_VISIBLE without advancing the page's LSN."""
    compute.run_sql(
        "create table t as select generate_series(1, 50000) id", "create index on t(id)"
    )
    with ThreadPoolExecutor() as executor:
        vacuum = executor.submit(compute.run_sql, "set vacuum_cost_delay = 20", "vacuum t")
        for last_block in range(0, 200, 40):
            evict_pages(compute)
            compute.run_sql(f"delete from t where ctid < '({last_block},0)'")
        vacuum.result()
    assert compute.run_sql("select count(*) from pg_check_visible('t')") == [(0,)]
    assert compute.run_sql(INDEX_SCANS_ONLY, "select count(id) from t") == [(50000 - 160 * 226,)]


def test_visibility_map_clear(compute):
    """A deletion clears a bit without advancing the LSN of the map page."""
    compute.run_sql(
        "create table t as select generate_series(1, 100) id", "create index on t(id)", "vacuum t"
    )
    evict_pages(compute)
    compute.run_sql("checkpoint")
    with compute.open_session() as session:
        # The cursor pins the heap page, whose eviction would flush the WAL.
        session.run_sql(
            "begin", "declare c cursor for table t", "fetch c", "delete from t where id = 5"
        )
        evict_pages(compute)
        assert session.run_sql(INDEX_SCANS_ONLY, "select count(id) from t") == [(99,)]


def test_vacuum_cycle_id(compute):
    """Splits during a B-tree vacuum move dead entries to recycled pages that it has passed."""
    compute.run_sql(
        "create table t(id int); create index i on t(id)",
        "insert into t select id * 10 from generate_series(1, 100000) id",
        "delete from t where id <= 300000",
        "vacuum (truncate off) t",
        "select txid_current()",
        "select txid_current()",
        "vacuum (truncate off) t",
        "delete from t where id % 100 = 0",
    )
    with ThreadPoolExecutor() as executor:
        with compute.open_session() as session:
            # This cursor pins an index page after the recycled ones, at which VACUUM waits.
            session.run_sql(
                INDEX_SCANS_ONLY,
                "begin",
                "declare c cursor for select id from t where id > 600000",
                "fetch c",
            )
            vacuum = executor.submit(compute.run_sql, "vacuum t")
            wait_until(
                lambda: compute.run_sql(
                    "select from pg_stat_activity where wait_event = 'BufferPin'"
                ),
                "VACUUM waits",
            )
            compute.run_sql(
                "insert into t select id * 10 + 1 from generate_series(90000, 100000) id"
            )
            evict_pages(compute)
            assert count_created_residuals(compute, "vacuum_cycle_id") > 0
        vacuum.result()
    assert compute.run_sql(
        INDEX_SCANS_ONLY, "select count(id) from t where id % 100 = 0 and id > 0"
    ) == [(0,)]


def test_truncation_and_reuse(compute):
    compute.run_sql("create table t as select generate_series(1, 50000) id")
    for _ in range(3):
        evict_pages(compute)
        # Without freeze, VACUUM skips a page that the background writer has pinned.
        compute.run_sql("delete from t where id > 500", "vacuum (freeze) t")
        assert compute.run_sql("select pg_relation_size('t')") == [(3 * 8192,)]
        compute.run_sql("insert into t select generate_series(501, 30000)")
        evict_pages(compute)
        assert compute.run_sql("select count(*), max(id) from t") == [(30000, 30000)]


def test_half_of_a_page_in_the_kernel_cache(compute):
    compute.run_sql(
        "create table t as select generate_series(1, 200) id",
        "select count(*) from t",
        "checkpoint",
    )
    path = get_file_path(compute, "t")
    evict_pages(compute, drops_kernel_cache=False)
    wait_until(
        lambda: compute.read_metric('residuals{cause="kernel_cache"}') == 0, "residuals end", 200
    )
    compute.drop_kernel_cache([path], offset=4096)
    assert compute.run_sql("select count(*) from t") == [(200,)]


def write_back_second_half_first(compute, session, *statements):
    """The kernel does that if PostgreSQL writes a page while the writeback is at its middle."""
    filler_path = get_file_path(compute, "filler")
    session.run_sql("checkpoint")
    # Any close of the file would write back both halves.
    with get_file_path(compute, "t").open("rb") as file:
        session.run_sql(*statements, "select pg_prewarm('filler') from generate_series(1, 9)")
        half_size, write_and_wait = ctypes.c_int64(4096), 7
        libc = ctypes.CDLL(None)
        assert libc.sync_file_range(file.fileno(), half_size, half_size, write_and_wait) == 0
        rewrite_file(filler_path)
    compute.drop_kernel_cache()


def test_second_half_has_tuples_that_the_first_lacks(compute):
    with compute.open_session() as session:
        session.run_sql("create table t as select 0 id")
        statements = ["begin", "insert into t values (1)", "declare c cursor for table t"]
        write_back_second_half_first(compute, session, *statements, "insert into t values (2)")
        assert session.run_sql("fetch all c") == [(0,), (1,)]


def test_second_half_has_a_command_id_whose_xmax_the_first_lacks(compute):
    with compute.open_session() as session:
        # The tuples have 56 bytes, except for one of 72, so one starts 8 bytes before the middle.
        padding = "repeat('x', case id when 1 then 43 else 27 end)"
        session.run_sql(f"create table t as select id, {padding} from generate_series(1, 100) id")
        delete = "delete from t where id = 73"
        session.run_sql("begin", delete, "rollback")
        statements = ["begin", "create table u()", "declare c cursor for select count(*) from t"]
        write_back_second_half_first(compute, session, *statements, delete)
        assert session.run_sql("fetch c") == [(100,)]


def test_second_half_has_a_multixact_that_is_newer_than_the_lsn_in_the_first(compute):
    with compute.open_session() as session:
        session.run_sql("create table t as select generate_series(1, 200) id")
        statements = ["begin", "create table u()", "declare c cursor for select count(*) from t"]
        # The locker and the deleting subtransaction form a multixact.
        statements += ["select from t where id = 1 for share", "savepoint before_delete"]
        write_back_second_half_first(compute, session, *statements, "delete from t where id = 1")
        assert session.run_sql("fetch c") == [(200,)]
