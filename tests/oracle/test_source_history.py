"""The log takes only WAL that continues its history, as stock recovery decides that."""

import os
import shutil
import signal

import pytest

from tests.oracle.sources import (
    DATABASE_NAME,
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

SYNCHRONOUS_SETTINGS = {"synchronous_standby_names": "pagestore"}


def recover_twice(sources, filler_row_count):
    """Returns the backup, the second and earlier target, and the server that is recovered to it."""
    primary = sources.start_primary(sources.archive_settings)
    backup_directory = sources.take_backup(primary)
    target_lsn = insert_note(primary, "common")
    primary.run_sql(
        f"""DELETE FROM event;
        CREATE TABLE filler AS SELECT generate_series(1, {filler_row_count})"""
    )
    late_target_lsn = insert_note(primary, "abandoned")
    primary.run_sql("DROP TABLE filler")
    archive_current_segment(primary)
    primary.crash()
    first_attempt = sources.recover_from_archive(backup_directory, late_target_lsn)
    archive_current_segment(first_attempt)
    first_attempt.stop()
    source = sources.recover_from_archive(backup_directory, target_lsn)
    assert (source.wal_directory / "00000003.history").exists()
    return backup_directory, target_lsn, source


def check_refusal(sources, server, command_name):
    """The command must fail, and append nothing."""
    lsn = sources.get_commit_lsn()
    if command_name == "append":
        errors = sources.read_refusal("wal append", *server.get_wal_options())
    else:
        follower = sources.start_follower(server)
        wait_until(lambda: follower.poll() or sources.get_commit_lsn() != lsn, "the follower acts")
        assert sources.get_commit_lsn() == lsn
        errors = read_failure(follower)
    assert "diverged history" in errors
    assert sources.get_commit_lsn() == lsn


@pytest.mark.parametrize("filler_row_count", [1000, 50000], ids=["one_segment", "four_segments"])
def test_follow_skips_timeline_that_a_second_recovery_abandons(sources, filler_row_count):
    backup_directory, target_lsn, source = recover_twice(sources, filler_row_count)
    sources.import_backup(backup_directory)
    sources.append_wal(sources.archive_directory, f"--until-lsn={target_lsn}")
    source.stop()
    source.add_settings(SYNCHRONOUS_SETTINGS)
    source.start()
    commit = sources.start_synchronous_commit(source)
    lsn = get_flush_lsn(source)
    sources.wait_for_log(sources.start_follower(source), lsn)
    assert commit.wait(60) == 0
    assert sources.query_restore(lsn=lsn) == "common,synchronous"


def test_append_skips_timeline_that_a_second_recovery_abandons(sources):
    backup_directory, _, source = recover_twice(sources, 50000)
    insert_note(source, "new")
    archive_current_segment(source)
    sources.import_backup(backup_directory)
    sources.append_wal(sources.archive_directory, "--complete-segments", "--timeline=3")
    assert sources.query_restore() == "common,new"


def test_new_import_of_twice_recovered_server_is_followed(sources):
    _, _, source = recover_twice(sources, 300000)
    sources.import_server(source)
    sources.wait_for_log(sources.start_follower(source), insert_note(source, "new"))
    assert sources.query_restore() == "common,new"


@pytest.mark.parametrize("command_name", ["append", "follow"])
@pytest.mark.parametrize("backup_kind", ["source", "no_manifest", "standby"])
def test_timeline_that_forks_within_the_backup_is_refused(sources, backup_kind, command_name):
    primary = sources.start_primary()
    standby_backup = sources.take_backup(primary)
    standby = sources.start_standby(standby_backup, primary)
    source = sources.start_standby(standby_backup, primary) if backup_kind == "standby" else primary
    proxy = sources.start_proxy(source)
    backup_directory = sources.make_path()
    if backup_kind == "no_manifest":
        options = ["-cfast", "-N", "-Xnone", "--no-manifest", f"-D{backup_directory}"]
        backup = sources.start_program("pg_basebackup", "-d", proxy.conninfo, *options)
    else:
        backup = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    wait_for_replay(standby, insert_note(primary, "common"))
    promote_server(standby)
    lsn = insert_note(primary, "primary")
    primary.run_sql("CHECKPOINT")
    if backup_kind == "standby":
        wait_for_replay(source, get_flush_lsn(primary))
        source.run_sql("CHECKPOINT")
    proxy.may_resume.set()
    assert backup.wait(120) == 0
    if backup_kind == "no_manifest":
        sources.import_backup(backup_directory)
    standby.run_sql("SELECT pg_switch_wal()")
    insert_note(standby, "standby")

    check_refusal(sources, standby, command_name)
    sources.append_wal(primary.wal_directory)
    assert parse_lsn(sources.get_commit_lsn()) > parse_lsn(lsn)
    assert sources.query_restore() == "common,primary"


@pytest.mark.parametrize("command_name", ["append", "follow"])
def test_backup_of_standby_that_follows_a_promotion_is_accepted(sources, command_name):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    successor = sources.start_standby(backup_directory, primary)
    source = sources.start_standby(backup_directory, successor)
    proxy = sources.start_proxy(source)
    command = sources.start_import(proxy.conninfo)
    assert proxy.has_paused.wait(120)
    wait_for_replay(source, insert_note(primary, "first"))
    primary.crash()
    promote_server(successor)
    insert_note(successor, "second")
    successor.run_sql("CHECKPOINT")
    wait_for_replay(source, get_flush_lsn(successor))
    source.run_sql("CHECKPOINT")
    proxy.may_resume.set()
    assert command.wait(120) == 0
    lsn = insert_note(successor, "third")
    if command_name == "append":
        sources.append_wal(successor.wal_directory)
    else:
        sources.wait_for_log(sources.start_follower(source), lsn)
    assert sources.query_restore() == "first,second,third"


@pytest.mark.parametrize("command_name", ["append", "follow"])
@pytest.mark.parametrize("other_wal", ["switch", "backup"])
def test_first_wal_of_a_diverged_copy_is_refused(sources, other_wal, command_name):
    """With a backup of its own, the copy has a checkpoint and an end record at the same LSNs."""
    primary = sources.start_primary()
    primary.run_sql("SELECT pg_switch_wal()")
    primary.stop()
    other = sources.start_copy(primary.data_directory)
    primary.start()
    insert_note(primary, "primary")
    sources.import_backup(sources.take_backup(primary, "--wal-method=none"))
    insert_note(other, "other")
    if other_wal == "switch":
        other.run_sql("SELECT pg_switch_wal()")
    insert_note(other, "other")
    if other_wal == "backup":
        sources.take_backup(other)
    other.run_sql("SELECT pg_switch_wal(); CHECKPOINT")

    check_refusal(sources, other, command_name)
    sources.append_wal(primary.wal_directory)
    assert sources.query_restore() == "primary"


@pytest.mark.parametrize("keeps_last_record", [True, False])
def test_diverged_source_gets_no_flush_report_after_segment_switch(sources, keeps_last_record):
    primary = sources.start_primary()
    backup_directory = sources.take_backup(primary)
    settings = SYNCHRONOUS_SETTINGS | ({} if keeps_last_record else {"wal_keep_size": 0})
    first = sources.start_standby(backup_directory, primary)
    second = sources.start_standby(backup_directory, primary, settings)
    sources.import_backup(backup_directory)
    primary.crash()
    promote_server(first)
    first.run_sql("CHECKPOINT")
    switch_lsn = parse_lsn(first.run_sql("SELECT pg_switch_wal()"))
    end_lsn = f"0/{(switch_lsn | 0xFFFFF) + 1:X}"
    sources.append_wal(first.wal_directory, f"--until-lsn={end_lsn}")
    assert sources.get_commit_lsn() == end_lsn

    promote_server(second)
    commit = sources.start_synchronous_commit(second)
    second.run_sql("SELECT pg_switch_wal(); CHECKPOINT")
    check_refusal(sources, second, "follow")
    wait_for_result(second, "SELECT count(*) FROM pg_stat_replication", "0")
    query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'"
    assert second.run_sql(query) == "1" and commit.poll() is None


def test_append_stops_at_switch_point_of_history_file_without_segment(sources):
    primary = sources.start_primary(sources.archive_settings)
    backup_directory = sources.take_backup(primary)
    insert_note(primary, "archived")
    archive_current_segment(primary)
    switch_lsn = insert_note(primary, "common")
    primary.run_sql("DELETE FROM event")
    abandoned_lsn = insert_note(primary, "abandoned")
    standby = sources.start_standby(backup_directory, primary, make_recovery_target(switch_lsn))
    wait_for_result(standby, f"SELECT pg_last_wal_receive_lsn() >= '{abandoned_lsn}'", "t")
    wait_for_result(standby, "SELECT pg_get_wal_replay_pause_state()", "paused")
    primary.crash()
    promote_server(standby)
    insert_note(standby, "new")
    for pattern in ("0*.history", "0*.partial"):
        wait_until(lambda p=pattern: any(sources.archive_directory.glob(p)), f"{pattern} exists")
    sources.import_backup(backup_directory)

    options = [f"--wal-directory={sources.archive_directory}", "--complete-segments"]
    message = sources.read_refusal("wal append", *options, "--timeline=2")
    assert ".partial" in message and f"valid records end at {switch_lsn}," in message
    sources.append_wal(sources.archive_directory, f"--until-lsn={switch_lsn}")
    assert sources.get_commit_lsn() == switch_lsn
    archive_current_segment(standby)
    sources.append_wal(sources.archive_directory, "--complete-segments", "--timeline=2")
    assert sources.query_restore() == "archived,common,new"


def test_import_that_is_killed_before_its_first_chunk_is_unfinished(sources):
    primary = sources.start_primary()
    insert_note(primary, "first")
    relation = primary.run_sql("SELECT '1663/5/' || pg_relation_filenode('event')")
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    checkpointer_pid = int(primary.run_sql(query))
    sources.cluster.environment["TMPDIR"] = str(sources.create_directory())
    os.kill(checkpointer_pid, signal.SIGSTOP)
    try:
        command = sources.start_import(primary.conninfo)
        query = "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'CheckpointStart'"
        wait_for_result(primary, query, "1")
        command.kill()
        command.wait()
    finally:
        os.kill(checkpointer_pid, signal.SIGCONT)
    shutil.rmtree(sources.cluster.environment.pop("TMPDIR"))
    sources.cluster.kill_all_nodes()
    sources.cluster.start()

    assert sources.cluster.show_database(DATABASE_NAME)["is_importing"]
    assert "unfinished" in read_failure(sources.start_follower(primary, "--startup-timeout=0"))
    wal_option = f"--wal-directory={primary.wal_directory}"
    assert "unfinished" in sources.read_refusal("wal append", wal_option)
    assert "unfinished" in sources.read_refusal("page get", f"--relation={relation}", "--block=0")
