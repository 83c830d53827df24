"""A clean stop keeps unlogged relations and a crash empties them, as on stock PostgreSQL."""

import os
import re
import signal
from types import SimpleNamespace

import pytest

from tests.faults.recovering import recover_from_archive
from tests.faults.test_recovery_outcomes import archive_logs
from tests.mount.mounting import Mount
from tests.oracle.conftest import sources
from tests.oracle.sources import DATABASE_NAME
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.compute import Compute

__all__ = ["sources"]

SETTINGS = {"autovacuum": "off", "shared_buffers": "1MB"}
CREATE_TABLE = """
    CREATE UNLOGGED TABLE cart (id serial PRIMARY KEY, label text, tags int[], location point);
    CREATE INDEX ON cart USING hash (label);
    CREATE INDEX ON cart USING gin (tags);
    CREATE INDEX ON cart USING gist (location);
    CREATE INDEX ON cart USING spgist (label);
    CREATE INDEX ON cart USING brin (id)"""
INSERT_ROWS = """INSERT INTO cart (label, tags, location)
    SELECT 'label' || n % 7, ARRAY[n % 5], point(n % 100, n / 100) FROM generate_series(1, {}) n"""
# Each condition can use another index.
CONDITIONS = ("id > 0", "label = 'label1'", "tags @> '{1}'", "location <@ box '(0,0),(50,50)'")
CONDITIONS += ("label ^@ 'label'",)
CONTENT_QUERY = "SELECT " + ", ".join(
    f"(SELECT count(*) || ':' || coalesce(sum(id), 0) FROM cart WHERE {condition})"
    for condition in CONDITIONS
)
EMPTY_CONTENT = ("0:0",) * len(CONDITIONS)
FORK_SIZE_QUERY = """SELECT relname, fork, pg_relation_size(oid, fork)
    FROM pg_class, unnest('{main,fsm,vm}'::text[]) fork WHERE relpersistence = 'u' ORDER BY 1, 2"""


def read_content(compute, database="postgres"):
    """Returns the result of the heap, after a comparison with that of the indexes."""
    [rows] = compute.run_sql("SET enable_seqscan = off", CONTENT_QUERY, database=database)
    settings = "SET enable_indexscan = off; SET enable_bitmapscan = off"
    assert compute.run_sql(settings, CONTENT_QUERY, database=database) == [rows]
    return rows


def start_with_rows(start_compute, *options, row_count=5000):
    compute = start_compute(*options, **SETTINGS)
    compute.run_sql(CREATE_TABLE, INSERT_ROWS.format(row_count), "VACUUM cart")
    return compute


def restart_compute(compute):
    compute.stop()
    compute.start(settings=SETTINGS)


def count_appended_pages(compute):
    return int(re.findall(r"unlogged_pages_appended\W+page_count\W+(\d+)", compute.read_log())[-1])


@pytest.mark.parametrize("initdb_options", [[], ["--data-checksums"]])
def test_each_clean_stop_keeps_the_changes(cluster, create_database, start_compute, initdb_options):
    create_database(*initdb_options)
    compute = start_with_rows(start_compute, row_count=20000)
    for statements in (
        ["SELECT"],
        ["UPDATE cart SET label = 'label1' WHERE id % 50 = 0", INSERT_ROWS.format(3000)],
        ["DELETE FROM cart WHERE id > 1000", "VACUUM cart"],
        [INSERT_ROWS.format(4000), "DELETE FROM cart WHERE id % 3 = 0"],
        ["VACUUM FULL cart"],
        ["TRUNCATE cart"],
        [INSERT_ROWS.format(100), "REINDEX TABLE cart"],
    ):
        compute.run_sql(*statements)
        content, sizes = read_content(compute), compute.run_sql(FORK_SIZE_QUERY)
        [(last_id,)] = compute.run_sql("SELECT nextval('cart_id_seq')")
        restart_compute(compute)
        assert compute.run_sql(FORK_SIZE_QUERY) == sizes, statements
        assert read_content(compute) == content, statements
        assert compute.run_sql("SELECT nextval('cart_id_seq')") == [(last_id + 1,)]
        compute.check_relations("--table=cart")
    compute.stop()
    cluster.run("verify", "db")


def test_stop_appends_only_the_changed_pages(create_database, start_compute):
    create_database()
    compute = start_compute(**SETTINGS)
    compute.run_sql("CREATE UNLOGGED TABLE cart AS SELECT generate_series(1, 226000) AS id")
    compute.run_sql("VACUUM FREEZE cart")
    restart_compute(compute)
    map_page_count = 4
    assert count_appended_pages(compute) == 1000 + map_page_count
    restart_compute(compute)
    assert count_appended_pages(compute) == 0
    assert compute.run_sql("DELETE FROM cart WHERE id = 1", "SELECT count(*) FROM cart") == [
        (225999,)
    ]
    restart_compute(compute)
    assert count_appended_pages(compute) == 1 + map_page_count
    assert compute.run_sql("SELECT count(*) FROM cart") == [(225999,)]


@pytest.mark.parametrize("fault", ["kill", "immediate_shutdown", "fencing"])
def test_crash_empties_the_saved_relations_for_good(create_database, start_compute, fault):
    create_database()
    compute = start_with_rows(start_compute)
    restart_compute(compute)
    if fault == "kill":
        compute.kill()
    elif fault == "immediate_shutdown":
        os.kill(compute.get_postmaster_pid(), signal.SIGQUIT)
        compute.wait_for_exit()
    successor = start_compute(**SETTINGS)
    restart_compute(successor)  # It has not opened the table, whose old pages the store has.
    assert read_content(successor) == EMPTY_CONTENT
    successor.run_sql(INSERT_ROWS.format(10))
    restart_compute(successor)
    assert read_content(successor)[0] == "10:55"
    successor.check_relations("--table=cart")


def test_interrupted_stop_is_a_crash(start_cluster, scratch_directory):
    cluster = start_cluster("--shard-servers=1", "--workers=1", has_hooks=True)
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    with Compute(cluster, "db", scratch_directory / "compute") as compute:
        compute.start()
        compute.run_sql(CREATE_TABLE, INSERT_ROWS.format(1000))
        with cluster.hold_at_hook("hold.compute.before_marked_checkpoint"):
            compute.send_signal(signal.SIGTERM)
            cluster.wait_for_hook("hold.compute.before_marked_checkpoint")
            compute.kill()
        compute.start()
        assert read_content(compute) == EMPTY_CONTENT


@pytest.mark.parametrize("settings", [{"hba_file": "/nonexistent"}, {"archive_mode": "on"}])
def test_failed_start_keeps_the_relations(create_database, start_compute, settings):
    create_database()
    compute = start_with_rows(start_compute)
    content = read_content(compute)
    compute.stop()
    with pytest.raises(RuntimeError, match="could not load pg_hba.conf|archive_mode"):
        compute.start(settings=settings)
    compute.start()
    assert read_content(compute) == content


def test_gist_scan_sees_the_splits_of_saved_pages(create_database, start_compute):
    """The scan finds a concurrent split by comparing LSNs, which the save has replaced."""
    create_database()
    compute = start_with_rows(start_compute)
    restart_compute(compute)
    with compute.open_session() as session:
        session.run_sql(
            "BEGIN; SET LOCAL enable_seqscan = off; SET LOCAL enable_bitmapscan = off",
            "DECLARE scan CURSOR FOR SELECT id FROM cart WHERE location <@ box '(0,0),(999,999)'",
        )
        rows = session.run_sql("FETCH 1 FROM scan")
        compute.run_sql(INSERT_ROWS.format(5000), INSERT_ROWS.format(5000))
        rows += session.run_sql("FETCH ALL FROM scan")
    assert sorted(rows) == [(row_id,) for row_id in range(1, 5001)]


@pytest.mark.parametrize("strategy", ["FILE_COPY", "WAL_LOG"])
def test_copied_database_has_the_present_rows_of_its_template(
    create_database, start_compute, strategy
):
    create_database()
    compute = start_compute(**SETTINGS)
    compute.run_sql(CREATE_TABLE, INSERT_ROWS.format(20000), database="template1")
    restart_compute(compute)
    compute.kill()
    compute.start(cache_mib=1, settings=SETTINGS)
    compute.run_sql(INSERT_ROWS.format(9000), "DELETE FROM cart WHERE id < 9", database="template1")
    content = read_content(compute, "template1")
    compute.run_sql(f"CREATE DATABASE copy STRATEGY {strategy}")
    assert read_content(compute, "copy") == content
    restart_compute(compute)
    assert read_content(compute, "copy") == content


def test_copies_of_a_stopped_database_have_its_rows(
    cluster, create_database, start_compute, scratch_directory
):
    create_database("--data-checksums")
    compute = start_with_rows(start_compute)
    content = read_content(compute)
    running_lsn = cluster.show_database("db")["commit_lsn"]
    compute.stop()
    stop_lsn = cluster.show_database("db")["commit_lsn"]

    def query_directory(directory):
        with postgres.PostgresServer(directory) as server:
            server.start("--listen_addresses=", "--enable_seqscan=off")
            rows = tuple(server.run_sql(CONTENT_QUERY).split("|"))
            server.stop()
        return rows

    for lsn, expected_content in ((stop_lsn, content), (running_lsn, EMPTY_CONTENT)):
        directory = scratch_directory / f"restore_{postgres.parse_lsn(lsn)}"
        cluster.run("restore", "db", f"--lsn={lsn}", f"--output-directory={directory}")
        postgres.grant_to_server_user(directory)
        assert query_directory(directory) == expected_content
    database = SimpleNamespace(cluster=cluster, name="db")
    with Mount(database, f"--lsn={stop_lsn}", scratch_directory) as mount:
        mount.start()
        assert query_directory(mount.mount_point) == content
    cluster.run("database", "branch", "copy", "--from=db")
    with Compute(cluster, "copy", scratch_directory / "branch") as branch:
        branch.start()
        assert read_content(branch) == content
        branch.run_sql("DELETE FROM cart")
        branch.stop()
    compute.start()
    assert read_content(compute) == content


def test_recovered_database_has_the_rows(start_cluster, scratch_directory):
    cluster = start_cluster("--shard-servers=1", "--workers=1")
    cluster.run("database", "create", "db", "--shards=1", "--initdb")
    with Compute(cluster, "db", scratch_directory / "compute") as compute:
        compute.start()
        compute.run_sql(CREATE_TABLE, INSERT_ROWS.format(1000))
        content = read_content(compute)
        compute.stop()
        archive_logs(cluster, "db")
        recover_from_archive(cluster)
        compute.start()
        assert read_content(compute) == content


def test_replica_replays_a_saved_stop(create_database, start_compute):
    create_database()
    compute = start_with_rows(start_compute)
    replica = start_compute("--read-only")
    with replica.open_session() as session:
        restart_compute(compute)
        compute.run_sql("DELETE FROM cart WHERE id > 10", "VACUUM cart")
        restart_compute(compute)
        compute.run_sql("CREATE TABLE later ()")
        query = "SELECT to_regclass('later') IS NOT NULL"
        wait_until(lambda: session.run_sql(query) == [(True,)], "the replica has the table")
    compute.stop()
    assert start_compute("--read-only").run_sql(query) == [(True,)]


@pytest.mark.parametrize(
    ("statement", "kind"),
    [("INSERT INTO cart VALUES (1)", "table"), ("SELECT nextval('cart_id_seq')", "sequence")],
)
def test_move_in_refuses_a_source_with_unlogged_data(sources, scratch_directory, statement, kind):
    primary = sources.start_primary()
    primary.run_sql(f"{CREATE_TABLE}; {statement}")
    sources.import_server(primary)
    primary.stop()
    sources.append_wal(primary.wal_directory)
    with Compute(sources.cluster, DATABASE_NAME, scratch_directory / "compute") as compute:
        with pytest.raises(RuntimeError, match=f"has the data of an unlogged {kind}"):
            compute.start(primary.get_move_in_option())
        primary.start()
        primary.run_sql("TRUNCATE cart RESTART IDENTITY")
        primary.stop()
        sources.append_wal(primary.wal_directory)
        compute.start(primary.get_move_in_option())
        assert read_content(compute) == EMPTY_CONTENT
