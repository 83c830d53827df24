"""A standby or a promoted server as the source."""

import os
import signal

import pytest

from tests.oracle.sources import (
    archive_current_segment,
    get_flush_lsn,
    insert_note,
    make_recovery_target,
    promote_server,
    read_failure,
    wait_for_replay,
    wait_for_result,
)
from tests.support.cluster import wait_until
from tests.support.postgres import parse_lsn


def test_append_ignores_recycled_bytes_after_the_last_record_of_a_standby(sources):
    primary = sources.start_primary()
    standby = sources.start_standby(sources.take_backup(primary), primary, {"wal_keep_size": 0})
    primary.run_sql(
        """CREATE TABLE filler AS SELECT repeat(md5(n::text), 20) FROM generate_series(1, 12000) n;
        DROP TABLE filler; CHECKPOINT"""
    )
    wait_for_replay(standby, get_flush_lsn(primary))
    standby.run_sql("CHECKPOINT")
    sources.import_backup(sources.take_backup(primary))
    # The order in which segments are recycled is arbitrary, and some of them are mostly zeros.
    for index in range(5):
        primary.run_sql("SELECT pg_switch_wal()")
        lsn = insert_note(primary, str(index))
        wait_for_replay(standby, lsn)
        for _ in range(2):
            sources.append_wal(standby.wal_directory)
        assert parse_lsn(sources.get_commit_lsn()) >= parse_lsn(lsn)


def test_append_ignores_segments_that_a_promotion_has_recycled(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    target_lsn = insert_note(primary, "common")
    primary.run_sql("SELECT pg_switch_wal()")
    lsn = insert_note(primary, "abandoned")
    standby = sources.start_standby(backup_directory, primary, make_recovery_target(target_lsn))
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{lsn}'", "t")
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    primary.crash()
    promote_server(standby)
    insert_note(standby, "new")
    sources.import_backup(backup_directory)
    sources.append_wal(standby.wal_directory)
    assert sources.query_restore() == "common,new"


def test_follow_retries_while_a_standby_replays_a_timeline_switch_from_the_archive(sources):
    primary = sources.start_primary(sources.archive_settings)
    backup_directory = sources.take_backup(primary)
    successor = sources.start_standby(backup_directory, primary)
    settings = sources.restore_settings | {"recovery_min_apply_delay": "1h"}
    source = sources.start_copy(backup_directory, "standby.signal", settings)
    sources.import_backup(backup_directory)
    follower = sources.start_follower(source)
    sources.wait_for_log(follower, source.run_sql("SELECT pg_last_wal_replay_lsn()"))
    wait_for_replay(successor, insert_note(primary, "first"))
    primary.crash()
    promote_server(successor)
    lsn = insert_note(successor, "second")
    archive_current_segment(successor)

    wait_until(lambda: "has already been removed" in source.read_log(), "the WAL sender fails")
    source.run_sql("ALTER SYSTEM SET recovery_min_apply_delay = 0; SELECT pg_reload_conf()")
    sources.wait_for_log(follower, lsn)
    assert sources.query_restore() == "first,second"


def test_follow_waits_for_a_standby_that_has_not_followed_the_promotion(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    lsn = insert_note(primary, "first")
    successor = sources.start_standby(backup_directory, primary, make_recovery_target(lsn))
    proxy = sources.start_proxy(primary, pause_byte_count=2_000_000)
    source = sources.start_standby(backup_directory, proxy)
    primary.run_sql("SELECT pg_logical_emit_message(true, '', repeat('x', 4000000))")
    wait_for_result(source, f"SELECT pg_last_wal_receive_lsn() - '{lsn}' > 1000000", "t")
    wait_for_result(successor, "SELECT pg_get_wal_replay_pause_state()", "paused")
    promote_server(successor)
    insert_note(successor, "second")
    sources.import_backup(backup_directory)
    sources.append_wal(successor.wal_directory)
    errors = read_failure(sources.start_follower(source, "--startup-timeout=0"))
    assert "unavailable: the source is a standby that has not reached" in errors


def test_standby_shuts_down_while_its_wal_ends_within_a_record(sources):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    proxy = sources.start_proxy(primary, pause_byte_count=2_000_000)
    standby = sources.start_standby(backup_directory, proxy)
    sources.import_backup(backup_directory)
    follower = sources.start_follower(standby)
    first_lsn = insert_note(primary, "first")
    sources.wait_for_log(follower, first_lsn)
    primary.run_sql("SELECT pg_logical_emit_message(true, '', repeat('x', 4000000))")
    assert proxy.has_paused.wait(120)
    query = f"SELECT bool_or(sent_lsn - '{first_lsn}' > 1500000) FROM pg_stat_replication"
    wait_for_result(standby, query, "t")

    pid = int((standby.data_directory / "postmaster.pid").read_text().split()[0])
    os.kill(pid, signal.SIGINT)
    wait_until(lambda: "database system is shut down" in standby.read_log(), "the standby stops")
    standby.stop()
    proxy.may_resume.set()
    standby.start(ready_message="ready to accept")
    sources.wait_for_log(follower, insert_note(primary, "second"))


@pytest.mark.parametrize("primary_value, standby_value", [("off", "on"), ("on", "off")])
def test_backup_of_standby_is_recovered_with_its_own_wal_log_hints(
    sources, primary_value, standby_value
):
    primary = sources.start_primary({"wal_log_hints": primary_value})
    standby_backup = sources.take_backup(primary)
    (standby_backup / "hints.inc").write_text(f"wal_log_hints = {standby_value}\n")
    standby = sources.start_standby(standby_backup, primary, {"include": "hints.inc"})
    backup_directory = sources.take_backup(standby)
    primary.run_sql("INSERT INTO event VALUES ('first'); VACUUM event; CHECKPOINT")
    number = primary.run_sql("SELECT pg_relation_filenode('event')")
    lsn = get_flush_lsn(primary)
    stock = sources.start_copy(backup_directory, "standby.signal")
    wait_for_replay(stock, lsn)
    stock.stop()

    sources.import_backup(backup_directory)
    sources.append_wal(primary.wal_directory)
    options = [f"--relation=1663/5/{number}", "--block=0", f"--lsn={lsn}"]
    page = sources.run_command("page get", *options).stdout
    assert page == (stock.data_directory / "base/5" / number).read_bytes()
