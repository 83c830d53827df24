"""A small set for each major version after 15, which all other tests use."""

import pytest
from pagestore import cut_wal_chunks

from tests.compute import test_lifecycle, test_replica, test_saved_files
from tests.mount import test_mount
from tests.mount.conftest import skip_without_fuse
from tests.oracle import test_recovery
from tests.oracle.recording import Recording
from tests.restore import test_restore
from tests.restore.restoring import compare_with_recovery, restore_to_lsn
from tests.support import postgres

since_version_17 = pytest.mark.parametrize("major_version", [17, 18], indirect=True)


@pytest.fixture(autouse=True, params=[16, 17, 18])
def major_version(request, select_version):
    select_version(request.param)
    return request.param


test_workloads_cover_every_page_changing_record_type = (
    test_recovery.test_workloads_cover_every_page_changing_record_type
)
test_restores_across_wraparound_of_all_counters = (
    test_restore.test_restores_across_wraparound_of_all_counters
)


def test_random_workload(start_server, promote_standby, create_database, major_version):
    test_recovery.test_random_workload_matches_stock_recovery(
        start_server, promote_standby, create_database, seed=major_version - 15
    )


def test_follow_and_restore(start_server, create_database, cluster, scratch_directory):
    test_restore.test_restores_to_just_before_dropped_table(
        start_server, create_database, cluster, scratch_directory, has_checksums=False
    )


def test_mount_equals_restore(start_server, create_database, scratch_directory):
    skip_without_fuse()
    test_mount.test_mount_before_dropped_table_equals_restore_and_recovery(
        start_server, create_database, scratch_directory
    )


def test_initdb_and_compute(cluster, start_compute, major_version):
    skip_without_fuse()
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    test_lifecycle.test_state_outside_tables_survives_a_kill(
        lambda: cluster.run("database", "create", "db", *options), start_compute
    )
    # COPY extends a relation with posix_fallocate.
    compute = start_compute(cache_mib=2, shared_buffers="16MB")
    compute.run_client("pgbench", "--initialize")
    compute.kill()
    compute.start()
    assert compute.run_sql("select count(*) from pgbench_accounts") == [(100_000,)]
    assert compute.run_sql("show data_checksums") == [("on" if major_version >= 18 else "off",)]
    compute.check_relations()
    compute.stop()
    cluster.verify_database("db")


@pytest.mark.parametrize(
    "run_test",
    [
        test_replica.test_replica_replays_file_operations_and_a_replacement_of_its_primary,
        test_saved_files.test_logical_slot_returns_every_change_after_a_kill,
    ],
    ids=["replica", "slot"],
)
def test_replication_of_a_compute(cluster, start_compute, run_test):
    skip_without_fuse()
    options = ["--shards=2", "--initdb", f"--bin-directory={postgres.BIN_DIRECTORY}"]
    run_test(lambda: cluster.run("database", "create", "db", *options), start_compute)


def test_library_cuts_wal_with_and_without_a_page_header(start_server):
    server = start_server()
    server.run_sql("SELECT pg_switch_wal(); SELECT pg_create_restore_point('first')")
    query = "SELECT pg_current_wal_insert_lsn();"
    start_lsn, short_end_lsn, long_end_lsn = map(
        postgres.parse_lsn,
        server.run_sql(f"{query} CHECKPOINT; {query} VACUUM FREEZE; CHECKPOINT; {query}").split(),
    )
    assert start_lsn // 8192 == short_end_lsn // 8192
    segment = (server.wal_directory / f"00000001{start_lsn >> 24:016X}").read_bytes()
    for end_lsn in (short_end_lsn, long_end_lsn):
        content = segment[start_lsn % len(segment) : end_lsn % len(segment)]
        chunks = cut_wal_chunks(content, start_lsn, timeline=1, end_lsn=end_lsn)
        assert b"".join(chunk.content for chunk in chunks) == content


def test_streamed_import_keeps_tablespaces_settings_and_included_rules(
    start_server, cluster, scratch_directory
):
    server = start_server({"createrole_self_grant": "set, inherit"})
    location = scratch_directory / "space"
    location.mkdir()
    (server.data_directory / "rules").mkdir()
    (server.data_directory / "pg_hba.conf").rename(server.data_directory / "rules/local.conf")
    (server.data_directory / "pg_hba.conf").write_text('include_dir rules\ninclude "a b"\n')
    rule = "local all nobody radius radiusservers=127.0.0.1 radiussecrets=secret\n"
    (server.data_directory / "a b").write_text(rule)
    postgres.grant_to_server_user(scratch_directory)
    server.run_sql(
        f"CREATE TABLESPACE s LOCATION '{location}'; CREATE TABLE t TABLESPACE s AS SELECT 7"
    )
    cluster.run("database", "create", "db", "--shards=2", f"--source={server.conninfo}")
    server.mark_lsn()
    cluster.run("wal", "append", "db", *server.get_wal_options())
    output_directory = scratch_directory / "restored"
    lsn = cluster.show_database("db")["commit_lsn"]
    cluster.run("restore", "db", f"--lsn={lsn}", f"--output-directory={output_directory}")
    postgres.grant_to_server_user(output_directory)
    assert "radiussecrets=removed" in (output_directory / "a b").read_text()
    with postgres.PostgresServer(output_directory) as restored:
        restored.start()
        assert restored.run_sql("TABLE t; SHOW createrole_self_grant") == "7\nset, inherit"


@since_version_17
def test_logical_decoding_of_a_restore_does_not_wait_for_the_slots_of_its_source(
    start_server, create_database, scratch_directory
):
    server = start_server({"wal_level": "logical", "synchronized_standby_slots": "standby"})
    server.run_sql("SELECT pg_create_physical_replication_slot('standby')")
    database = create_database(Recording.start(server), 2, 8)
    lsn = server.mark_lsn()
    database.append()
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        restored.start()
        assert "content:expected" in restored.run_sql(
            """SELECT pg_create_logical_replication_slot('s', 'test_decoding', failover => true);
            SELECT pg_logical_emit_message(true, '', 'expected'); SET statement_timeout = '1min';
            SELECT data FROM pg_logical_slot_get_changes('s', NULL, NULL)"""
        )


@since_version_17
def test_incremental_backup_is_refused_until_it_is_combined(
    start_server, cluster, create_database, scratch_directory
):
    server = start_server({"summarize_wal": "on"})
    full_directory = server.take_base_backup(scratch_directory / "full")
    server.run_sql("CREATE TABLE t AS SELECT 7")
    for backup_format in ("tar", "plain"):
        options = [f"--incremental={full_directory}/backup_manifest", f"--format={backup_format}"]
        directory = server.take_base_backup(scratch_directory / backup_format, *options)
        with pytest.raises(RuntimeError, match="is incremental.*pg_combinebackup"):
            create_database(Recording(directory, server.wal_directory), 2, 8)
        assert cluster.run_json("database", "list")["databases"] == []
    combined_directory = scratch_directory / "combined"
    postgres.run_program("pg_combinebackup", "-No", combined_directory, full_directory, directory)
    database = create_database(Recording(combined_directory, server.wal_directory), 2, 8)
    lsn = server.mark_lsn()
    database.append()
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        compare_with_recovery(database, lsn, restored)
        # The restored server summarizes its own WAL.
        manifest_path = restored.take_base_backup(scratch_directory / "first") / "backup_manifest"
        restored.take_base_backup(scratch_directory / "second", f"--incremental={manifest_path}")
