"""Valid backups during which VACUUM FREEZE advances the oldest transaction ID."""

import shutil

import pytest

from tests.oracle.sources import NOTES_QUERY, insert_note, wait_for_replay
from tests.oracle.test_import_input import read_validation_refusal
from tests.support import postgres
from tests.support.open_bugs import check_promise, open_bug

pytestmark = pytest.mark.expects_events("database_not_readable")


def consume_ids(count):
    return f"DO $$BEGIN FOR i IN 1..{count} LOOP PERFORM txid_current(); COMMIT; END LOOP; END$$;"


def freeze_databases(server):
    for name in ("template0", "template1", "postgres"):
        server.run_sql("VACUUM FREEZE", name)


def take_paused_backup(sources, primary, run_during_backup, ends_with_checkpoint=True):
    """Runs stock pg_basebackup through a proxy that pauses after the start checkpoint."""
    proxy, backup = sources.start_proxy(primary, 2000), sources.make_path()
    options = ["--checkpoint=fast", "--no-sync", "--wal-method=none"]
    command = sources.start_program(
        "pg_basebackup",
        "-d",
        proxy.conninfo,
        "-D",
        backup,
        *options,
        f"--tablespace-mapping={primary.tablespace}={sources.make_path()}",
    )
    assert proxy.has_paused.wait(60)
    run_during_backup()
    if ends_with_checkpoint:
        primary.run_sql("CHECKPOINT")
    proxy.may_resume.set()
    assert command.wait(120) == 0
    return backup


def start_primary(sources, settings):
    primary = sources.start_primary(settings)
    # A backup sends a tablespace before the data directory, so the pause precedes every SLRU file.
    primary.tablespace = sources.create_directory()
    primary.run_sql(
        f"""ALTER DATABASE template0 ALLOW_CONNECTIONS true;
        CREATE TABLESPACE first LOCATION '{primary.tablespace}';
        CREATE TABLE filler TABLESPACE first AS SELECT generate_series(1, 100000)"""
    )
    return primary


@pytest.mark.parametrize("has_wal", [False, True], ids=["without_wal", "with_wal"])
@pytest.mark.parametrize("freezes", [False, True], ids=["control", "freeze"])
def test_slru_truncation_during_backup(sources, freezes, has_wal):
    primary = start_primary(sources, {"track_commit_timestamp": "on"})
    insert_note(primary, "first")

    def run_during_backup():
        primary.run_sql(consume_ids(27000))  # A segment of pg_commit_ts has 26,208 IDs.
        if freezes:
            freeze_databases(primary)

    backup = take_paused_backup(sources, primary, run_during_backup)
    assert (backup / "pg_commit_ts/0000").exists() != freezes
    insert_note(primary, "second")
    complete_backup = sources.make_path()
    shutil.copytree(backup, complete_backup, symlinks=True)
    shutil.copytree(primary.wal_directory, complete_backup / "pg_wal", dirs_exist_ok=True)
    assert sources.start_copy(complete_backup).run_sql(NOTES_QUERY) == "first,second"
    sources.import_backup(complete_backup if has_wal else backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first,second"


@pytest.mark.parametrize("freezes", [False, True], ids=["control", "freeze"])
def test_multixact_truncation_during_backup(sources, freezes):
    primary = start_primary(sources, {})
    insert_note(primary, "first")
    create_multixacts = """DO $$BEGIN FOR i IN 1..{} LOOP PERFORM FROM event FOR KEY SHARE;
        BEGIN PERFORM FROM event FOR UPDATE; EXCEPTION WHEN division_by_zero THEN END;
        COMMIT; END LOOP; END$$"""
    primary.run_sql(create_multixacts.format(26100))  # A segment has 52,352 members.

    def run_during_backup():
        primary.run_sql(create_multixacts.format(200))
        if freezes:
            freeze_databases(primary)

    backup = take_paused_backup(sources, primary, run_during_backup)
    assert (backup / "pg_multixact/members/0000").exists() != freezes
    insert_note(primary, "second")
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first,second"


@pytest.mark.parametrize(
    ("has_wal", "id_count"),
    [
        (True, 27000),
        (False, 45000),  # The server has evicted pages of the next segment to its file.
        (False, 27000),
        (False, 25700),  # Its only page is in a buffer.
    ],
)
def test_slru_truncation_without_later_checkpoint(sources, has_wal, id_count):
    primary = start_primary(sources, {"track_commit_timestamp": "on"})
    insert_note(primary, "first")

    def run_during_backup():
        primary.run_sql(consume_ids(id_count))
        freeze_databases(primary)

    backup = take_paused_backup(sources, primary, run_during_backup, ends_with_checkpoint=False)
    assert not (backup / "pg_commit_ts/0000").exists()
    insert_note(primary, "second")
    shutil.copytree(primary.wal_directory, backup / "pg_wal", dirs_exist_ok=True)
    assert sources.start_copy(backup).run_sql(NOTES_QUERY) == "first,second"
    if not has_wal:
        shutil.rmtree(backup / "pg_wal")
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first,second"


def test_slru_truncation_during_a_source_import(sources):
    primary = start_primary(sources, {"track_commit_timestamp": "on"})
    proxy = sources.start_proxy(primary)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    primary.run_sql(consume_ids(27000))
    freeze_databases(primary)
    assert not (primary.data_directory / "pg_commit_ts/0000").exists()
    proxy.may_resume.set()
    errors = command.communicate(timeout=120)[1]
    assert command.returncode == 0, errors
    insert_note(primary, "first")
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first"


def test_validation_refuses_an_absent_segment_that_no_truncation_explains(sources):
    primary = sources.start_primary({"track_commit_timestamp": "on"})
    backup = sources.take_backup(primary, "--wal-method=none", "--no-manifest")
    (backup / "pg_commit_ts/0000").rename(backup / "pg_commit_ts/0001")
    insert_note(primary, "first")
    assert "pg_commit_ts/0000 is missing" in read_validation_refusal(sources, backup, primary)


@pytest.mark.parametrize("path", ["pg_commit_ts/0000", "pg_multixact/offsets/0000"])
def test_validation_refuses_a_segment_that_the_server_has_lost(sources, path):
    primary = sources.start_primary({"track_commit_timestamp": "on"})
    insert_note(primary, "first")
    primary.run_sql("CHECKPOINT")
    (primary.data_directory / path).unlink()
    backup = sources.take_backup(primary, "--wal-method=none")
    assert f"{path} is missing" in read_validation_refusal(sources, backup, primary)


def test_validation_refuses_a_copy_that_has_lost_its_only_segment(sources):
    primary = sources.start_primary({"track_commit_timestamp": "on"})
    backup = sources.take_backup(primary, "--wal-method=none", "--no-manifest")
    (backup / "pg_commit_ts/0000").unlink()
    assert "pg_commit_ts/0000 is missing" in read_validation_refusal(sources, backup, primary)


@pytest.mark.parametrize("has_restartpoint", [False, True])
def test_slru_truncation_before_the_backup_of_a_standby(sources, has_restartpoint):
    settings = {"track_commit_timestamp": "on", "shared_buffers": "128MB"}
    primary = sources.start_primary(settings | {"bgwriter_lru_maxpages": 0})
    primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    insert_note(primary, "first")
    standby = sources.start_standby(sources.take_backup(primary), primary)
    primary.run_sql(consume_ids(27000))
    freeze_databases(primary)
    if has_restartpoint:
        primary.run_sql("CHECKPOINT")
    wait_for_replay(standby, insert_note(primary, "second"))
    if has_restartpoint:
        standby.run_sql("CHECKPOINT")
    backup = sources.take_backup(standby, "--wal-method=none")
    assert not (backup / "pg_commit_ts/0000").exists()
    complete_backup = sources.make_path()
    shutil.copytree(backup, complete_backup)
    shutil.copytree(primary.wal_directory, complete_backup / "pg_wal", dirs_exist_ok=True)
    (complete_backup / "standby.signal").unlink()
    assert sources.start_copy(complete_backup).run_sql(NOTES_QUERY) == "first,second"
    sources.import_backup(backup)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "first,second"
    query = "SELECT note, pg_xact_commit_timestamp(xmin) FROM event"
    assert sources.query_restore(query) == standby.run_sql(query)


@open_bug("bug-slru-truncation-after-min-recovery-point")
def test_slru_truncation_after_the_min_recovery_point_of_a_standby(sources):
    settings = {"track_commit_timestamp": "on", "shared_buffers": "128MB"}
    primary = sources.start_primary(settings | {"bgwriter_lru_maxpages": 0})
    primary.run_sql("ALTER DATABASE template0 ALLOW_CONNECTIONS true")
    insert_note(primary, "first")
    standby = sources.start_standby(sources.take_backup(primary), primary)
    backup = sources.take_backup(standby, "--wal-method=none", "--no-manifest")
    primary.run_sql(consume_ids(27000))
    freeze_databases(primary)
    wait_for_replay(standby, insert_note(primary, "second"))
    # As if pg_basebackup had reached this directory only now. The replay of the truncation does
    # not advance minRecoveryPoint, so pg_control stays as it is.
    shutil.rmtree(backup / "pg_commit_ts")
    shutil.copytree(standby.data_directory / "pg_commit_ts", backup / "pg_commit_ts")
    sources.import_backup(backup)
    options = postgres.get_wal_options(primary.wal_directory)
    result = sources.run_command("wal append", *options, check=False)
    check_promise(b"pg_commit_ts/0000 is missing" not in result.stderr, "the backup is refused")
    assert sources.query_restore() == "first,second"
