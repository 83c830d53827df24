"""`wal append` succeeds only with an end of the WAL that is proven or stated."""

import re
import shutil

import pytest

from tests.oracle.sources import (
    archive_current_segment,
    insert_note,
    make_recovery_target,
    promote_server,
    wait_for_replay,
    wait_for_result,
)
from tests.support.cluster import wait_until
from tests.support.postgres import format_lsn, read_backup_end_lsn


@pytest.fixture
def primary(sources):
    return sources.start_primary(sources.archive_settings)


@pytest.fixture
def backup_directory(sources, primary):
    directory = sources.take_backup(primary)
    sources.import_backup(directory)
    return directory


def append_without_options(sources, wal_directory):
    sources.run_command("wal append", f"--wal-directory={wal_directory}")


def read_refusal(sources, wal_directory, *options):
    return sources.read_refusal("wal append", f"--wal-directory={wal_directory}", *options)


@pytest.mark.parametrize("is_promoted", [False, True])
def test_only_a_clean_shutdown_proves_the_end(sources, primary, backup_directory, is_promoted):
    server = primary
    if is_promoted:
        server = sources.start_standby(backup_directory, primary)
        promote_server(server)
    insert_note(server, "running")
    assert "pg_current_wal_flush_lsn()" in read_refusal(sources, server.wal_directory)
    insert_note(server, "crashed")
    server.crash()
    assert "running or crashed" in read_refusal(sources, server.wal_directory)
    assert sources.query_restore() == "crashed,running"
    server.start()
    insert_note(server, "stopped")
    server.stop()
    link_path = sources.make_path()
    link_path.symlink_to(server.wal_directory)
    for path in (server.wal_directory, f"{server.wal_directory}/", link_path):
        append_without_options(sources, path)
    assert sources.query_restore() == "crashed,running,stopped"


def test_outdated_control_file_proves_nothing(sources, primary, backup_directory):
    control_path = primary.data_directory / "global/pg_control"
    primary.stop()
    outdated_content = control_path.read_bytes()
    primary.start()
    insert_note(primary, "later")
    primary.stop()
    control_path.write_bytes(outdated_content)
    assert "content after the end of the shutdown" in read_refusal(sources, primary.wal_directory)


def test_control_file_proves_nothing_without_its_checkpoint(sources, primary, backup_directory):
    insert_note(primary, "first")
    outdated_directory = shutil.copytree(
        primary.wal_directory, sources.make_path(), ignore=shutil.ignore_patterns("archive_status")
    )
    insert_note(primary, "second")
    primary.stop()
    shutil.rmtree(primary.wal_directory)
    outdated_directory.rename(primary.wal_directory)
    assert "lacks the shutdown checkpoint" in read_refusal(sources, primary.wal_directory)


@pytest.mark.parametrize("wal_method", ["fetch", "stream"])
def test_manifest_proves_the_end_unless_wal_was_added(sources, primary, wal_method):
    directory = sources.take_backup(primary, f"--wal-method={wal_method}")
    sources.import_backup(directory)
    append_without_options(sources, directory / "pg_wal")
    insert_note(primary, "later")
    archive_current_segment(primary)
    shutil.copytree(sources.archive_directory, directory / "pg_wal", dirs_exist_ok=True)
    message = read_refusal(sources, directory / "pg_wal")
    end_lsn = format_lsn(read_backup_end_lsn(directory))
    assert "after the end of the base backup" in message and f"--until-lsn {end_lsn}" in message
    sources.append_wal(directory / "pg_wal", f"--until-lsn={end_lsn}")
    sources.append_wal(directory / "pg_wal", "--complete-segments")
    assert sources.query_restore() == "later"


def test_archive_with_two_promotions_needs_its_timeline(sources, primary, backup_directory):
    archive = sources.archive_directory
    settings = sources.restore_settings | {"recovery_target_timeline": "current"}
    standbys = [sources.start_standby(backup_directory, primary, settings) for _ in range(2)]
    lsn = insert_note(primary, "common")
    archive_current_segment(primary)
    assert "--complete-segments" in read_refusal(sources, archive)
    for standby in standbys:
        wait_for_replay(standby, lsn)
    primary.stop()
    for standby, note in zip(standbys, ["second", "third"], strict=True):
        promote_server(standby)
        insert_note(standby, note)
        archive_current_segment(standby)
    assert "--timeline" in read_refusal(sources, archive, "--complete-segments")
    sources.append_wal(archive, "--complete-segments", "--timeline=2")
    assert sources.query_restore() == "common,second"


@pytest.mark.parametrize("has_later_primary_segment", [True, False])
def test_archive_with_a_test_restore_needs_its_timeline(
    sources, primary, backup_directory, has_later_primary_segment
):
    archive = sources.archive_directory
    insert_note(primary, "first")
    archive_current_segment(primary)
    sources.append_wal(archive, "--complete-segments")
    restored = sources.start_copy(backup_directory, "recovery.signal", sources.restore_settings)
    wait_for_result(restored, "SELECT pg_is_in_recovery()", "f")
    insert_note(restored, "test")
    archive_current_segment(restored)
    insert_note(primary, "second")
    if has_later_primary_segment:
        archive_current_segment(primary)
    assert "--timeline" in read_refusal(sources, archive, "--complete-segments")
    insert_note(primary, "third")
    archive_current_segment(primary)
    sources.append_wal(archive, "--complete-segments", "--timeline=1")
    assert sources.query_restore() == "first,second,third"


def test_sibling_with_only_a_history_file_makes_an_archive_ambiguous(
    sources, primary, backup_directory
):
    archive = sources.archive_directory
    settings = sources.restore_settings | {"recovery_target_timeline": "current"}
    standby = sources.start_standby(backup_directory, primary, settings)
    recovery_lsn = insert_note(primary, "first")
    lsn = insert_note(primary, "second")
    archive_current_segment(primary)
    wait_for_replay(standby, lsn)
    primary.stop()
    promote_server(standby)
    insert_note(standby, "third")
    archive_current_segment(standby)
    settings |= make_recovery_target(recovery_lsn) | {"recovery_target_action": "promote"}
    sources.start_copy(backup_directory, "recovery.signal", settings)
    wait_until((archive / "00000003.history").exists, "the history file is archived")
    history_path = archive / "00000002.history"
    history_path.write_text(history_path.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert "--timeline" in read_refusal(sources, archive, "--complete-segments")
    sources.append_wal(archive, "--complete-segments", "--timeline=2")
    assert sources.query_restore() == "first,second,third"


@pytest.mark.parametrize("option", ["--synchronous", "--status-interval=1"])
def test_output_of_pg_receivewal_is_appended_up_to_the_advised_lsn(sources, option):
    primary = sources.start_primary()
    directory = sources.create_directory()
    sources.start_program("pg_receivewal", "-d", primary.conninfo, "-D", directory, option)
    wait_for_result(primary, "SELECT state FROM pg_stat_replication", "streaming")
    sources.import_backup(sources.take_backup(primary))
    lsn = insert_note(primary, "received")
    wait_for_result(primary, f"SELECT write_lsn >= '{lsn}' FROM pg_stat_replication", "t")
    message = read_refusal(sources, directory, "--complete-segments")
    assert ".partial" in message
    column_name = re.search(r"(\w+) in pg_stat_replication", message)[1]
    end_lsn = primary.run_sql(f"SELECT {column_name} FROM pg_stat_replication")
    sources.append_wal(directory, f"--until-lsn={end_lsn}")
    assert sources.query_restore() == "received"
