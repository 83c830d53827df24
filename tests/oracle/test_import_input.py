"""What an import takes from a backup or a server, and what it refuses."""

import os
import shutil
import subprocess
import sys

import pytest

from tests.oracle.sources import get_flush_lsn, insert_note, read_failure, wait_for_result
from tests.support.postgres import format_lsn, get_import_options, grant_to_server_user, parse_lsn

PASSWORD = "example-replication-password"


def read_import_refusal(sources, backup_directory):
    import_options = get_import_options(backup_directory)
    return sources.read_refusal("database create", "--shards=1", *import_options)


def read_validation_refusal(sources, backup_directory, server):
    """For a backup without WAL, which only the validation can refuse."""
    sources.import_backup(backup_directory)
    with pytest.raises(RuntimeError, match="has failed its validation") as error:
        sources.append_wal(server.wal_directory)
    assert "has failed its validation" in sources.read_refusal(
        "page size", "--relation=1663/5/1259"
    )
    sources.run_command("database delete", "--force")
    return str(error.value)


@pytest.mark.parametrize("backup_format", ["plain", "tar"])
def test_backup_without_a_manifest_needs_a_statement_of_completeness(sources, backup_format):
    primary = sources.start_primary()
    primary.run_sql("CREATE TABLE t AS SELECT generate_series(1, 2000) id")
    relation_path = primary.run_sql("SELECT pg_relation_filepath('t')")
    backup_directory = sources.take_backup(primary, f"--format={backup_format}")
    manifest_path = (backup_directory / "backup_manifest").rename(sources.make_path())
    if backup_format == "plain":
        os.truncate(backup_directory / relation_path, 8192)
    option = f"--from-base-backup={backup_directory}"

    error = sources.read_refusal("database create", "--shards=1", option)
    assert "has no backup_manifest" in error and "--assume-complete" in error
    assert sources.cluster.run_json("database", "list") == {"databases": []}

    options = ["--shards=1", option, "--assume-complete"]
    if backup_format == "tar":
        sources.run_command("database create", *options)
    else:  # The statement does not override a manifest.
        manifest_path.rename(backup_directory / "backup_manifest")
        assert "has size=8192" in sources.read_refusal("database create", *options)


def test_import_stores_no_password_and_no_file_outside_the_backup(sources):
    primary = sources.start_primary()
    setting = f"primary_conninfo = 'host=127.0.0.1 password={PASSWORD}'\n"
    (primary.data_directory / "replication.inc").write_text(setting + "work_mem = 7MB\n")
    primary.add_settings({"include": "replication.inc"})
    primary.run_sql("SELECT pg_reload_conf()")
    wait_for_result(primary, "SHOW work_mem", "7MB")
    backup_directory = sources.take_backup(primary, "--no-manifest")
    assert PASSWORD in primary.read_log()
    shutil.copy(primary.log_path, backup_directory / "server.log")
    token_path = sources.cluster.directory / "credentials/token"
    (backup_directory / "pg_ident.conf").unlink()
    (backup_directory / "pg_ident.conf").symlink_to(token_path)

    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    directory = sources.restore_database()
    for secret in (PASSWORD.encode(), token_path.read_bytes().strip()):
        assert not [p for p in directory.iterdir() if p.is_file() and secret in p.read_bytes()]
    comment = "# pagestore has not imported the value of primary_conninfo."
    assert (directory / "replication.inc").read_text() == f"{comment}\nwork_mem = 7MB\n"


def test_memory_of_an_import_is_below_the_size_of_a_server_log(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    log_path = backup_directory / "server.log"
    with log_path.open("w") as log_file:
        log_file.writelines(f"LOG:  line {index} {'x' * 1000}\n" for index in range(300_000))
    # The peak memory of a child of this process would include that of this process.
    measure_memory = """import resource, subprocess, sys
subprocess.run(sys.argv[1:], check=True, stdout=subprocess.DEVNULL)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss)"""
    command = [sys.executable, "-c", measure_memory, sources.cluster.program, "database", "create"]
    command += ["shop", "--shards=2", *get_import_options(backup_directory)]
    peak_memory_kib = int(subprocess.check_output(command, env=sources.cluster.environment))
    assert peak_memory_kib * 1024 < log_path.stat().st_size
    sources.append_wal(backup_directory / "pg_wal")
    assert not (sources.restore_database() / "server.log").exists()


def test_import_keeps_a_large_file_behind_a_link_within_the_backup(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    mappings = "".join(f"admins user{index} postgres\n" for index in range(100_000))
    assert len(mappings) > 2 << 20
    (backup_directory / "mappings.conf").write_text(mappings)
    (backup_directory / "pg_ident.conf").unlink()
    (backup_directory / "pg_ident.conf").symlink_to("mappings.conf")
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    assert (sources.restore_database() / "pg_ident.conf").read_text() == mappings


def test_removal_of_secrets_keeps_the_configuration_usable(sources):
    backup_directory = sources.take_backup(sources.start_primary(), "--no-manifest")
    key_path = sources.make_path()
    key_path.write_text("-----BEGIN PRIVATE KEY-----\n")
    (backup_directory / "privkey.pem").symlink_to(key_path)
    (backup_directory / "postgresql.auto.conf").write_text("ssl = on\nssl_key_file = 'privkey.pem'")
    rule = "host all replicator all reject"
    (backup_directory / "pg_hba.conf").write_text(f"{rule} # Its primary_conninfo has a password.")
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    directory = sources.restore_database()
    assert (directory / "pg_hba.unconfirmed.conf").read_text() == f"{rule}\n"
    assert "ssl = off" in (directory / "postgresql.auto.conf").read_text()


def test_import_refuses_data_behind_a_link_out_of_the_backup(sources):
    backup_directory = sources.take_backup(sources.start_primary())
    target = sources.make_path()
    for name in ("base/5/1259", "base/5/pg_filenode.map", "base/5", "pg_xact/0000", "pg_xact"):
        path = backup_directory / name
        path.rename(target)
        path.symlink_to(target)
        assert "outside the backup" in read_import_refusal(sources, backup_directory)
        path.unlink()
        target.rename(path)


def test_import_refuses_tablespace_map_with_a_long_number(sources):
    backup_directory = sources.take_backup(sources.start_primary())
    (backup_directory / "tablespace_map").write_text("1" * 200_000 + " /nonexistent\n")
    assert "tablespace_map" in read_import_refusal(sources, backup_directory)


def test_tar_import_takes_only_the_init_fork_of_an_unlogged_table(sources):
    primary = sources.start_primary()
    primary.run_sql("CREATE UNLOGGED TABLE session AS SELECT generate_series(1, 5000) AS id")
    number = primary.run_sql("SELECT pg_relation_filenode('session')")
    primary.stop()
    primary.start()
    backup_directory = sources.take_backup(primary, "--no-manifest")
    shutil.copy(primary.data_directory / "base/5" / number, backup_directory / "base/5")
    tar_directory = sources.create_directory()
    subprocess.run(["tar", "cf", tar_directory / "base.tar", "."], cwd=backup_directory, check=True)
    sources.import_backup(tar_directory)
    sources.append_wal(primary.wal_directory)
    output = sources.run_command("page size", f"--relation=1663/5/{number}").stdout
    assert b"does not exist" in output


@pytest.mark.parametrize("has_later_checkpoint", [False, True])
def test_source_without_a_current_multixact_segment_is_refused(sources, has_later_checkpoint):
    primary = sources.start_primary()
    primary.run_sql(
        """CREATE TABLE account (id int PRIMARY KEY, balance int);
        INSERT INTO account VALUES (1, 0);
        BEGIN; SELECT FROM account FOR KEY SHARE; SAVEPOINT s; UPDATE account SET balance = 7;
        COMMIT; CHECKPOINT"""
    )
    (primary.data_directory / "pg_multixact/members/0000").unlink()
    proxy = sources.start_proxy(primary)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    if has_later_checkpoint:
        primary.run_sql("CHECKPOINT")
    proxy.may_resume.set()
    assert "pg_multixact/members/0000 is missing" in read_failure(command)


def test_source_import_replaces_an_invalidated_slot(sources):
    primary = sources.start_primary({"max_slot_wal_keep_size": "16MB", "wal_keep_size": 0})
    switch_segment = "INSERT INTO event VALUES ('first'); SELECT pg_switch_wal();"
    primary.run_sql("SELECT pg_create_physical_replication_slot('pagestore_shop', true)")
    primary.run_sql(switch_segment * 20 + "CHECKPOINT")
    assert primary.run_sql("SELECT wal_status FROM pg_replication_slots") == "lost"
    sources.import_server(primary)
    primary.run_sql(switch_segment + "CHECKPOINT")
    sources.wait_for_log(sources.start_follower(primary), get_flush_lsn(primary))


def test_tablespace_may_be_created_during_a_source_import(sources):
    primary = sources.start_primary()
    # The server sends this tablespace first, so the proxy pauses it before it lists pg_tblspc.
    primary.run_sql(
        f"""CREATE TABLESPACE early LOCATION '{sources.create_directory()}';
        CREATE TABLE filler TABLESPACE early AS SELECT generate_series(1, 200000)"""
    )
    proxy = sources.start_proxy(primary)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    primary.run_sql(
        f"""CREATE TABLESPACE late LOCATION '{sources.create_directory()}';
        CREATE TABLE item TABLESPACE late AS SELECT 7 AS id"""
    )
    proxy.may_resume.set()
    assert command.wait(120) == 0, command.stderr.read()
    sources.wait_for_log(sources.start_follower(primary), get_flush_lsn(primary))
    assert sources.query_restore("TABLE item") == "7"


def test_source_import_zeroes_a_damaged_map_page(sources, start_server):
    primary = start_server({}, ["--data-checksums"])
    primary.run_sql("CREATE TABLE event AS SELECT 'first' AS note; VACUUM event; CHECKPOINT")
    path = primary.data_directory / primary.run_sql("SELECT pg_relation_filepath('event') || '_vm'")
    path.write_bytes(path.read_bytes()[:-1] + b"x")
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first"


def test_backup_may_have_a_torn_page_of_an_index_build_that_spans_it(sources):
    primary = sources.start_primary()
    primary.run_sql(
        """CREATE TABLE item AS SELECT generate_series(1, 5000) AS id;
        CREATE FUNCTION make_range(id int) RETURNS int4range IMMUTABLE LANGUAGE plpgsql AS $$
        BEGIN
            IF id = 5000 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF;
            RETURN int4range(id, id + 1);
        END $$;
        BEGIN; SELECT pg_advisory_xact_lock(1); PREPARE TRANSACTION 'lock'"""
    )
    build = sources.start_sql(primary, "CREATE INDEX ON item USING gist (make_range(id))")
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'advisory'"
    wait_for_result(primary, query, "1")
    backup_directory = sources.take_backup(primary, "--manifest-checksums=NONE")
    index_path = max(backup_directory.glob("base/5/16???"))
    content = bytearray(index_path.read_bytes())
    assert any(content[-4096:])
    content[-8192:-4096] = bytes(4096)  # As if it had been read during its first write.
    index_path.write_bytes(content)
    primary.run_sql("COMMIT PREPARED 'lock'")
    assert build.wait(120) == 0

    sources.import_backup(backup_directory)
    sources.append_wal(primary.wal_directory)
    query = "SET enable_seqscan = off; SELECT count(*) FROM item WHERE make_range(id) && '[0,)'"
    assert sources.query_restore(query) == "5000"


def test_segment_that_the_source_has_lost_is_not_restored_as_zeros(sources):
    primary = sources.start_primary()
    insert_note(primary, "first")
    path = primary.data_directory / primary.run_sql(
        "CHECKPOINT; SELECT pg_relation_filepath('event')"
    )
    shutil.copy(path, f"{path}.1")
    grant_to_server_user(path.parent)
    sources.import_server(primary)
    sources.append_wal(primary.wal_directory)
    for block in (1, 2, 70_000, 131_071):
        options = [f"--relation=1663/5/{path.name}", f"--block={block}"]
        assert "corruption" in sources.read_refusal("page get", *options)


def test_page_is_readable_at_the_insert_lsn_after_a_segment_switch(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    sources.append_wal(backup_directory / "pg_wal")
    end_lsn = parse_lsn(sources.get_commit_lsn())
    assert end_lsn % 2**20 == 0
    insert_lsn = format_lsn(end_lsn + 40)
    options = ["--relation=1663/5/1259", "--block=0"]
    page = sources.run_command("page get", *options, f"--lsn={insert_lsn}").stdout
    assert page == sources.run_command("page get", *options).stdout
    assert sources.query_restore("SELECT count(*) FROM event", insert_lsn) == "0"
