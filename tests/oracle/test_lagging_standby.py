"""`wal follow` from a standby that lacks WAL, or that has WAL which it never replays."""

from tests.oracle.sources import (
    insert_note,
    make_recovery_target,
    promote_server,
    read_failure,
    wait_for_result,
)


def test_startup_timeout_covers_a_standby_that_stays_before_the_backups_end(sources):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary)
    proxy = sources.start_proxy(primary)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    lsn = insert_note(primary, "during the backup")
    wait_for_result(standby, f"SELECT pg_last_wal_replay_lsn() >= '{lsn}'", "t")
    standby.run_sql("ALTER SYSTEM SET primary_conninfo = ''; SELECT pg_reload_conf()")
    wait_for_result(standby, "SELECT count(*) FROM pg_stat_wal_receiver", "0")
    proxy.may_resume.set()
    assert command.wait(120) == 0, command.stderr.read()
    follower = sources.start_follower(standby, "--startup-timeout=10")
    assert "before the base backup's end" in read_failure(follower)


def test_promotion_before_received_wal_mixes_no_histories(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    sources.import_backup(backup_directory)
    target = make_recovery_target(insert_note(primary, "common"))
    lsn = insert_note(primary, "unreplayed")
    standby = sources.start_standby(backup_directory, primary, target)
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    follower = sources.start_follower(standby)
    sources.wait_for_log(follower, lsn)
    promote_server(standby)
    standby.run_sql("INSERT INTO event SELECT 'promoted' FROM generate_series(1, 1000)")
    assert "diverged history" in read_failure(follower)
    assert sources.query_restore() == "common,unreplayed"
