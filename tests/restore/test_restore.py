"""Restores of real servers, compared with stock recovery."""

import re
import stat
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.oracle.recording import Recording
from tests.restore.restoring import (
    check_integrity,
    compare_with_recovery,
    list_state_differences,
    read_control_fields,
    restore,
    restore_to_lsn,
)
from tests.restore.workload import AFTER_BACKUP, BEFORE_BACKUP, CONSUME_IDS, open_session
from tests.support import postgres
from tests.support.cluster import wait_until
from tests.support.postgres import PostgresServer, format_lsn, parse_lsn


def run_concurrent_workload(server, database):
    with ThreadPoolExecutor() as executor:
        pgbench = executor.submit(server.run_pgbench, "-n", "--client=4", "--transactions=1500")
        split = executor.submit(database.split_shard)
        server.run_sql(AFTER_BACKUP)
        pgbench.result()
        split.result()


def check_accepts_writes(server):
    """Also checks that the new WAL supports crash recovery and a base backup."""
    server.run_sql("COMMIT PREPARED 'old_kept'; COMMIT PREPARED 'new_kept'")
    server.run_sql("CALL create_multixacts(2500); INSERT INTO new_unlogged VALUES (1)")
    server.run_sql("CREATE TABLE in_empty_space TABLESPACE empty_space AS SELECT 1")
    server.run_pgbench("-n", "--client=2", "--transactions=200")
    server.crash()
    server.start()
    assert server.run_sql("SELECT name, count(*) FROM events GROUP BY 1 ORDER BY 1").split() == [
        "new_kept|5000",
        "old_committed|1",
        "old_kept|1",
        "replicated|1",
    ]
    assert server.run_sql("SELECT count(*) FROM pgbench_history") == "6400"
    check_integrity(server)
    server.take_base_backup(server.data_directory.with_suffix(".backup"), "--wal-method=stream")


@pytest.mark.parametrize("has_checksums", [False, True])
def test_restores_to_just_before_dropped_table(
    start_server, create_database, cluster, scratch_directory, has_checksums
):
    settings = {"track_commit_timestamp": has_checksums}
    server = start_server(settings, ["--data-checksums"] if has_checksums else [])
    server.run_pgbench("--initialize")
    server.run_sql(BEFORE_BACKUP)
    database = create_database(Recording.start(server), shard_count=4, stripe_size=4)
    follower = cluster.start_command("wal", "follow", database.name, "--source", server.conninfo)
    run_concurrent_workload(server, database)
    with open_session(server) as run_statements:
        open_id = run_statements(
            """BEGIN; INSERT INTO events VALUES ('open'); SAVEPOINT s;
            INSERT INTO events VALUES ('open') RETURNING xmin;"""
        )
        server.run_sql("BEGIN; SELECT txid_current(); COMMIT")  # Flushes the insertions.
        lsn = parse_lsn(server.run_sql("SELECT pg_current_wal_insert_lsn()"))
        time = server.run_sql("SELECT clock_timestamp()")
        server.run_sql("DROP TABLE important")
        run_statements("COMMIT; SELECT 1;")
    end_lsn = server.mark_lsn()
    wait_until(lambda: follower.poll() or database.get_commit_lsn() >= end_lsn, "WAL arrives")
    assert database.verify(end_lsn)["state_page_count"] > 20

    with restore_to_lsn(database, lsn, scratch_directory / "by_lsn") as restored:
        compare_with_recovery(database, lsn, restored)
        assert int(restored.run_sql("SELECT txid_current()")) > int(open_id)
        assert restored.run_sql("SELECT count(*) FROM important") == "5000"
        assert restored.run_sql("TABLE old_unlogged UNION ALL TABLE new_unlogged") == ""
        check_accepts_writes(restored)

    result = restore(database, f"--time={time}", scratch_directory / "by_time")
    time_lsn = parse_lsn(result["lsn"])
    assert time_lsn == postgres.find_record(server.wal_directory, lsn, "--rmgr=Transaction")[0]
    with PostgresServer(scratch_directory / "by_time") as restored:
        compare_with_recovery(database, time_lsn, restored)
        assert restored.run_sql("SELECT count(*) FROM important") == "5000"


def test_time_boundary_equals_recovery_target_time(
    start_server, create_database, scratch_directory
):
    server = start_server({"synchronous_commit": "off"})
    server.run_sql("CREATE TABLE events (time timestamptz)")
    recording = Recording.start(server)
    database = create_database(recording, shard_count=4, stripe_size=1)
    script = """DO $$ BEGIN FOR i IN 1..10000 LOOP
      INSERT INTO events VALUES (now()); IF i % 5 = 0 THEN ROLLBACK; ELSE COMMIT; END IF;
    END LOOP; END $$"""
    with ThreadPoolExecutor() as executor:
        list(executor.map(server.run_sql, [script] * 4))
    end_lsn = server.mark_lsn()
    names = [f"00000001{lsn >> 24:016X}" for lsn in (database.get_commit_lsn(), end_lsn)]
    database.append()
    options = [f"--path={server.wal_directory}", f"--end={format_lsn(end_lsn)}", "-rTransaction"]
    dump = postgres.run_program("pg_waldump", *options, *names)[0]
    times = re.findall(r"desc: (?:COMMIT|ABORT) (\S+ \S+ \w+)", dump)
    # Concurrent transactions take their timestamps before they insert their records.
    out_of_order_times = [b for a, b in zip(times, times[1:-100], strict=False) if b < a]

    for index, time in enumerate([times[0], times[20_000], *out_of_order_times[-2:]]):
        result = restore(database, f"--time={time}", scratch_directory / f"restored_{index}")
        expected_directory = scratch_directory / f"expected_{index}"
        with PostgresServer.copy_from(recording.backup_directory, expected_directory) as expected:
            expected.add_settings(postgres.RECOVERY_SETTINGS)
            expected.add_settings(
                {
                    "recovery_target_time": time,
                    "recovery_target_inclusive": "on",
                    "restore_command": f"cp {server.wal_directory}/%f %p 2>/dev/null",
                }
            )
            (expected_directory / "recovery.signal").touch()
            expected.start()
        switch_lsn = parse_lsn((expected.wal_directory / "00000002.history").read_text().split()[1])
        assert (
            parse_lsn(result["lsn"]) == postgres.find_record(server.wal_directory, switch_lsn)[0]
        ), time


def test_bug_16_commit_changes_only_its_own_slots_on_each_page(
    start_server, create_database, scratch_directory
):
    server = start_server()
    server.run_sql("CREATE TABLE events (name text)")
    database = create_database(Recording.start(server), shard_count=4, stripe_size=1)
    with open_session(server) as run_statements:
        top_id = int(run_statements("BEGIN; SELECT txid_current();"))
        server.run_sql(CONSUME_IDS.format(32767))
        script = "BEGIN; INSERT INTO events VALUES ('aborted') RETURNING xmin; ROLLBACK"
        assert int(server.run_sql(script)) == top_id + 32768
        run_statements("SAVEPOINT s; INSERT INTO events VALUES ('committed'); COMMIT; SELECT 1;")
    lsn = server.mark_lsn()
    database.append()

    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        compare_with_recovery(database, lsn, restored)
        assert restored.run_sql("TABLE events") == "committed"
        assert restored.run_sql(f"SELECT txid_status({top_id + 32768})") == "aborted"
        restored.stop()
    # The comparison detects the defect.
    restore_to_lsn(database, lsn, scratch_directory / "defective")
    path = scratch_directory / "defective/pg_xact/0000"
    content = bytearray(path.read_bytes())
    content[(top_id + 32768) // 4] ^= 3 << top_id % 4 * 2
    path.write_bytes(content)
    differences = list_state_differences(scratch_directory / "restored_expected", path.parents[1])
    assert "pg_xact/0000" in differences


def test_never_reuses_ids_of_open_subtransactions(start_server, create_database, scratch_directory):
    server = start_server()
    server.run_sql("CREATE TABLE events (id int)")
    database = create_database(Recording.start(server), shard_count=2, stripe_size=1)
    with open_session(server) as run_statements:
        # No record ends a transaction on the last pg_xact page, and no checkpoint follows.
        highest_id = run_statements(
            """BEGIN; DO $$ BEGIN FOR i IN 1..33000 LOOP
              BEGIN INSERT INTO events VALUES (i); EXCEPTION WHEN OTHERS THEN END;
            END LOOP; END $$;
            SELECT max(xmin::text::int) FROM events;"""
        )
        lsn = parse_lsn(server.run_sql("SELECT pg_switch_wal()"))
    server.mark_lsn()
    database.append()

    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        restored.start()
        assert int(restored.run_sql("SELECT txid_current()")) > int(highest_id)
        restored.run_sql(CONSUME_IDS.format(34000))
        assert restored.run_sql("SELECT pg_relation_size('events') > 0") == "t"
        assert restored.run_sql("SELECT count(*) FROM events") == "0"


@pytest.mark.expects_events("lease_failed")
def test_restores_after_history_is_dropped(start_server, create_database, scratch_directory):
    server = start_server()
    database = create_database(Recording.start(server), 4, stripe_size=1, keeps_history=False)
    server.run_sql(BEFORE_BACKUP)
    old_time = server.run_sql("SELECT clock_timestamp()")
    old_lsn = server.mark_lsn()
    server.run_sql(AFTER_BACKUP)
    lsn = server.mark_lsn()
    database.append(lsn)
    database.wait_for_retention()
    database.restart_cluster()

    for option in (f"--lsn={format_lsn(old_lsn)}", f"--time={old_time}"):
        with pytest.raises(RuntimeError, match="retention_lsn|oldest restorable"):
            restore(database, option, scratch_directory / "restored")
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        compare_with_recovery(database, lsn, restored)


def move_counters_before_wraparound(server):
    server.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    postgres.run_program(
        "vacuumdb", "--all", "--freeze", "-h", server.socket_directory, "-Upostgres"
    )
    server.stop()
    first_id, first_multixact, first_offset = 2**32 - 3000, 2**32 - 1000, 2**32 - 2000
    for name in ("pg_xact/0FFF", "pg_multixact/offsets/FFFF", "pg_multixact/members/14078"):
        (server.data_directory / name).write_bytes(bytes(32 * 8192))
    for name in ("pg_xact/0000", "pg_commit_ts/0000"):
        (server.data_directory / name).unlink()
    postgres.grant_to_server_user(server.data_directory)
    options = [f"-x{first_id}", f"-u{first_id}", "-e5", f"-O{first_offset}"]
    options += [f"-m{first_multixact},{first_multixact}", f"-c{first_id},{first_id}"]
    postgres.run_program("pg_resetwal", *options, server.data_directory)
    server.start()
    limits = f"('{first_id}', '{first_multixact}')"
    for name in ("template0", "template1", "postgres"):
        server.run_sql(
            f"""UPDATE pg_class SET (relfrozenxid, relminmxid) = {limits}
              WHERE relfrozenxid <> '0';
            UPDATE pg_database SET (datfrozenxid, datminmxid) = {limits}""",
            name,
        )


def test_restores_across_wraparound_of_all_counters(
    start_server, create_database, scratch_directory
):
    server = start_server({"track_commit_timestamp": "on"})
    move_counters_before_wraparound(server)
    server.run_sql(BEFORE_BACKUP)
    database = create_database(Recording.start(server), shard_count=4, stripe_size=1)
    lsns = [server.mark_lsn()]
    server.run_sql("CALL create_multixacts(3000)")
    lsns.append(server.mark_lsn())
    database.append()

    for index, lsn in enumerate(lsns):
        with restore_to_lsn(database, lsn, scratch_directory / f"restored_{index}") as restored:
            compare_with_recovery(database, lsn, restored)
            assert int(restored.run_sql("SELECT txid_current()")) >> 32 == 6
            restored.run_sql("COMMIT PREPARED 'old_kept'; CALL create_multixacts(3000)")
            check_integrity(restored)


def test_restores_parameters_and_timeline_that_change_after_backup(
    start_server, create_database, scratch_directory
):
    server = start_server({"max_prepared_transactions": 0})
    database = create_database(Recording.start(server), shard_count=2, stripe_size=8)
    server.stop()
    server.add_settings({"max_prepared_transactions": 2, "track_commit_timestamp": "on"})
    server.start()
    server.run_sql("CREATE TABLE events AS SELECT 1 AS id")
    server.run_sql("BEGIN; INSERT INTO events VALUES (2); PREPARE TRANSACTION 'kept'")
    query = "SELECT pg_xact_commit_timestamp(xmin) FROM events"
    commit_time = server.run_sql(query)
    lsn = server.mark_lsn()
    server.stop()
    (server.data_directory / "standby.signal").touch()
    server.start(ready_message="ready to accept read-only connections")
    server.run_sql("SELECT pg_promote()")
    server.mark_lsn()
    database.append()

    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        assert read_control_fields(restored.data_directory)["Latest checkpoint's TimeLineID"] == "3"
        restored.start()
        assert restored.run_sql(query) == commit_time != ""
        assert restored.run_sql("COMMIT PREPARED 'kept'; SELECT count(*) FROM events") == "2"


def test_restored_server_shares_nothing_with_source(
    start_server, create_database, scratch_directory
):
    server = start_server()
    locations = [scratch_directory / "old_space", scratch_directory / "new_space"]

    def create_tablespace(location):
        location.mkdir()
        postgres.grant_to_server_user(location)
        server.run_sql(f"CREATE TABLESPACE {location.name} LOCATION '{location}'")
        server.run_sql(f"CREATE TABLE {location.name} TABLESPACE {location.name} AS SELECT 1")

    create_tablespace(locations[0])
    server.add_settings(
        {"data_directory": server.data_directory, "synchronous_standby_names": "absent"}
    )
    (server.data_directory / "conf.d").mkdir()
    settings = "".join(f"work_mem = {size_kb}kB\n" for size_kb in range(64, 5000))
    (server.data_directory / "conf.d/large file").write_text(settings)
    server.add_settings({"include": "conf.d/large file"})
    mapping_option = f"--tablespace-mapping={locations[0]}={scratch_directory}/backup_space"
    recording = Recording.start(server, mapping_option, "--write-recovery-conf", "--no-manifest")
    database = create_database(recording, shard_count=2, stripe_size=8)
    create_tablespace(locations[1])
    lsn = server.mark_lsn()
    database.append()
    server.stop()
    for location in locations:
        location.rename(location.with_suffix(".moved"))

    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        paths = [restored.data_directory, *restored.data_directory.rglob("*")]
        assert {stat.filemode(path.lstat().st_mode) for path in paths} == {
            "drwx------",
            "-rw-------",
        }
        assert (restored.data_directory / "conf.d/large file").read_text() == settings
        restored.start()
        assert restored.run_sql("SHOW data_directory") == str(restored.data_directory)
        script = "INSERT INTO old_space TABLE new_space; SELECT count(*) FROM old_space"
        assert restored.run_sql(script) == "2"
    assert not any(location.exists() for location in locations)


def test_restores_backup_without_configuration_files(
    start_server, create_database, scratch_directory
):
    """Debian keeps them outside the data directory."""
    server = start_server()
    server.run_sql("BEGIN; CREATE TABLE events (); PREPARE TRANSACTION 'kept'")
    recording = Recording.start(server)
    for name in ("postgresql.conf", "pg_hba.conf", "pg_ident.conf"):
        (recording.backup_directory / name).unlink()
    database = create_database(recording, shard_count=1, stripe_size=2048)
    server.mark_lsn()
    database.append()

    lsn = recording.get_consistent_lsn()
    with restore_to_lsn(database, lsn, scratch_directory / "restored") as restored:
        restored.start("--listen_addresses=")
        assert "recovering prepared transaction" in restored.read_log()


def test_secrets_of_the_backup_stay_out_of_the_store(
    start_server, create_database, scratch_directory
):
    server = start_server()
    source = server.data_directory
    for name in ("server.key", "krb5.keytab", ".pgpass"):
        (source / name).write_text("test-secret")
    (source / "combined.pem").write_text("-----BEGIN EC PRIVATE KEY-----\ntest-secret")
    (source / "server.crt").write_text("public")
    recording = Recording.start(server)
    with (recording.backup_directory / "postgresql.auto.conf").open("a") as file:
        file.write("ssl = on\nprimary_conninfo = 'password=test-secret'\n")
    database = create_database(recording, shard_count=1, stripe_size=2048)
    server.mark_lsn()
    database.append()

    directory = scratch_directory / "restored"
    with restore_to_lsn(database, recording.get_consistent_lsn(), directory) as restored:
        restored.start()
        assert restored.run_sql("SHOW ssl") == "off"
        files = [path for path in restored.data_directory.iterdir() if path.is_file()]
        assert [path for path in files if b"test-secret" in path.read_bytes()] == []


def test_shown_times_are_exactly_those_that_restore_accepts(
    start_server, create_database, cluster, scratch_directory
):
    server = start_server()
    database = create_database(Recording.start(server), shard_count=2, stripe_size=8)
    server.run_sql("CREATE TABLE items (id int)")
    server.mark_lsn()
    database.append()
    times = cluster.run_json("database", "show", database.name, "--times")["restorable_times"]
    for bound, offset_us, exit_status in [
        ("start", -1, 1),
        ("start", 0, 0),
        ("end", -1, 0),
        ("end", 0, 1),
    ]:
        target = server.run_sql(f"SELECT timestamptz '{times[bound]}' + interval '{offset_us} us'")
        options = [f"--time={target}", f"--output-directory={scratch_directory}/{bound}{offset_us}"]
        result = cluster.run("restore", database.name, *options, check=False)
        assert result.returncode == exit_status, (bound, offset_us, result.stderr)


def test_refuses_targets_that_cannot_be_restored(
    start_server, create_database, cluster, scratch_directory
):
    output_directory = scratch_directory / "restored"

    def expect_error(name, options, exit_status, message):
        arguments = [name, *options, f"--output-directory={output_directory}"]
        result = cluster.run("restore", *arguments, check=False)
        assert (result.returncode, output_directory.exists()) == (exit_status, False)
        assert message in result.stderr.decode()

    server = start_server()
    recording = Recording.start(server)
    database = create_database(recording, shard_count=2, stripe_size=8)
    name = database.name
    first_lsn = recording.get_consistent_lsn()
    expect_error(name, [f"--lsn={format_lsn(first_lsn)}"], 1, "before the end of the base backup")
    server.mark_lsn()
    database.append()
    expect_error(name, [f"--lsn={format_lsn(first_lsn - 8)}"], 1, "consistent point")
    expect_error(name, ["--lsn=FF/0"], 1, "beyond the end of the log")
    expect_error(name, ["--time=2001-01-01T00:00:00Z"], 1, "precedes the base backup")
    expect_error(name, ["--time=2999-01-01 00:00:00+05:30"], 1, "no commit after")
    expect_error(name, ["--time=2999-01-01 00:00:00"], 2, "with a UTC offset")
    expect_error(name, ["--lsn=0/1", "--time=2027-01-06 08:00+01"], 2, "exclude each other")

    cluster.run("database", "create", "plain", "--shards=1")
    expect_error("plain", ["--lsn=0/1"], 1, "not created from a base backup")
    cluster.run("wal", "append", "plain", *server.get_wal_options())
    expect_error("plain", [f"--lsn={format_lsn(first_lsn)}"], 1, "not created from a base backup")

    with pytest.raises(RuntimeError, match="is not empty"):
        restore_to_lsn(database, first_lsn, recording.backup_directory)


def test_import_refuses_damaged_transaction_status_file(start_server, create_database):
    recording = Recording.start(start_server())
    path = recording.backup_directory / "pg_xact/0000"
    path.write_bytes(b"\xff" + path.read_bytes()[1:])
    with pytest.raises(RuntimeError, match="checksum mismatch: .*pg_xact/0000"):
        create_database(recording, shard_count=1, stripe_size=8, name="damaged")
    path.unlink()
    with pytest.raises(RuntimeError, match="pg_xact/0000 is in backup_manifest, but is missing"):
        create_database(recording, shard_count=1, stripe_size=8, name="missing")
